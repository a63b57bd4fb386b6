package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.Futures;
import dev.trivet.io.network.Transport;
import dev.trivet.node.NodeMessages.Ping;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.pgwire.SqlClient;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Repeated short stalls, as on saturated hosts, must not keep a query from finishing. */
class StallRestartTest extends ClusterFixture {
  private static final int ATTEMPT_COUNT = 5;

  /** Sixteen ticks of at least 100 ms, less the one in which the ping is sent. */
  private static final Duration MIN_LONG_STALL = Duration.ofMillis(1500);

  /** The only worker holds each ping until the next attempt, and runs only the last attempt. */
  @Test
  void fourRestartsRequireALongStall() throws SQLException {
    startCluster(1, 1);
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute("CREATE TABLE numbers AS SELECT id FROM generate_series(1, 100) id");
      List<Long> attemptNanos = new CopyOnWriteArrayList<>();
      CompletableFuture<Void> lastAttempt = new CompletableFuture<>();
      AtomicReference<CompletableFuture<Boolean>> pingReply =
          new AtomicReference<>(CompletableFuture.completedFuture(true));
      Transport worker = cluster.getNode("worker-0").getTransport();
      worker.register(Ping.class, _ -> Futures.await(pingReply.get()));
      worker.setRequestInterceptor(
          request -> {
            if (request instanceof RunFragment) {
              attemptNanos.add(System.nanoTime());
              pingReply.getAndSet(new CompletableFuture<>()).complete(true);
              if (attemptNanos.size() >= ATTEMPT_COUNT) {
                pingReply.get().complete(true);
                lastAttempt.complete(null);
              }
              Futures.await(lastAttempt);
            }
          });

      client.assertRows("SELECT sum(id) FROM numbers", "5050");
      assertThat(IntStream.range(1, ATTEMPT_COUNT))
          .map(index -> Duration.ofNanos(attemptNanos.get(index) - attemptNanos.get(index - 1)))
          .anyMatch(interval -> interval.compareTo(MIN_LONG_STALL) > 0);
    }
  }
}
