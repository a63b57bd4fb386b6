package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.Futures;
import dev.trivet.pgwire.SqlClient;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** UNDROP and FOR SYSTEM_TIME AS OF together with DDL, open transactions and labels. */
class UndoTest extends ModelFixture {
  @BeforeEach
  void startWorkers() {
    startCluster(InProcessOptions.ofWorkers(2));
  }

  /** Bug 3041. */
  @Test
  void retainedLoadsOnAFailedWorkerCountAsUnderReplicated() throws SQLException {
    executeSql("CREATE TABLE t AS SELECT 1 AS id; CREATE TABLE dropped AS SELECT 1 AS id");
    executeSql("TRUNCATE t; DROP TABLE dropped");
    String query = "SELECT table_name, under_replicated_load_count FROM system.%s ORDER BY 1";
    getClient().assertRows(query.formatted("tables"), "t|0");

    cluster.killNode("worker-1");
    InProcessCluster.waitUntil(
        "worker-1 is down",
        () -> !cluster.getCoordinator("coordinator-0").getMembership().isUp("worker-1"));

    getClient().assertRows(query.formatted("tables"), "t|1");
    getClient().assertRows(query.formatted("retention"), "dropped|1", "t|1");
  }

  @Test
  void pastRowsKeepTheirTypesAndDistributionAndFollowTheColumns() throws SQLException {
    executeSql("CREATE TABLE t (unused int, id int, amount numeric(10, 2)) DISTRIBUTED BY (id)");
    executeSql("INSERT INTO t SELECT 0, i, i + 0.25 FROM generate_series(1, 1000) s(i)");
    String first = "t" + readTimeClause();
    executeSql("DELETE FROM t WHERE id > 500");
    String second = "t" + readTimeClause();
    executeSql("ALTER TABLE t ALTER amount TYPE int; ALTER TABLE t SET DISTRIBUTED BY (amount)");
    String third = "t" + readTimeClause();
    executeSql("ALTER TABLE t DROP unused, ADD note text, ALTER id TYPE text");
    executeSql("ALTER TABLE t RENAME amount TO total");
    runEvent(ClusterEvent.POWER_LOSS);

    getClient().assertRows("SELECT sum(id), sum(total) FROM " + first, "500500|500750.00");
    getClient().assertRows("SELECT sum(id), sum(total) FROM " + second, "125250|125375.00");
    getClient().assertRows("SELECT * FROM " + first + " WHERE id = 700", "700|700.25|null");
    getClient().assertRows("SELECT * FROM " + third + " WHERE total = 7", "7|7|null");
    getClient()
        .assertRows(
            "SELECT count(*) FROM %s a JOIN %s b USING (id)".formatted(first, third), "500");

    executeSql("ALTER SYSTEM SET trivet.retention = '1ms'");
    InProcessCluster.waitUntil(
        "the past has expired",
        () -> selectValue("SELECT retained_bytes FROM system.retention").equals("0"));
    waitForExactlyTwoCopies();
  }

  @Test
  void timeParameterCannotDecideTheTypeOfAnotherParameter() throws SQLException {
    executeSql("CREATE TABLE t AS SELECT timestamp '2024-01-01 09:00' AS sold_at");
    String before = selectValue("SELECT clock_timestamp()");
    executeSql("ALTER TABLE t ALTER sold_at TYPE date");
    String after = selectValue("SELECT clock_timestamp()");
    executeSql(
        "PREPARE past AS SELECT count(*) FROM t FOR SYSTEM_TIME AS OF $1 WHERE sold_at < $2");

    getClient().assertRows("EXECUTE past ('%s', '2024-01-02')".formatted(after), "1");
    getClient().assertError("EXECUTE past ('%s', '2024-01-01 12:00')".formatted(before), "0A000");
  }

  @Test
  void timeParameterCannotDecideATypeByColumnPosition() throws SQLException {
    executeSql("CREATE TABLE t AS SELECT timestamp '2024-01-01 09:00' AS sold_at");
    String before = selectValue("SELECT clock_timestamp()");
    executeSql("DROP TABLE t; CREATE TABLE t (sold_on date)");
    String query = "SELECT count(*) FROM t FOR SYSTEM_TIME AS OF $1 s (moment) WHERE moment < ";
    executeSql("PREPARE with_parameter AS " + query + "$2");
    executeSql("PREPARE with_literal AS " + query + "'2024-01-01 12:00'");

    getClient()
        .assertError(
            "EXECUTE with_parameter ('%s', '2024-01-01 12:00')".formatted(before), "0A000");
    getClient().assertRows("EXECUTE with_literal ('%s')".formatted(before), "1");
  }

