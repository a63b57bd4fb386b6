package dev.trivet.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Table;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.pgwire.SqlClientTestBase;
import java.io.IOException;
import java.io.StringReader;
import java.lang.management.ManagementFactory;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A load under a committed label is skipped only if it repeats the rows. In SQL, @ is the table.
 */
class LoadLabelTest extends SqlClientTestBase {
  private static final AtomicInteger TEST_COUNT = new AtomicInteger();
  private static final String BEGIN = "BEGIN; SET LOCAL trivet.load_label = '@'; ";

  private final String table = "label_rows_" + TEST_COUNT.incrementAndGet();

  @BeforeEach
  void createTable() throws SQLException {
    executeSql(client, "CREATE TABLE @ (id int, period interval, amount numeric, rate float8)");
  }

  @Test
  void skippedLoadCostsNoMoreAfterManyOthers() throws SQLException {
    executeSql(client, BEGIN + "INSERT INTO @ (id) VALUES (1); COMMIT");
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    try (Transaction transaction =
            cluster.getCoordinator("coordinator-0").getTransactions().begin(false);
        CatalogSnapshot snapshot = transaction.openSnapshot()) {
      Table target = snapshot.findTable(table).orElseThrow();
      long[] allocatedBytes = new long[1000];
      for (int index = 0; index < allocatedBytes.length; index++) {
        long previousBytes = threads.getCurrentThreadAllocatedBytes();
        assertThat(transaction.skipLoadIfCommitted(table, target, snapshot)).isTrue();
        allocatedBytes[index] = threads.getCurrentThreadAllocatedBytes() - previousBytes;
      }
      // Any work for each earlier load allocates at least a reference to it.
      assertThat(Arrays.stream(allocatedBytes, 990, 1000).min().orElseThrow())
          .isLessThan(allocatedBytes[10] + 1000);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          (id) VALUES (1) | (id) VALUES (2)
          (id) VALUES (1), (2) | (id) VALUES (3)
          (id) VALUES (1) | (id) VALUES (1), (1)
          (period) VALUES ('1 month') | (period) VALUES ('30 days')
          (amount) VALUES (1.0) | (amount) VALUES (1.00)
          (rate) VALUES (0) | (id) VALUES (0)
          (id, rate) VALUES (1, 1), (2, 2) | (id, rate) VALUES (1, 2), (2, 1)
          """)
  void refusesOtherRowsFromAnotherSession(String firstRows, String otherRows) throws SQLException {
    executeSql(client, BEGIN + "INSERT INTO @ " + firstRows + "; COMMIT");
    try (SqlClient other = connectWith("")) {
      assertError(other, BEGIN + "INSERT INTO @ " + otherRows + "; COMMIT", "42710");
    }
  }

  @Test
  void skipsTheSameRowsInOtherStatementsAfterAddColumn() throws SQLException, IOException {
    executeSql(client, BEGIN + "INSERT INTO @ VALUES (1), (2), (3); COMMIT");
    executeSql(client, "ALTER TABLE @ ADD note text");
    executeSql(client, BEGIN + "INSERT INTO @ SELECT 3");
    client
        .getCopyManager()
        .copyIn("COPY " + table + " (id) FROM STDIN", new StringReader("2\n1\n"));
    client.execute("COMMIT");
    client.assertRows("SELECT count(*) FROM " + table, "3");
  }

  @Test
  void skipsAVolatileStatementOnlyWhileItsInputsAreUnchanged() throws SQLException {
    executeSql(
        client, "CREATE TABLE @_source AS SELECT 1 id; CREATE VIEW @_view AS TABLE @_source");
    String insert = "INSERT INTO @ (id, rate) SELECT id, random() FROM @_view; COMMIT";
    executeSql(client, BEGIN + insert);
    executeSql(client, "BEGIN; SET trivet.load_label = '@'; " + insert);
    assertError(client, "BEGIN; " + insert, "55000");
    executeSql(client, "ROLLBACK; UPDATE @_source SET id = 2");
    assertError(client, BEGIN + insert, "42710");
    client.execute("ROLLBACK");
    client.assertRows("SELECT id FROM " + table, "1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "length(current_setting('application_name'))",
        "length(setting) FROM pg_settings WHERE name = 'application_name'"
      })
  void refusesOtherRowsFromAnInputWithoutAVersion(String selection) throws SQLException {
    String insert = "INSERT INTO @ (id) SELECT " + selection + "; COMMIT";
    executeSql(client, BEGIN + insert);
    executeSql(client, BEGIN + insert);
    assertError(client, BEGIN + "SET LOCAL application_name = 'x'; " + insert, "42710");
  }

  @Test
  void skipsVolatileStatementsOfWhichTheLastIsEmpty() throws SQLException {
    String insert = "INSERT INTO @ (id, rate) SELECT 1, random() WHERE %s; ";
    String transaction = BEGIN + insert.formatted(true) + insert.formatted(false) + "COMMIT";
    executeSql(client, transaction);
    executeSql(client, transaction);
    client.assertRows("SELECT id FROM " + table, "1");
  }

  @Test
  void distinguishesEqualBitsOfDifferentTypes() throws SQLException {
    executeSql(
        client, BEGIN + "ALTER TABLE @ ADD price int; INSERT INTO @ (price) SELECT 2; COMMIT");
    executeSql(client, "ALTER TABLE @ DROP price, ADD price numeric(5,2)");
    assertError(client, BEGIN + "INSERT INTO @ (price) SELECT 0.02; COMMIT", "42710");
  }

  @Test
  void comparesOverlappingAttemptsAtCommit() throws SQLException {
    try (SqlClient same = connectWith("");
        SqlClient different = connectWith("");
        Statement commit = same.connection().createStatement()) {
      executeSql(same, BEGIN + "INSERT INTO @ SELECT 1");
      executeSql(different, BEGIN + "INSERT INTO @ SELECT 2");
      executeSql(client, BEGIN + "INSERT INTO @ SELECT 1; COMMIT");
      commit.execute("COMMIT");
      assertThat((Throwable) commit.getWarnings()).hasMessageContaining("committed, skipping");
      different.assertError("COMMIT", "42710", "with other rows");
    }
    client.assertRows("SELECT id FROM " + table, "1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; INSERT INTO @ VALUES (1); SET LOCAL trivet.load_label = ''; INSERT INTO @ VALUES (5); COMMIT",
        "BEGIN; INSERT INTO @ VALUES (1); COMMIT; " + BEGIN + "ROLLBACK",
        "BEGIN; INSERT INTO @ VALUES (1); COMMIT; BEGIN; SET trivet.load_label = '@-2'; INSERT INTO @ VALUES (5); COMMIT; RESET ALL"
      })
  void reportsALabelThatRemainsSet(String sql) throws SQLException {
    try (SqlClient labeled = connectWith("&options=-c%20trivet.load_label%3D" + table)) {
      executeSql(labeled, sql);
      assertError(labeled, "INSERT INTO @ VALUES (2)", "55000");
    }
  }

  @Test
  void refusesASkippedLoadWithDropColumn() throws SQLException {
    String sql =
        BEGIN + "ALTER TABLE @ DROP rate, ADD rate int; INSERT INTO @ (rate) SELECT 7; COMMIT";
    executeSql(client, sql);
    assertError(client, sql, "42710");
    client.assertRows("SELECT rate FROM " + table, "7");
  }

  /** Bug 3420. Each statement list exchanges the meanings of two names. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE @_a.t RENAME TO x; ALTER TABLE @_a.u RENAME TO t; ALTER TABLE @_a.x RENAME TO u",
        "ALTER TABLE @_a.t SET SCHEMA @_c; ALTER TABLE @_b.t SET SCHEMA @_a; ALTER TABLE @_c.t SET SCHEMA @_b",
        "ALTER SCHEMA @_a RENAME TO @_x; ALTER SCHEMA @_b RENAME TO @_a; ALTER SCHEMA @_x RENAME TO @_b",
        "ALTER TABLE @_a.t RENAME live TO x; ALTER TABLE @_a.t RENAME next TO live; ALTER TABLE @_a.t RENAME x TO next"
      })
  void refusesASkippedLoadWithASwap(String swap) throws SQLException {
    executeSql(
        client,
        """
        CREATE SCHEMA @_a; CREATE SCHEMA @_b; CREATE SCHEMA @_c;
        CREATE TABLE @_a.t AS SELECT 'old' live, 'new' AS next;
        CREATE TABLE @_a.u AS SELECT 'new' live; CREATE TABLE @_b.t AS SELECT 'new' live
        """);
    assertRetryIsRefused(swap);
    client.assertRows("SELECT live FROM " + table + "_a.t", "new");
  }

  @Test
  void refusesASkippedLoadWithASwapOfViews() throws SQLException {
    executeSql(client, "CREATE VIEW @_a AS SELECT 'old'; CREATE VIEW @_b AS SELECT 'new'");
    assertRetryIsRefused(
        "ALTER VIEW @_a RENAME TO @_x; ALTER VIEW @_b RENAME TO @_a; ALTER VIEW @_x RENAME TO @_b");
    client.assertRows("TABLE " + table + "_a", "new");
  }

  /** Bug 3680. The retry would drop the promoted relation, and find nothing to rename. */
  @ParameterizedTest
  @ValueSource(strings = {"VIEW", "TABLE"})
  void refusesASkippedLoadWithADropThatRemovesAName(String kind) throws SQLException {
    executeSql(
        client,
        "CREATE %1$s @_a AS SELECT 1 AS a WHERE false; CREATE %1$s @_b AS SELECT 1 AS b WHERE false"
            .formatted(kind));
    assertRetryIsRefused(
        "DROP %1$s IF EXISTS @_a; ALTER %1$s IF EXISTS @_b RENAME TO @_a".formatted(kind));
    client.assertRows("SELECT count(b) FROM " + table + "_a", "0");
  }

  @Test
  void refusesASkippedLoadWithASwapOfOwners() throws SQLException {
    executeSql(
        client, "CREATE ROLE @_a; CREATE ROLE @_b; CREATE ROLE @_x; ALTER TABLE @ OWNER TO @_a");
    assertRetryIsRefused(
        "REASSIGN OWNED BY @_a TO @_x; REASSIGN OWNED BY @_b TO @_a; REASSIGN OWNED BY @_x TO @_b");
    client.assertRows(
        "SELECT tableowner FROM pg_tables WHERE tablename = '" + table + "'", table + "_b");
  }

  @Test
  void refusesASkippedLoadWithUndrop() throws SQLException {
    executeSql(client, "CREATE TABLE @_a (a int)");
    executeSql(client, "DROP TABLE @_a");
    executeSql(client, "CREATE TABLE @_a (b int)");
    executeSql(client, "DROP TABLE @_a");
    assertRetryIsRefused(
        "UNDROP TABLE @_a; DROP TABLE IF EXISTS @_b; ALTER TABLE @_a RENAME TO @_b");
    client.assertRows("SELECT count(b) FROM " + table + "_b", "0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE IF NOT EXISTS @_a (a int); ALTER TABLE @_a ADD IF NOT EXISTS b int",
        "CREATE ROLE @_x; DROP ROLE @_x; GRANT SELECT ON @ TO PUBLIC; COMMENT ON TABLE @ IS 'x'",
        "ALTER TABLE @ OWNER TO @_owner",
        "DROP VIEW IF EXISTS @_a; CREATE VIEW @_a AS TABLE @; CREATE TABLE @_b (a int); DROP TABLE @_b",
        "DROP SCHEMA IF EXISTS @_s CASCADE; CREATE SCHEMA @_s; CREATE VIEW @_s.v AS TABLE @",
        "ALTER TABLE @ RENAME TO @_x; ALTER TABLE @_x RENAME TO @",
        "CREATE VIEW @_x AS TABLE @; ALTER VIEW IF EXISTS @_a RENAME TO @_b; ALTER VIEW @_x RENAME TO @_a; DROP VIEW IF EXISTS @_b",
        "ALTER TABLE @_temp RENAME a TO x; ALTER TABLE @_temp RENAME x TO a",
        "CREATE MATERIALIZED VIEW IF NOT EXISTS @_m AS TABLE @; REFRESH MATERIALIZED VIEW @_m"
      })
  void skipsALoadBesideIdempotentDefinitions(String definitions) throws SQLException {
    executeSql(client, "CREATE ROLE @_owner; CREATE TEMPORARY TABLE @_temp (a int)");
    String sql = BEGIN + "INSERT INTO @ VALUES (1); " + definitions + "; COMMIT";
    executeSql(client, sql);
    executeSql(client, sql);
    client.assertRows("SELECT id FROM " + table, "1");
  }

  @Test
  void appliesAnUpdateOnceWithALabeledMarkerRow() throws SQLException {
    executeSql(client, "INSERT INTO @ VALUES (1); CREATE TABLE @_jobs (name text)");
    String sql = BEGIN + "INSERT INTO @_jobs VALUES ('job'); UPDATE @ SET id = id + 1; COMMIT";
    executeSql(client, sql);
    assertError(client, sql, "42710");
    client.execute("ROLLBACK");
    client.assertRows("SELECT id FROM " + table, "2");
  }

  private void assertRetryIsRefused(String definitions) throws SQLException {
    String sql = BEGIN + "INSERT INTO @ VALUES (1); " + definitions + "; COMMIT";
    executeSql(client, sql);
    assertError(client, sql, "42710");
  }

  private void assertError(SqlClient session, String sql, String sqlState) {
    session.assertError(sql.replace("@", table), sqlState);
  }

  private void executeSql(SqlClient session, String sql) throws SQLException {
    session.execute(sql.replace("@", table));
  }
}
