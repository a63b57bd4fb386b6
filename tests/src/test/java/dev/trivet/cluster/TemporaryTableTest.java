package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.pgwire.SqlClient;
import dev.trivet.testcluster.InProcessCluster;
import java.sql.SQLException;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read-only user's temporary table, in a session on a follower, and every way that it ends. */
class TemporaryTableTest extends ClusterFixture {
  private String followerId;
  private SqlClient administrator;
  private SqlClient analyst;

  @BeforeEach
  void createTemporaryTable() throws SQLException {
    startCluster(3, 2);
    followerId = getFollowerIds().getFirst();
    administrator = new SqlClient(cluster.connect(cluster.waitForLeader()));
    administrator.execute(
        "CREATE USER analyst PASSWORD 'secret' READ ONLY; CREATE TABLE t (i int); GRANT SELECT ON t TO PUBLIC");
    analyst = connectAsAnalyst();
    analyst.execute(
        "SET trivet.load_label = 'monday'; CREATE TEMP TABLE t AS SELECT i FROM generate_series(1, 100) i");
    assertThat(hasDataFiles()).isTrue();
  }

  @AfterEach
  void closeClients() throws SQLException {
    analyst.close();
    administrator.close();
  }

  @Test
  void isPrivateAndEndsWithItsSession() throws SQLException {
    String name =
        administrator
            .selectRows("SELECT table_name FROM system.tables WHERE row_count = 100")
            .getFirst();
    administrator.assertError("TABLE " + name, "0A000", "other sessions");
    administrator.assertRows("SELECT count(label) FROM system.loads", "0");
    try (SqlClient other = connectAsAnalyst()) {
      other.assertError("DROP TABLE " + name, "0A000", "other sessions");
      other.execute("SET search_path = " + name.replace(".t", ", public"));
      other.assertRows("SELECT count(*) FROM t", "0");
    }
    analyst.execute("DELETE FROM t WHERE i > 3; ALTER TABLE t ADD j int; UPDATE t SET j = i");
    analyst.assertRows("SELECT sum(j) FROM t", "6");

    analyst.close();

    waitUntilRemoved();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsWithItsCoordinator(boolean restarts) {
    // The partition keeps the closing session from dropping the table itself.
    cluster.partitionNodes(Set.of(followerId));
    cluster.killNode(followerId);
    cluster.healNetwork();
    if (restarts) {
      cluster.startNode(followerId);
    }

    waitUntilRemoved();
  }

  @Test
  void isNeverReplacedByAPermanentTableAfterAPartition() throws SQLException {
    cluster.partitionNodes(Set.of(followerId));
    waitUntilRemoved();
    cluster.healNetwork();
    cluster.waitUntilReady();

    analyst.assertError("TABLE t", "55000", "DISCARD TEMP");
    analyst.execute("DISCARD TEMP; CREATE TEMP TABLE t (i int)");
    administrator.execute("DROP USER analyst");
    waitUntilRemoved();
  }

  private void waitUntilRemoved() {
    InProcessCluster.waitUntil("the data files are deleted", () -> !hasDataFiles());
    administrator.assertRows("SELECT table_name FROM system.tables", "t");
  }

  private boolean hasDataFiles() {
    return cluster.getWorkerIds().stream()
        .map(id -> directory.resolve(id + "/disk-0/loads").toFile().list())
        .anyMatch(names -> names != null && names.length > 0);
  }

  private SqlClient connectAsAnalyst() throws SQLException {
    return connectAsUser(followerId, "analyst", "secret");
  }
}
