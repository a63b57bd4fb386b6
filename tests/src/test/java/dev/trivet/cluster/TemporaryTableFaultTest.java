package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Schema;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFault;
import dev.trivet.pgwire.SqlClient;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TemporaryTableFaultTest extends LoadFixture {
  private static final String CREATE_RELATIONS =
      "CREATE TEMP TABLE t AS SELECT i AS id FROM generate_series(1, 100) s(i); CREATE VIEW v AS SELECT count(*), sum(id) FROM t JOIN public.t p USING (id)";

  @Test
  void endOfASessionFreesOnlyItsFiles() throws SQLException {
    startLoadedCluster(1);
    Set<String> permanentSections = listStoredSections();
    try (SqlClient survivor = openSession(COORDINATOR)) {
      try (SqlClient aborted = openSession(COORDINATOR)) {
        aborted.execute("BEGIN; DELETE FROM t WHERE id = 1");
        aborted.connection().abort(Runnable::run);
      }
      waitForTemporarySchemas(COORDINATOR, 1);
      waitForExactlyTwoCopies();
      survivor.assertRows("TABLE v", "100|5050");
    }
    waitForTemporarySchemas(COORDINATOR, 0);
    waitForExactlyTwoCopies();
    assertThat(listStoredSections()).isEqualTo(permanentSections);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void leaderFreesTheTablesOfAKilledCoordinator(boolean killsLeader) throws SQLException {
    startLoadedCluster(3);
    String survivorId = getFollowerIds().getFirst();
    String victimId = killsLeader ? cluster.waitForLeader() : getFollowerIds().getLast();
    try (SqlClient survivor = openSession(survivorId);
        SqlClient _ = openSession(victimId)) {
      cluster.cutPower(List.of(victimId));
      waitForTemporarySchemas(survivorId, 1);
      waitForExactlyTwoCopies();
      survivor.assertRows("TABLE v", "100|5050");
    }
  }

  @Test
  void restartKeepsSchemasAndFreesTemporaryTables() throws SQLException {
    startLoadedCluster(1);
    try (SqlClient client = openSession(COORDINATOR)) {
      client.execute("CREATE SCHEMA a; CREATE TABLE a.t AS TABLE v; CREATE VIEW a.v AS TABLE a.t");
      client.execute("ALTER SCHEMA a RENAME TO b; ALTER VIEW b.v SET SCHEMA public");
      cluster.cutPower(cluster.getNodeIds());
    }
    cluster.getNodeIds().forEach(cluster::startNode);
    cluster.waitUntilReady();
    waitForTemporarySchemas(COORDINATOR, 0);
    waitForExactlyTwoCopies();
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.assertRows("SELECT *, (SELECT count(*) FROM t) FROM v, b.t", "100|5050|100|5050|1000");
    }
  }

  @Test
  void sessionWhoseTablesWereDroppedDoesNotReachPermanentOnes() throws SQLException {
    startLoadedCluster(3);
    String leaderId = cluster.waitForLeader();
    String isolatedId = getFollowerIds().getFirst();
    try (SqlClient client = openSession(isolatedId)) {
      cluster.partitionNodes(Set.of(isolatedId));
      waitForTemporarySchemas(leaderId, 0);
      cluster.healNetwork();
      waitForTemporarySchemas(isolatedId, 0);
      cluster.waitUntilReady();
      client.assertError("DROP TABLE t", "55000", "DISCARD TEMP");
      client.assertError("TABLE t", "55000");
      client.execute("BEGIN; DISCARD TEMP; ROLLBACK");
      client.assertError("DELETE FROM t", "55000");
      client.assertError("BEGIN; SAVEPOINT s; DISCARD TEMP; ROLLBACK TO s", "0A000");
      client.execute("ROLLBACK");
      client.assertError("DELETE FROM t", "55000");
      client.execute("DISCARD TEMP");
      client.execute(CREATE_RELATIONS);
      client.assertRows("TABLE v", "100|5050");
    }
  }

  @Test
  void sessionWhoseFirstTableHadAnUnknownOutcomeDoesNotReachPermanentOnes() throws SQLException {
    startLoadedCluster(3);
    String leaderId = cluster.waitForLeader();
    String isolatedId = getFollowerIds().getFirst();
    Disk disk = cluster.getNode(getFollowerIds().getLast()).getDisks().getFirst();
    try (SqlClient client = new SqlClient(cluster.connect(isolatedId))) {
      // The commit applies, but neither a worker nor all coordinators can confirm it.
      List<String> workerIds = List.of("worker-0", "worker-1");
      workerIds.forEach(cluster::killNode);
      disk.setFault(DiskFault.STALLED);
      try {
        client.assertError("CREATE TEMP TABLE t (id int)", "08007");
      } finally {
        disk.setFault(DiskFault.NONE);
      }
      workerIds.forEach(cluster::startNode);
      waitForTemporarySchemas(leaderId, 1);
      cluster.partitionNodes(Set.of(isolatedId));
      waitForTemporarySchemas(leaderId, 0);
      cluster.healNetwork();
      waitForTemporarySchemas(isolatedId, 0);
      cluster.waitUntilReady();

      client.assertError("DELETE FROM t", "55000", "DISCARD TEMP");
    }
  }

  @Test
  void tablesOfOneNameSurviveCompactionResizingAndAWorkerLoss() throws SQLException {
    startLoadedCluster(1);
    try (SqlClient client = openSession(COORDINATOR)) {
      client.execute("CREATE SCHEMA a; CREATE TABLE a.t (id int); DELETE FROM t WHERE id > 10");
      for (int id = 11; id <= 30; id++) {
        client.execute(
            "INSERT INTO t VALUES (%d); INSERT INTO a.t VALUES (%1$d); INSERT INTO public.t VALUES (-1)"
                .formatted(id));
      }
      InProcessCluster.waitUntil(
          "each table has merged loads",
          () ->
              client
                  .selectRows("SELECT count(*) FROM system.tables WHERE load_count < 20")
                  .equals(List.of("3")));
      client.execute("CALL trivet.add_workers('%s')".formatted(addRegisteredWorker()));
      client.execute("CALL trivet.retire_workers('worker-0')");
      client.execute("CALL trivet.split_buckets()");
      InProcessCluster.waitUntil(
          "every load has moved",
          () ->
              client
                  .selectRows("SELECT sum(moving_load_count) FROM system.tables")
                  .equals(List.of("0")));
      cluster.killNode("worker-0");
      cluster.killNode("worker-1");
      client.assertRows(
          "SELECT *, (SELECT sum(id) FROM a.t), (SELECT count(*) FROM public.t) FROM v",
          "30|465|410|1020");
    }
  }

  private String addRegisteredWorker() {
    String nodeId = cluster.addWorker(1);
    cluster.waitUntilReady();
    return nodeId;
  }

  private void startLoadedCluster(int coordinatorCount) {
    startClusterWithTable(InProcessOptions.ofWorkers(3).withCoordinatorCount(coordinatorCount));
    commitLoad(0);
  }

  private SqlClient openSession(String coordinatorId) throws SQLException {
    SqlClient client = new SqlClient(cluster.connect(coordinatorId));
    client.execute(CREATE_RELATIONS);
    return client;
  }

  private void waitForTemporarySchemas(String coordinatorId, int expectedCount) {
    InProcessCluster.waitUntil(
        "the catalog has " + expectedCount + " temporary schemas",
        () -> {
          try (CatalogSnapshot snapshot = openSnapshot(coordinatorId)) {
            return snapshot.getState().database().schemas().stream()
                    .filter(Schema::isTemporary)
                    .count()
                == expectedCount;
          } catch (TrivetException error) {
            assertThat(error.getSqlState()).isEqualTo(SqlState.CANNOT_CONNECT_NOW);
            return false;
          }
        });
  }
}
