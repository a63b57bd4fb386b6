package dev.trivet.cluster;

import dev.trivet.cli.TrivetCommand;
import dev.trivet.pgwire.Programs;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Starts clusters of real processes. */
public final class ProcessClusters {
  /** Small, so that a test exceeds it quickly. */
  public static final long COORDINATOR_HEAP_BYTES = 512 << 20;

  private ProcessClusters() {}

  /** Starts the default cluster, except that coordinators have {@link #COORDINATOR_HEAP_BYTES}. */
  public static LocalCluster startCluster(Path directory) throws Exception {
    return startCluster(directory, Map.of(), List.of());
  }

  /** Like {@link #startCluster(Path)}, with more variables and arguments for {@code cluster up}. */
  public static LocalCluster startCluster(
      Path directory, Map<String, String> environment, List<String> arguments) throws Exception {
    ProcessBuilder command =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--class-path=" + System.getProperty("java.class.path"),
            TrivetCommand.class.getName(),
            "cluster",
            "up",
            "--directory=" + directory,
            "--base-port=" + FreePorts.findBasePort());
    command.environment().put("TRIVET_COORDINATOR_OPTIONS", "-Xmx" + COORDINATOR_HEAP_BYTES);
    command.environment().putAll(environment);
    command.command().addAll(arguments);
    Programs.runProgram(command);
    return LocalCluster.open(directory);
  }
}
