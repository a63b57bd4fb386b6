package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.Futures;
import dev.trivet.io.network.Link;
import dev.trivet.io.network.NetworkFault;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.storage.table.StorageMessages.ListInventory;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The workers write the large results of INSERT and CREATE TABLE AS themselves. */
class ParallelInsertTest extends ClusterFixture {
  private static final int ROW_COUNT = 100_000;
  private static final String TOTALS = "SELECT count(*), count(DISTINCT code), sum(id) FROM ";

  @Test
  void rowsBypassTheCoordinator() throws SQLException {
    try (SqlClient client = startLoadedCluster()) {
      Link link = cluster.getNode("coordinator-0").getTransport().getLink();
      long startBytes = link.getUsage().bytes();
      client.execute("CREATE TABLE copy AS SELECT code, id FROM source ORDER BY id");
      assertThat(link.getUsage().bytes() - startBytes).isLessThan(ROW_COUNT * 32 / 4);
      assertThat(client.selectRows(TOTALS + "copy"))
          .isEqualTo(client.selectRows(TOTALS + "source"));

      client.execute("CREATE TABLE top AS SELECT * FROM source ORDER BY id OFFSET 10 LIMIT 90000");
      client.assertRows("SELECT count(*), min(id), max(id) FROM top", "90000|11|90010");
    }
  }

  @Test
  void constraintsAndLabelsApply() throws SQLException {
    try (SqlClient client = startLoadedCluster()) {
      client.execute("CREATE TABLE copy (id INTEGER NOT NULL, code TEXT)");
      client.assertError("INSERT INTO copy SELECT nullif(id, 77), code FROM source", "23502");
      client.execute("SET trivet.load_label = 'first'");
      client.execute("INSERT INTO copy SELECT * FROM source");
      client.execute("INSERT INTO copy SELECT * FROM source");
      client.assertError("INSERT INTO copy SELECT id + 1, code FROM source", "55000");
      assertThat(client.selectRows(TOTALS + "copy"))
          .isEqualTo(client.selectRows(TOTALS + "source"));
    }
  }

  @Test
  void rowsOfAKilledWriterAreStoredOnce() throws SQLException {
    try (SqlClient client = startLoadedCluster()) {
      Link link = cluster.getNode("worker-1").getTransport().getLink();
      link.setRate(50_000);
      link.setThrottled(true);
      CompletableFuture<Void> kill =
          CompletableFuture.runAsync(
              () -> {
                InProcessCluster.waitUntil("rows are staged", () -> hasStagedRows("worker-0"));
                cluster.killNode("worker-1");
              },
              Thread::startVirtualThread);
      client.execute("CREATE TABLE copy AS SELECT code, id FROM source");
      assertThat(cluster.isRunning("worker-1")).isFalse();
      kill.join();
      assertThat(client.selectRows(TOTALS + "copy"))
          .isEqualTo(client.selectRows(TOTALS + "source"));
      InProcessCluster.waitUntil("no rows are staged", () -> !hasStagedRows("worker-0"));
    }
  }

  /** Each end then lacks the other's rows, and some buckets have only these two replicas. */
  @Test
  void writersThatCannotReachEachOtherWriteAgain() throws SQLException {
    try (SqlClient client = startLoadedCluster()) {
      NetworkFault cut = new NetworkFault(Set.of("worker-0"), Set.of("worker-0"), true, 0);
      cluster.setNetworkFault("worker-1", cut);
      client.execute("CREATE TABLE copy AS SELECT code, id FROM source");
      cluster.healNetwork();
      assertThat(client.selectRows(TOTALS + "copy"))
          .isEqualTo(client.selectRows(TOTALS + "source"));
    }
  }

  private boolean hasStagedRows(String workerId) {
    return !Futures.await(
            cluster.getNode("coordinator-0").getTransport().call(workerId, new ListInventory()))
        .stagedLoadIds()
        .isEmpty();
  }

  private SqlClient startLoadedCluster() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(3).withLaneCount(2));
    SqlClient client = new SqlClient(cluster.connect());
    client.execute(
        "CREATE TABLE source AS SELECT i AS id, md5(i::text) AS code FROM generate_series(1, %d) i"
            .formatted(ROW_COUNT));
    return client;
  }
}
