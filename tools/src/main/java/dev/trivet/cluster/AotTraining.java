package dev.trivet.cluster;

import dev.trivet.io.Futures;
import dev.trivet.loader.SqlUrl;
import dev.trivet.node.NodeConfig.Throttles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Creates an {@link AotCache}: runs training.sql on a temporary cluster, and records one worker.
 * The script generates its own tables, and knows neither the user's queries nor a benchmark's.
 */
final class AotTraining {
  /** The fewest workers whose exchanges use a grid. The throttles only make their code run. */
  private static final Profile PROFILE =
      new Profile(
          1,
          1,
          List.of(
              new Profile.WorkerGroup(
                  9, 2, new Throttles(40_000_000, 4_000, 80_000_000, true), 64_000_000)));

  /**
   * The script is short, so with the default thresholds the code that runs for each query would be
   * recorded as interpreted, and the code that runs for each batch as not optimized.
   */
  private static final List<String> RECORDING_OPTIONS =
      List.of(
          "-XX:AOTMode=record",
          "-XX:Tier0InvokeNotifyFreqLog=2",
          "-XX:Tier3InvocationThreshold=12",
          "-XX:Tier3MinInvocationThreshold=8",
          "-XX:Tier3CompileThreshold=200",
          "-XX:Tier3InvokeNotifyFreqLog=7",
          "-XX:Tier4InvocationThreshold=1000",
          "-XX:Tier4MinInvocationThreshold=100");

  private static final String RECORDED_NODE_ID = "worker-0";
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(3);

  private final Path root;

  AotTraining(ClusterDirectory parent) {
    root = parent.root().resolve("aot-training");
  }

  /** Returns the statements of the script. */
  static List<String> readStatements() {
    return List.of(JavaCommand.readResource(AotTraining.class, "training.sql").split(";\n"));
  }

  /** Creates {@code cacheFile} atomically, with a cluster on the ports from {@code basePort}. */
  void createCache(int basePort, Path cacheFile) throws IOException, SQLException {
    String recordingOption = "-XX:AOTConfiguration=" + root.resolve("recording");
    try (LocalCluster cluster = startCluster(basePort, recordingOption)) {
      runStatements(cluster);
      ClusterNode worker = cluster.getNode(RECORDED_NODE_ID);
      // The JVM writes its recording as it exits.
      worker.findProcess().ifPresent(ProcessHandle::destroy);
      if (!worker.awaitExit(STEP_TIMEOUT)) {
        throw new IOException("the recorded worker did not exit within " + STEP_TIMEOUT);
      }
      cluster.stop();
      Path output = root.resolve("cache");
      runJvm(worker, List.of("-XX:AOTMode=create", recordingOption, "-XX:AOTCache=" + output));
      ClusterDirectory.syncPath(output);
      Files.move(output, cacheFile, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      removeCluster();
    }
  }

  /** Stops and deletes the temporary cluster, also one that a killed launcher has left. */
  void removeCluster() {
    ClusterDirectory directory = new ClusterDirectory(root);
    if (directory.hasCluster()) {
      LocalCluster.stopNodesUninterruptibly(
          new ClusterLayout(directory, directory.readSettings()).createNodes());
    }
    try {
      Directories.deleteRecursively(root);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete " + root, e);
    }
  }

  private LocalCluster startCluster(int basePort, String recordingOption) {
    ClusterDirectory directory = ClusterDirectory.create(root);
    ClusterSettings settings =
        new ClusterSettings(PROFILE, basePort, true, Map.of(), null, null, List.of());
    directory.createMissingSecrets();
    DiskFormatter.formatWorkers(new ClusterLayout(directory, settings).createNodes());
    directory.writeSettings(settings);
    return ClusterStarter.startMissingNodes(
        new LocalCluster(directory),
        nodeId ->
            nodeId.equals(RECORDED_NODE_ID)
                ? Stream.concat(RECORDING_OPTIONS.stream(), Stream.of(recordingOption)).toList()
                : List.of());
  }

  private static void runStatements(LocalCluster cluster) throws SQLException {
    try (Connection connection = SqlUrl.parse(cluster.getUrl()).connect();
        Statement statement = connection.createStatement()) {
      connection.setNetworkTimeout(Runnable::run, (int) STEP_TIMEOUT.toMillis());
      for (String sql : readStatements()) {
        Futures.checkInterrupted();
        statement.execute(sql);
      }
    }
  }

  /** Runs a JVM with the class path and options of {@code worker}, and waits for its success. */
  private static void runJvm(ClusterNode worker, List<String> extraOptions) throws IOException {
    List<String> options = new ArrayList<>(JavaCommand.createSharedHostOptions(worker.directory()));
    options.addAll(extraOptions);
    Process process =
        new ProcessBuilder(JavaCommand.create(worker.getConfigFile(), options))
            .directory(worker.directory().toFile())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(worker.getLogFile().toFile()))
            .start();
    try {
      int exitStatus = Futures.await(process.onExit(), STEP_TIMEOUT).exitValue();
      if (exitStatus != 0) {
        throw new IOException(
            "the JVM exited with status %d:%n%s".formatted(exitStatus, worker.readLogTail()));
      }
    } finally {
      process.destroyForcibly();
    }
  }
}
