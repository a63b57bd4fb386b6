package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.coordinator.membership.Membership;
import dev.trivet.io.control.NodeRates;
import dev.trivet.node.NodeAddress;
import dev.trivet.node.NodeConfig;
import dev.trivet.node.NodeState;
import dev.trivet.worker.Worker;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The worker has its own JVM. A platform thread stays blocked on a free monitor while the next
 * waiter is a virtual thread without a carrier, so shared carriers could stop the failure detector.
 */
class CarrierStarvationTest extends ClusterFixture {
  private static final String WORKER = "worker-0";
  private static final int CARRIER_COUNT = 4;

  @Test
  void workerThatRunsNoVirtualThreadIsFailedUntilItDoes() throws Exception {
    startCluster(1, 1);
    Membership membership = cluster.getCoordinator("coordinator-0").getMembership();
    cluster.killNode(WORKER);
    InProcessCluster.waitUntil("the first worker has failed", () -> !membership.isUp(WORKER));
    Path logFile = directory.resolve("worker.log");
    Process process = startWorkerProcess(logFile);
    try (OutputStream commands = process.getOutputStream()) {
      waitUntilWorkerIsReady(membership);

      commands.write(0);
      commands.flush();
      InProcessCluster.waitUntil("the worker has failed", () -> !membership.isUp(WORKER));

      commands.write(0);
      commands.flush();
      waitUntilWorkerIsReady(membership);
      assertThat(logFile).content().contains("no carrier thread accepts new work");
    } finally {
      process.destroyForcibly().onExit().join();
    }
  }

  private static void waitUntilWorkerIsReady(Membership membership) {
    InProcessCluster.waitUntil(
        "the worker is ready",
        () -> membership.findWorker(WORKER).orElseThrow().state() == NodeState.READY);
  }

  private Process startWorkerProcess(Path logFile) throws IOException {
    NodeConfig config = cluster.getConfig(WORKER);
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx256m",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "--enable-native-access=ALL-UNNAMED",
            "-Djdk.virtualThreadScheduler.parallelism=" + CARRIER_COUNT,
            "--class-path=" + System.getProperty("java.class.path"),
            WorkerProcess.class.getName(),
            config.dataDirectories().getFirst().toString(),
            config.secretFile().toString(),
            Integer.toString(config.address().port()),
            Integer.toString(config.coordinators().getFirst().port()))
        .redirectErrorStream(true)
        .redirectOutput(logFile.toFile())
        .start();
  }

  /** Occupies every carrier thread from the first byte of standard input to the second. */
  static final class WorkerProcess {
    private static volatile boolean isReleased;

    private WorkerProcess() {}

    public static void main(String[] arguments) throws IOException {
      InProcessOptions options = InProcessOptions.ofWorkers(1);
      NodeConfig config =
          new NodeConfig(
              new NodeAddress(WORKER, NodeConfig.LOOPBACK, Integer.parseInt(arguments[2])),
              NodeConfig.LOOPBACK,
              List.of(Path.of(arguments[0])),
              Path.of(arguments[1]),
              List.of(
                  new NodeAddress(
                      "coordinator-0", NodeConfig.LOOPBACK, Integer.parseInt(arguments[3]))),
              options.memoryBytes(),
              options.laneCount(),
              options.throttles(),
              false,
              InProcessOptions.QUICK_FAILURES,
              null,
              null);
      try (Worker _ = Worker.start(config, new NodeRates(List.of(1e9), 1e9, 1))) {
        var _ = System.in.read();
        for (int index = 0; index < 2 * CARRIER_COUNT; index++) {
          Thread.startVirtualThread(WorkerProcess::spinUntilReleased);
        }
        var _ = System.in.read();
        isReleased = true;
        var _ = System.in.read();
      }
    }

    private static void spinUntilReleased() {
      while (!isReleased) {
        Thread.onSpinWait();
      }
    }
  }
}
