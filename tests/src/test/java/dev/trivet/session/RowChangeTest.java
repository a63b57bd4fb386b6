package dev.trivet.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.cluster.InProcessCluster;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowChangeTest extends SqlClientTestBase {
  private static final AtomicInteger TEST_COUNT = new AtomicInteger();

  /** Replaces @ in SQL. */
  private final String table = "changed" + TEST_COUNT.incrementAndGet();

  @BeforeEach
  void createTable() throws SQLException {
    executeSql(
        client,
        "CREATE TABLE @ (id int NOT NULL, amount int, note text); INSERT INTO @ SELECT i, i % 10, 'n' || i FROM generate_series(1, 1000) i");
  }

  @AfterEach
  void dropTable() throws SQLException {
    client.execute("ROLLBACK");
    executeSql(client, "DROP TABLE @");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          DELETE FROM @; 1000; 0|null|null
          DELETE FROM @ WHERE false; 0; 1000|500500|4500
          DELETE FROM @ WHERE id > 10; 990; 10|55|45
          DELETE FROM @ a USING @ b WHERE a.id = b.amount; 9; 991|500455|4455
          WITH m AS (SELECT max(id) FROM @) DELETE FROM @ WHERE id IN (TABLE m); 1; 999|499500|4500
          MERGE INTO @ USING generate_series(999, 1001) k ON id = k WHEN MATCHED AND k = 999 THEN DELETE WHEN MATCHED THEN UPDATE SET amount = 2 WHEN NOT MATCHED THEN INSERT VALUES (k, 1); 3; 1000|500502|4494
          UPDATE @ SET amount = 1 WHERE id < 0; 0; 1000|500500|4500
          UPDATE @ SET id = id + 1, amount = DEFAULT; 1000; 1000|501500|null
          UPDATE @ SET (id, amount) = (amount, id) WHERE id = 13; 1; 1000|500490|4510
          UPDATE @ a SET amount = a.amount + 1 FROM @ b WHERE a.id = b.amount; 9; 1000|500500|4509
          UPDATE @ a SET amount = (SELECT count(*) FROM @ WHERE amount = a.id) WHERE id < 3; 2; 1000|500500|4697
          """)
  void changesEachMatchingRowOnce(String sql, int expectedCount, String expectedTotals)
      throws SQLException {
    try (Statement statement = client.connection().createStatement()) {
      assertThat(statement.executeUpdate(sql.replace("@", table))).isEqualTo(expectedCount);
    }
    assertTotals(client, expectedTotals);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          UPDATE @ SET id = NULL WHERE id = 7; 23502
          UPDATE @ SET amount = 1 / amount; 22012
          UPDATE @ SET amount = 1, amount = 2; 42601
          UPDATE @ SET amount = max(id); 42803
          UPDATE @ SET missing = 1; 42703
          DELETE FROM @ WHERE row_bits = 1; 42703
          DELETE FROM @ RETURNING id; 0A000
          WITH d AS (DELETE FROM @) SELECT 1; 0A000
          DELETE FROM system.loads; 42809
          MERGE INTO system.loads USING @ ON true WHEN MATCHED THEN DELETE; 42809
          CALL trivet.withdraw_load('@'); 42704
          """)
  void failsWithoutAnyChange(String sql, String expectedState) {
    client.assertError(sql.replace("@", table), expectedState);
    assertTotals(client, "1000|500500|4500");
  }

  @Test
  void volatileConditionChoosesTheOldAndNewRowsTogether() throws SQLException {
    executeSql(client, "UPDATE @ SET note = NULL WHERE random() < 0.5");
    assertTotals(client, "1000|500500|4500");
  }

  @Test
  void deletedRowRaisesNoErrorInAFilter() throws SQLException {
    executeSql(client, "BEGIN; DELETE FROM @ WHERE id = 500");
    client.assertRows("SELECT count(*) FROM " + table + " WHERE 1 / (id - 500) = 0", "997");
  }

  @Test
  void scanSkipsTheFirstAndLastRowGroupsOfASectionWithDeletedRows() throws SQLException {
    executeSql(
        client,
        "BEGIN; CREATE TABLE @_large AS SELECT 0 AS part, id FROM generate_series(1, 600000) id DISTRIBUTED BY (part) SORTED BY (id)");
    executeSql(client, "DELETE FROM @_large WHERE id % 1000 = 5");
    for (int firstId : new int[] {1, 300_001, 599_001}) {
      client.assertRows(
          "SELECT count(*) FROM %s_large WHERE id BETWEEN %d AND %d"
              .formatted(table, firstId, firstId + 9),
          "9");
    }
  }

  @Test
  void transactionReadsItsChangesAndRollsThemBack() throws SQLException {
    executeSql(
        client,
        "BEGIN; INSERT INTO @ VALUES (2000, 0), (3000, 0); DELETE FROM @ WHERE id BETWEEN 2 AND 2000");
    try (PreparedStatement update =
            client
                .connection()
                .prepareStatement("UPDATE " + table + " SET amount = amount + ? WHERE id > ?");
        SqlClient other = connectWith("")) {
      update.setInt(1, 5);
      update.setInt(2, 0);
      assertThat(update.executeUpdate() + update.executeUpdate()).isEqualTo(4);
      assertTotals(client, "2|3001|21");
      assertTotals(other, "1000|500500|4500");
    }
    client.execute("ROLLBACK");
    assertTotals(client, "1000|500500|4500");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          READ COMMITTED; DELETE FROM @ WHERE id IN (4, 5)
          READ COMMITTED; UPDATE @ SET amount = 0 WHERE id = 5
          READ COMMITTED; DELETE FROM @
          READ COMMITTED; TRUNCATE @
          READ COMMITTED; ALTER TABLE @ DROP note
          REPEATABLE READ; DELETE FROM @ WHERE id = 5
          """)
  void concurrentChangeOfTheSameRowFails(String isolation, String concurrentSql)
      throws SQLException {
    executeSql(
        client,
        "BEGIN ISOLATION LEVEL " + isolation + "; UPDATE @ SET amount = 99 WHERE id IN (5, 6)");
    try (SqlClient other = connectWith("")) {
      executeSql(other, concurrentSql);
    }
    client.assertError("COMMIT", "40001", table);
    client.assertRows("SELECT id FROM " + table + " WHERE amount = 99");
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ"})
  void concurrentChangesOfOtherRowsBothCommit(String isolation) throws SQLException {
    executeSql(
        client,
        "BEGIN ISOLATION LEVEL " + isolation + "; UPDATE @ SET amount = 1 WHERE id % 2 = 0");
    try (SqlClient other = connectWith("")) {
      executeSql(other, "DELETE FROM @ WHERE id % 2 = 1; INSERT INTO @ VALUES (0, 7)");
    }
    client.execute("COMMIT");
    assertTotals(client, "501|250500|507");
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ"})
  void mergeConflictsOnlyWithAChangeOfTheSameRow(String isolation) throws SQLException {
    String merge =
        "BEGIN ISOLATION LEVEL "
            + isolation
            + "; MERGE INTO @ USING generate_series(0, 1) k ON id = k WHEN MATCHED THEN UPDATE SET amount = 99 WHEN NOT MATCHED THEN INSERT VALUES (k, 99)";
    try (SqlClient other = connectWith("")) {
      executeSql(client, merge);
      executeSql(other, "UPDATE @ SET amount = 0 WHERE id = 1");
      client.assertError("COMMIT", "40001", table);
      assertTotals(client, "1000|500500|4499");
      executeSql(client, merge);
      executeSql(other, "UPDATE @ SET amount = 0 WHERE id = 2");
      client.execute("COMMIT");
      assertTotals(client, "1001|500500|4695");
    }
  }

  @Test
  void mergeRefusesToInsertUnderALoadLabel() throws SQLException {
    executeSql(client, "BEGIN; SET LOCAL trivet.load_label = '@'");
    client.assertError(
        "MERGE INTO "
            + table
            + " USING (SELECT 0 AS k) s ON id = k WHEN NOT MATCHED THEN INSERT VALUES (k)",
        "0A000",
        "trivet.load_label");
  }

  @Test
  void withdrawsALabelAfterItsRowsWereMergedAndUpdated() throws SQLException {
    for (int index = 1; index <= 9; index++) {
      executeSql(
          client,
          "SET trivet.load_label = '@-%d'; INSERT INTO @ SELECT -i, %<d FROM generate_series(1, 1000) i"
              .formatted(index));
    }
    client.execute("RESET trivet.load_label");
    InProcessCluster.waitUntil(
        "the loads are merged",
        () ->
            !client
                .selectRows(
                    "SELECT 1 FROM system.tables WHERE load_count < 8 AND table_name = '"
                        + table
                        + "'")
                .isEmpty());
    executeSql(client, "ALTER TABLE @ ADD extra text; UPDATE @ SET note = 'x' WHERE id % 50 = 0");
    executeSql(client, "CALL trivet.withdraw_load('@-3')");
    executeSql(client, "CALL trivet.withdraw_load('@-9')");
    assertTotals(client, "8000|-3003000|37500");
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT", "SELECT 1"})
  void withdrawsRowsThatTheirLoadingTransactionUpdated(String precedingSql) throws SQLException {
    executeSql(
        client,
        "BEGIN; SET LOCAL trivet.load_label = '@'; INSERT INTO @ VALUES (-1, 1), (-2, 2); UPDATE @ SET note = 'x' WHERE abs(id) = 1");
    client.execute(precedingSql);
    executeSql(client, "CALL trivet.withdraw_load('@')");
    assertTotals(client, "1000|500500|4500");
  }

  @Test
  void repeatedLabelDoesNotCommitTheDeletionBeforeItsLoad() throws SQLException {
    String sql =
        "SET trivet.load_label = '@'; DELETE FROM @ WHERE id > 1; INSERT INTO @ VALUES (2, 2)";
    executeSql(client, sql);
    client.assertError(sql.replace("@", table), "42710", "already committed");
    assertTotals(client, "2|3|3");
  }

  private void assertTotals(SqlClient session, String expected) {
    session.assertRows("SELECT count(*), sum(id), sum(amount) FROM " + table, expected);
  }

  private void executeSql(SqlClient session, String sql) throws SQLException {
    session.execute(sql.replace("@", table));
  }
}
