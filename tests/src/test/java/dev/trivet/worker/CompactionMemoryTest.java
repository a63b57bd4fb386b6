package dev.trivet.worker;

import static dev.trivet.knownbugs.ExpectedFailure.assertBugShows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.execution.MemoryPool;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.io.Futures;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.storage.table.StorageMessages.CompactLoads;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class CompactionMemoryTest {
  private static final int LOAD_COUNT = 9;

  /** Exceeds the 10 s after which a load preempts a query. */
  private static final Duration MERGE_TIMEOUT = Duration.ofSeconds(12);

  /** The reservation is that of a query's operator which cannot spill. */
  @Test
  void compactionCompletesBesideAQueryThatFillsAWorker(@TempDir Path directory)
      throws SQLException {
    try (InProcessCluster cluster =
            InProcessCluster.start(directory, InProcessOptions.ofWorkers(2));
        SqlClient client = new SqlClient(cluster.connect())) {
      CompletableFuture<Void> arrival = new CompletableFuture<>();
      CompletableFuture<Void> release = new CompletableFuture<>();
      for (String nodeId : cluster.getWorkerIds()) {
        cluster
            .getNode(nodeId)
            .getTransport()
            .setRequestInterceptor(
                request -> {
                  if (request instanceof CompactLoads) {
                    arrival.complete(null);
                    Futures.await(release.copy());
                  }
                });
      }
      client.execute("CREATE TABLE events (id bigint)");
      for (int index = 0; index < LOAD_COUNT; index++) {
        client.execute("INSERT INTO events SELECT id FROM generate_series(1, 1000) id");
      }
      Futures.await(arrival);
      CompletableFuture<Void> merge;
      MemoryPool pool = cluster.getWorker("worker-0").getFragments().memoryPool;
      try (MemoryReservation query = pool.createGrant(Long.MAX_VALUE).createReservation()) {
        query.resize(pool.getLimitBytes() * 9 / 10);
        release.complete(null);
        merge =
            CompletableFuture.runAsync(
                () ->
                    InProcessCluster.waitUntil(
                        "the loads are merged", () -> countLoads(cluster) < LOAD_COUNT),
                Thread::startVirtualThread);
        assertBugShows(
            2310, "TimeoutException", () -> assertThat(merge).succeedsWithin(MERGE_TIMEOUT));
      }
      Futures.await(merge);
    }
  }

  private static int countLoads(InProcessCluster cluster) {
    return cluster
        .getCoordinator("coordinator-0")
        .getCatalog()
        .getLocalState()
        .getLiveLoads()
        .size();
  }
}
