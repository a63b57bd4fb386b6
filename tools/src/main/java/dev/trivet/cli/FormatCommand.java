package dev.trivet.cli;

import dev.trivet.cluster.DiskFormatter;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.node.FileSystemId;
import dev.trivet.node.NodeConfig;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "format",
    description = {
      "Declare a node's empty data directories to be new disks. Deletes nothing.",
      "Mount the disks first. The node may be running. See docs/operations.md."
    },
    footer = {"", "Example:", "  trivet format --config /etc/trivet/worker.toml /mnt/disk1/trivet"})
@SuppressWarnings("NullAway.Init") // picocli sets the required options.
final class FormatCommand implements Runnable {
  @Spec CommandSpec spec;

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The node's TOML file.")
  Path configFile;

  @Option(
      names = "--keep-data",
      description = "Also declare directories that have data, to be disks of this cluster.")
  boolean keepsData;

  @Parameters(
      paramLabel = "DIRECTORY",
      description = "Some of the node's data_directories. Default: all that are empty.")
  List<Path> directories = new ArrayList<>();

  @Override
  public void run() {
    List<Path> selected = selectDirectories();
    List<Path> skipped =
        keepsData ? List.of() : selected.stream().filter(DiskFormatter::hasData).toList();
    if (skipped.equals(selected) || (!skipped.isEmpty() && !directories.isEmpty())) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "data directories %s are not empty; --keep-data declares that their data is this cluster's"
              .formatted(skipped));
    }
    PrintWriter output = spec.commandLine().getOut();
    for (Path directory : selected) {
      if (skipped.contains(directory)) {
        output.printf("Skipped %s, which is not empty%n", directory);
      } else {
        DiskFormatter.formatDirectory(directory);
        output.printf(
            "Formatted %s on file system %s%n", directory, FileSystemId.readId(directory));
      }
    }
  }

  private List<Path> selectDirectories() {
    List<Path> configured = normalizePaths(NodeConfig.read(configFile).dataDirectories());
    List<Path> selected = directories.isEmpty() ? configured : normalizePaths(directories);
    for (Path directory : selected) {
      if (!configured.contains(directory)) {
        throw new TrivetException(
            SqlState.INVALID_PARAMETER_VALUE,
            "DIRECTORY is %s; expected one of the data_directories %s"
                .formatted(directory, configured));
      }
    }
    return selected;
  }

  private static List<Path> normalizePaths(List<Path> paths) {
    return paths.stream().map(path -> path.toAbsolutePath().normalize()).toList();
  }
}
