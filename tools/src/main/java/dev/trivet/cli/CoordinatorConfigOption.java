package dev.trivet.cli;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.disk.Disk;
import dev.trivet.node.NodeConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option of the commands that write to the data directory of a local coordinator. */
@SuppressWarnings("NullAway.Init") // picocli sets the required options.
final class CoordinatorConfigOption {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The TOML file of a coordinator on this machine.")
  Path configFile;

  NodeConfig readConfig() {
    NodeConfig config = NodeConfig.read(configFile);
    if (config.coordinatorOptions() == null) {
      throw new TrivetException(
          SqlState.CONFIG_FILE_ERROR, configFile + " configures a worker; expected a coordinator");
    }
    return config;
  }

  static Disk openDisk(NodeConfig config) {
    Path dataDirectory = config.dataDirectories().getFirst();
    if (!Files.isDirectory(dataDirectory)) {
      throw new TrivetException(
          SqlState.UNDEFINED_FILE,
          "data directory %s does not exist; start %s first, and run this on its machine"
              .formatted(dataDirectory, config.getNodeId()));
    }
    return new Disk(dataDirectory);
  }
}
