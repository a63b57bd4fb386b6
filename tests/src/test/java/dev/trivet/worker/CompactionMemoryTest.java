package dev.trivet.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.execution.MemoryPool;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.storage.file.WriteMemory;
import dev.trivet.storage.table.StorageMessages.CompactLoads;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class CompactionMemoryTest {
  private static final int LOAD_COUNT = 9;

  @Test
  void compactionCompletesBesideAQueryThatFillsAWorker(@TempDir Path directory)
      throws SQLException {
    compactBesideQuery(directory, InProcessOptions.ofWorkers(2), "id", 1000, 0.9);
  }

  /**
   * All rows are in one bucket of several row groups, which fills the column buffer and the sort
   * buffer.
   */
  @Test
  void largeCompactionCompletesBesideAQueryThatHoldsAllHeadroom(@TempDir Path directory)
      throws SQLException {
    compactBesideQuery(
        directory, InProcessOptions.ofWorkers(2).withMemoryBytes(48 << 20), "0", 40_000, 0.95);
  }

  /** The reservation is that of a query's operator which cannot spill. */
  private static void compactBesideQuery(
      Path directory, InProcessOptions options, String key, long rowCount, double queryFraction)
      throws SQLException {
    try (InProcessCluster cluster = InProcessCluster.start(directory, options);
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
      client.execute("CREATE TABLE events (k bigint, id bigint, note text) DISTRIBUTED BY (k)");
      for (int index = 0; index < LOAD_COUNT; index++) {
        client.execute(
            "INSERT INTO events SELECT %s, id, md5(random()::text) FROM generate_series(1, %d) id"
                .formatted(key, rowCount));
      }
      Futures.await(arrival);
      MemoryPool pool = cluster.getWorker("worker-0").getFragments().memoryPool;
      try (MemoryReservation query = pool.createGrant(Long.MAX_VALUE).createReservation()) {
        query.resize((long) (pool.getLimitBytes() * queryFraction));
        release.complete(null);
        InProcessCluster.waitUntil("the loads are merged", () -> countLoads(cluster) < LOAD_COUNT);
      }
      client.assertRows(
          "SELECT count(DISTINCT note), sum(id) FROM events",
          LOAD_COUNT * rowCount + "|" + LOAD_COUNT * rowCount * (rowCount + 1) / 2);
    }
  }

  /** Each reservation is below the eighth of the pool that a preemption needs. */
  @Test
  void loadCompletesBesideManySmallQueries(@TempDir Path directory) throws SQLException {
    try (InProcessCluster cluster =
            InProcessCluster.start(directory, InProcessOptions.ofWorkers(2));
        SqlClient client = new SqlClient(cluster.connect())) {
      client.execute("CREATE TABLE events (id bigint); SET statement_timeout = '120s'");
      MemoryPool pool = cluster.getWorker("worker-0").getFragments().memoryPool;
      List<MemoryReservation> queries = new ArrayList<>();
      for (int index = 0; index < 9; index++) {
        queries.add(pool.createGrant(Long.MAX_VALUE).createReservation());
        queries.getLast().resize(pool.getLimitBytes() / 10);
      }
      client.execute("INSERT INTO events VALUES (1), (2), (3)");
      queries.forEach(MemoryReservation::close);
      client.assertRows("SELECT count(*), sum(id) FROM events", "3|6");
    }
  }

  @Test
  void largeFileIsWrittenBesideAQueryThatHoldsAllHeadroom() {
    MemoryPool pool = new MemoryPool(1000);
    pool.createGrant(Long.MAX_VALUE).createReservation().resize(960);
    WriteMargin margin = new WriteMargin(pool, Clock.getSystemClock(), Duration.ZERO);
    AtomicInteger pollCount = new AtomicInteger();
    WriteMemory.Allocation allocation =
        margin.awaitMemory(
            new WriteMargin.Part(80),
            125,
            78,
            _ -> {
              if (pollCount.incrementAndGet() > 10) {
                throw new CancellationException("no memory after 10 polls");
              }
            });
    assertThat(allocation.bytes()).isEqualTo(80);
    allocation.release().run();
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
