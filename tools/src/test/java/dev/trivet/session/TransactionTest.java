package dev.trivet.session;

import dev.trivet.pgwire.SqlClient;
import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class TransactionTest extends SqlClientTestBase {
  @Test
  void readsOwnWritesAndPublishesThemAtCommit() throws SQLException {
    try (SqlClient other = connectWith("")) {
      client.execute("BEGIN; CREATE TABLE staged (id int); INSERT INTO staged VALUES (1), (2)");
      client.execute("INSERT INTO staged SELECT id + 2 FROM staged");
      client.assertRows("SELECT sum(id) FROM staged", "10");
      other.assertError("SELECT * FROM staged", "42P01");
      client.execute("COMMIT");
      other.assertRows("SELECT sum(id) FROM staged", "10");
      client.execute("BEGIN; TRUNCATE staged; ROLLBACK");
      other.assertRows("SELECT count(*) FROM staged", "4");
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
  void appliesLoadLabelOnce() throws SQLException {
    client.execute("CREATE TABLE labeled (id int); SET trivet.load_label = 'labeled-1'");
    client.execute("INSERT INTO labeled VALUES (1)");
    client.execute("INSERT INTO labeled VALUES (1)");
    client.assertRows("SELECT count(*) FROM labeled", "1");
    client.assertRows(
        "SELECT state, row_count FROM system.loads WHERE label = 'labeled-1'", "committed|1");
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
}
