package dev.trivet.cluster;

import dev.trivet.io.Clock;
import dev.trivet.io.rpc.CallKind;
import dev.trivet.node.NodeConfig.Timing;
import dev.trivet.node.NodeMessages.GetWorkerUsage;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.testcluster.InProcessCluster;
import dev.trivet.testcluster.InProcessOptions;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeTimingTest {
  private static final Clock SYSTEM_CLOCK = Clock.getSystemClock();

  /** Has real timers, and a date that does not advance. */
  private record FixedDateClock(Instant time) implements Clock {
    @Override
    public long getNanoTime() {
      return SYSTEM_CLOCK.getNanoTime();
    }

    @Override
    public long getEpochMillis() {
      return time.toEpochMilli();
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      SYSTEM_CLOCK.schedule(delayNanos, task);
    }
  }

  @Test
  void nodesUseTheGivenClockAndCallTimeout(@TempDir Path directory) throws SQLException {
    Timing quick = InProcessOptions.ofWorkers(1).timing();
    Timing timing =
        new Timing(
            quick.heartbeatInterval(),
            quick.failureTimeout(),
            quick.maintenanceInterval(),
            quick.replacementDelay(),
            quick.leaseTimeout(),
            CallKind.DEFAULT_CALL_TIMEOUT.multipliedBy(60));
    Clock clock = new FixedDateClock(Instant.parse("2099-01-02T12:00:00Z"));
    try (InProcessCluster cluster =
            InProcessCluster.start(
                directory, InProcessOptions.ofWorkers(1).withTiming(timing), clock);
        SqlClient client = new SqlClient(cluster.connect())) {
      client.assertRows("SELECT extract(year FROM now())", "2099");

      // By default, the call for a worker's usage times out after one second.
      cluster
          .getNode("worker-0")
          .getTransport()
          .setRequestInterceptor(
              request -> {
                if (request instanceof GetWorkerUsage) {
                  SYSTEM_CLOCK.sleep(Duration.ofMillis(1100));
                }
              });
      client.assertRows("SELECT count(reserved_memory_bytes) FROM system.worker_usage", "1");
    }
  }
}