  @Test
  void pastRowsFollowUncommittedColumnChanges() throws SQLException {
    executeSql("CREATE TABLE t (id int, shelf int, price int); INSERT INTO t VALUES (1, 11, 500)");
    String past = "t" + readTimeClause();
    executeSql(
        "BEGIN; ALTER TABLE t DROP shelf, ADD discount int; ALTER TABLE t RENAME price TO cost");
    getClient().assertRows("SELECT cost FROM " + past, "500");
    executeSql("TRUNCATE t; INSERT INTO t SELECT * FROM " + past + "; COMMIT");
    getClient().assertRows("TABLE t", "1|500|null");

    executeSql("BEGIN ISOLATION LEVEL REPEATABLE READ; ALTER TABLE t DROP id");
    try (SqlClient other = new SqlClient(cluster.connect())) {
      other.execute("ALTER TABLE t DROP cost");
    }
    getClient().assertError("SELECT * FROM " + past, "40001");
  }

  @Test
  void nameDenotesTheTableOfThatTimeInAnyTransaction() throws SQLException {
    executeSql("CREATE TABLE t AS SELECT 1 AS id");
    String past = "t" + readTimeClause();
    executeSql("BEGIN; DROP TABLE t; CREATE TABLE t AS SELECT * FROM " + past + "; COMMIT");

    executeSql("BEGIN ISOLATION LEVEL REPEATABLE READ");
    getClient().assertRows("TABLE t", "1");
    try (SqlClient other = new SqlClient(cluster.connect())) {
      for (String id : new String[] {"2", "3"}) {
        other.execute("DROP TABLE t; CREATE TABLE t AS SELECT " + id + " AS id");
        String time = other.selectRows("SELECT now()").getFirst();
        getClient().assertRows("SELECT * FROM t FOR SYSTEM_TIME AS OF '" + time + "'", id);
      }
    }
    executeSql("COMMIT; BEGIN; ALTER TABLE t RENAME TO u");
    getClient().assertError("SELECT * FROM t FOR SYSTEM_TIME AS OF now()", "42P01");
  }

  @Test
  void canceledReadOfThePastIsNoUnknownCommit() throws Exception {
    executeSql("CREATE TABLE t AS SELECT 1 AS id");
    CompletableFuture<Void> entry = new CompletableFuture<>();
    CompletableFuture<Void> permit = new CompletableFuture<>();
    String processId = selectValue("SELECT pg_backend_pid()");
    cluster
        .getNode(COORDINATOR)
        .getTransport()
        .setRequestInterceptor(
            request -> {
              if (request.getClass().getSimpleName().equals("SubmitEntry")) {
                entry.complete(null);
                Futures.await(permit);
              }
            });
    try (SqlClient other = new SqlClient(cluster.connect())) {
      var cancellation =
          entry.thenRunAsync(
              () -> {
                try {
                  other.execute("SELECT pg_cancel_backend(" + processId + ")");
                } catch (SQLException e) {
                  throw new AssertionError(e);
                }
              });
      getClient().assertError("SELECT * FROM t FOR SYSTEM_TIME AS OF now()", "57014");
      Futures.await(cancellation);
    } finally {
      permit.complete(null);
    }
  }

  @Test
  void undropRestoresTheLastDropOfATransaction() throws SQLException {
    executeSql("CREATE TABLE older AS SELECT 'last'; CREATE TABLE t AS SELECT 'first'");
    executeSql("BEGIN; DROP TABLE t; ALTER TABLE older RENAME TO t; DROP TABLE t; COMMIT");
    executeSql("UNDROP TABLE t");
    assertThat(selectValue("TABLE t")).isEqualTo("last");
  }

  @Test
  void undropOmitsALoadThatWasWithdrawnMeanwhile() throws SQLException {
    executeSql("CREATE TABLE t (id int)");
    for (int id = 1; id <= 3; id++) {
      executeSql("SET trivet.load_label = 'day-%d'".formatted(id));
      executeSql("INSERT INTO t VALUES (%d)".formatted(id));
    }
    executeSql("RESET trivet.load_label");
    executeSql("DROP TABLE t");
    executeSql("CALL trivet.withdraw_load('day-1')");
    executeSql("BEGIN; UNDROP TABLE t");
    try (SqlClient other = new SqlClient(cluster.connect())) {
      other.execute("CALL trivet.withdraw_load('day-2')");
    }
    getClient().assertError("COMMIT", "40001");
    executeSql("UNDROP TABLE t");
    getClient().assertRows("TABLE t", "3");
  }

  private String readTimeClause() {
    return " FOR SYSTEM_TIME AS OF '%s'".formatted(selectValue("SELECT now()"));
  }
}
