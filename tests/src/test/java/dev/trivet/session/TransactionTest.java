package dev.trivet.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.coordinator.membership.FailureDiagnoser;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.coordinator.transaction.Transactions;
import dev.trivet.node.Node;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.pgwire.SqlClientTestBase;
import java.io.StringReader;
import java.lang.reflect.Proxy;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransactionTest extends SqlClientTestBase {
  @Test
  void readsOwnWritesAndPublishesThemAtCommit() throws SQLException {
    try (SqlClient other = connectWith("")) {
      client.execute(
          "BEGIN; CREATE TABLE own_writes (id int); INSERT INTO own_writes VALUES (1), (2)");
      client.execute("INSERT INTO own_writes SELECT id + 2 FROM own_writes");
      client.assertRows("SELECT sum(id) FROM own_writes", "10");
      other.assertError("SELECT * FROM own_writes", "42P01");
      client.execute("COMMIT");
      other.assertRows("SELECT sum(id) FROM own_writes", "10");
      client.execute("BEGIN; TRUNCATE own_writes; ROLLBACK");
      other.assertRows("SELECT count(*) FROM own_writes", "4");
    }
  }

  @Test
  void refusesStatementsInFailedBlockAndRollsBackAtCommit() throws SQLException {
    try (SqlClient simple = connectWith("&preferQueryMode=simple")) {
      simple.execute("BEGIN; CREATE TABLE failed_block AS SELECT 1 AS id");
      simple.assertError("SELECT 1 / 0", "22012");
      simple.assertError("SELECT 1", "25P02");
      simple.execute("COMMIT");
      simple.assertError("SELECT * FROM failed_block", "42P01");
    }
  }

  @Test
  void runsOneQueryMessageAsOneTransaction() throws SQLException {
    try (SqlClient simple = connectWith("&preferQueryMode=simple")) {
      simple.assertError(
          """
          CREATE TABLE scripted (id int NOT NULL); COMMIT;
          INSERT INTO scripted VALUES (1); INSERT INTO scripted VALUES (NULL)\
          """,
          "23502");
      simple.assertRows("SELECT count(*) FROM scripted", "0");
    }
  }

  @Test
  void choosesSnapshotsByIsolationLevel() throws SQLException {
    client.execute("CREATE TABLE isolated AS SELECT 1 AS id");
    try (SqlClient repeatable = connectWith("");
        SqlClient committed = connectWith("")) {
      repeatable.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM isolated");
      committed.execute("BEGIN; SELECT * FROM isolated");
      client.execute("INSERT INTO isolated VALUES (2)");
      repeatable.assertRows("SELECT count(*) FROM isolated", "1");
      committed.assertRows("SELECT count(*) FROM isolated", "2");
    }
    client.assertError("BEGIN ISOLATION LEVEL SERIALIZABLE", "0A000");
    client.assertError("BEGIN READ ONLY; TRUNCATE isolated", "25006");
  }

  @Test
  void recoversFromFailedReadAtSavepoint() throws SQLException {
    client.execute("BEGIN; CREATE TABLE saved AS SELECT 1 AS id; SAVEPOINT s");
    client.assertError("SELECT 1 / 0", "22012");
    client.execute("ROLLBACK TO SAVEPOINT s; COMMIT");
    client.assertError(
        "BEGIN; SAVEPOINT s; INSERT INTO saved VALUES (2); ROLLBACK TO SAVEPOINT s", "0A000");
    client.execute("ROLLBACK");
    client.assertRows("SELECT * FROM saved", "1");
  }

  @Test
  void commitReportsARefusedRollbackToSavepoint() throws SQLException {
    client.execute("CREATE TABLE nested (id int NOT NULL)");
    client.execute("BEGIN; INSERT INTO nested VALUES (1); SAVEPOINT s");
    client.assertError("INSERT INTO nested VALUES (NULL)", "23502");
    client.assertError("ROLLBACK TO s", "0A000");
    client.assertError("RELEASE s", "25P02");
    client.assertError("COMMIT", "0A000");
    client.assertRows("SELECT count(*) FROM nested", "0");
  }

  @Test
  void combinesConsecutiveInsertsOfLiteralsIntoOneLoad() throws SQLException {
    client.execute("CREATE TABLE combined (id int NOT NULL); CREATE TABLE combined_other (id int)");
    client.execute("BEGIN; INSERT INTO combined VALUES (1); INSERT INTO combined VALUES (-2::int)");
    client.assertRows("SELECT count(*) FROM system.loads WHERE table_name = 'combined'", "1");
    client.execute("INSERT INTO combined VALUES (3)");
    client.execute("INSERT INTO combined VALUES ((SELECT count(*) + 10 FROM combined))");
    client.execute(
        "INSERT INTO combined VALUES (4); INSERT INTO combined_other VALUES (5); COMMIT");
    client.execute("BEGIN; INSERT INTO combined VALUES (6); ROLLBACK");
    client.execute("BEGIN; INSERT INTO combined VALUES (7)");
    client.assertError("INSERT INTO combined VALUES (NULL)", "23502");
    client.execute("ROLLBACK");
    client.assertRows("SELECT id FROM combined ORDER BY id", "-2", "1", "3", "4", "13");
    client.execute("INSERT INTO combined VALUES (8); TRUNCATE combined");
    client.assertRows("TABLE combined UNION ALL TABLE combined_other", "5");
  }

  @Test
  void appliesLoadLabelOnce() throws SQLException {
    client.execute("CREATE TABLE labeled (id int); SET trivet.load_label = 'labeled-1'");
    client.execute("INSERT INTO labeled VALUES (1)");
    client.execute("INSERT INTO labeled VALUES (1)");
    client.assertRows("SELECT count(*) FROM labeled", "1");
    client.assertRows(
        "SELECT state, row_count FROM system.loads WHERE label = 'labeled-1'", "committed|1");
  }

  @Test
  void refusesDifferentLoadUnderLabelThatRemainsSet() throws SQLException {
    client.execute("CREATE TABLE stale_label (id int); SET trivet.load_label = 'stale_label-1'");
    client.execute("INSERT INTO stale_label VALUES (1), (2)");
    assertThatThrownBy(
            () ->
                client
                    .getCopyManager()
                    .copyIn("COPY stale_label FROM STDIN", new StringReader("3\n")))
        .hasMessageContaining("is still \"stale_label-1\"");
    client.assertError("INSERT INTO stale_label VALUES (1), (3)", "55000", "RESET");
    client.assertError("CREATE TABLE stale_label_copy AS TABLE stale_label", "55000");
    client.assertError("BEGIN; CALL trivet.begin_load('stale_label')", "55000");
    client.execute("ROLLBACK");
    client.execute("INSERT INTO stale_label VALUES (2), (1)");
    client.assertError(
        "SET trivet.load_label = 'stale_label-1'; INSERT INTO stale_label VALUES (9)", "42710");
    client.assertError("INSERT INTO stale_label VALUES (4)", "55000");
    client.execute("RESET trivet.load_label; INSERT INTO stale_label VALUES (5)");
    client.assertRows("SELECT id FROM stale_label ORDER BY id", "1", "2", "5");
  }

  @Test
  void rollsBackAndDisconnectsAfterIdleTimeout() throws SQLException {
    client.execute("CREATE TABLE idle_rows (id int)");
    client.assertRows("SHOW idle_in_transaction_session_timeout", "1h");
    try (SqlClient idle = connectWith("&preferQueryMode=simple")) {
      idle.execute("SET idle_in_transaction_session_timeout = 1");
      idle.execute("BEGIN; INSERT INTO idle_rows VALUES (1)");
      String stateQuery = "SELECT state FROM system.loads WHERE table_name = 'idle_rows'";
      InProcessCluster.waitUntil(
          "the load is aborted", () -> client.selectRows(stateQuery).equals(List.of("aborted")));
      assertThatThrownBy(() -> idle.execute("COMMIT")).isInstanceOf(SQLException.class);
    }
    client.assertRows("SELECT count(*) FROM idle_rows", "0");
  }

  @Test
  void appliesEveryLoadOfOneTransactionThatSharesALabel() throws SQLException {
    client.execute("CREATE TABLE labeled_pair (id int)");
    for (int attempt = 0; attempt < 2; attempt++) {
      client.execute("BEGIN; SET LOCAL trivet.load_label = 'labeled_pair-1'");
      client.execute(
          "INSERT INTO labeled_pair VALUES (1); INSERT INTO labeled_pair VALUES (2); COMMIT");
      client.assertRows("SELECT id FROM labeled_pair ORDER BY id", "1", "2");
    }
  }

  @Test
  void keepsRowsWhenALabeledReplacementIsRepeated() throws SQLException {
    client.execute("CREATE TABLE replaced (id int); SET trivet.load_label = 'replaced-1'");
    String replacement = "TRUNCATE replaced; INSERT INTO replaced VALUES (1)";
    client.execute(replacement);
    client.assertError(replacement, "42710");
    client.assertError("DROP TABLE replaced; CREATE TABLE replaced AS SELECT 1 AS id", "42710");
    client.assertRows("SELECT id FROM replaced", "1");
  }

  @Test
  void keepsRowsWhenLabeledReplacementsOverlap() throws SQLException {
    client.execute("CREATE TABLE overlapped (id int)");
    String replacement =
        "BEGIN; SET LOCAL trivet.load_label = 'overlapped-1'; TRUNCATE overlapped; INSERT INTO overlapped VALUES (1)";
    try (SqlClient other = connectWith("")) {
      client.execute(replacement);
      other.execute(replacement);
      client.execute("COMMIT");
      other.assertError("COMMIT", "42710");
    }
    client.assertRows("SELECT id FROM overlapped", "1");
  }

  @Test
  void commitsDefinitionsWithoutWaitingForTheViewOfWorkers() throws SQLException {
    client.execute("CREATE TABLE dropped_at_once (id int)");
    Services services = cluster.getCoordinator("coordinator-0").getSessions().getServices();
    Membership membership =
        (Membership)
            Proxy.newProxyInstance(
                Membership.class.getClassLoader(),
                new Class<?>[] {Membership.class},
                (_, method, arguments) -> {
                  assertThat(method.getName()).isNotEqualTo("awaitStableView");
                  return method.invoke(services.membership(), arguments);
                });
    Node node = cluster.getNode("coordinator-0");
    Transactions transactions =
        new Transactions(
            services.catalog(), membership, new FailureDiagnoser(node, membership), node);
    try (Transaction transaction = transactions.begin(false);
        CatalogSnapshot snapshot = transaction.openSnapshot()) {
      transaction.dropTable(snapshot.findTable("dropped_at_once").orElseThrow().id(), false);
      transaction.commit();
    }
    client.assertError("TABLE dropped_at_once", "42P01");
  }
}
