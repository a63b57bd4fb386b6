package dev.trivet.session;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.coordinator.transaction.Transactions;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Another session commits while a transaction is open. In SQL, @ is a prefix for the test. */
class TransactionConflictTest extends SqlClientTestBase {
  private static final AtomicInteger TEST_COUNT = new AtomicInteger();

  private final String prefix = "conflict" + TEST_COUNT.incrementAndGet() + "_";
  private SqlClient other;

  @BeforeEach
  void createObjects() throws SQLException {
    other = connectWith("");
    executeSql(
        other,
        """
        CREATE TABLE @stage AS SELECT 1 AS id; CREATE TABLE @target (id int);
        CREATE VIEW @view AS TABLE @stage; CREATE USER @user PASSWORD 'first' SUPERUSER\
        """);
  }

  @AfterEach
  void dropObjects() throws SQLException {
    executeSql(
        other,
        """
        DROP VIEW IF EXISTS @new, @view; DROP TABLE IF EXISTS @stage, @target;
        DROP USER IF EXISTS @user\
        """);
    other.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          INSERT INTO @target TABLE @stage; TRUNCATE @stage | INSERT INTO @stage VALUES (2)
          DROP TABLE @target; CREATE TABLE @target (id int) | INSERT INTO @target VALUES (2)
          TRUNCATE @stage | TRUNCATE @stage; INSERT INTO @stage VALUES (2)
          INSERT INTO @target TABLE @stage; TRUNCATE @stage | INSERT INTO @target TABLE @stage; TRUNCATE @stage
          DROP TABLE @stage CASCADE | CREATE VIEW @new AS TABLE @view
          DROP TABLE @stage CASCADE | CREATE OR REPLACE VIEW @view AS SELECT -id AS id FROM @stage
          DROP VIEW @view | DROP VIEW @view; CREATE VIEW @view AS SELECT 2 AS id
          DROP VIEW @view CASCADE | CREATE VIEW @new AS TABLE @view
          CREATE OR REPLACE VIEW @view AS SELECT 2 AS id | CREATE OR REPLACE VIEW @view AS SELECT 3 AS id
          CREATE OR REPLACE VIEW @view AS SELECT 2 AS id | CREATE VIEW @new AS TABLE @view
          CREATE OR REPLACE VIEW @new AS SELECT 2 AS id | CREATE VIEW @new AS SELECT 3 AS id
          CREATE VIEW @new AS SELECT id FROM @target | DROP TABLE @target; CREATE TABLE @target (name text)
          ALTER USER @user PASSWORD 'second' | ALTER USER @user NOSUPERUSER
          DROP USER @user | DROP USER @user; CREATE USER @user PASSWORD 'first' SUPERUSER
          """)
  void refusesCommitThatWouldOverwriteAnUnseenChange(String sql, String concurrentSql)
      throws SQLException {
    executeSql(client, "BEGIN; " + sql);
    executeSql(other, concurrentSql);
    client.assertError("COMMIT", "40001", "another transaction has", prefix);
  }

  @ParameterizedTest
  @CsvSource({"READ COMMITTED, @stage", "READ COMMITTED, @view", "REPEATABLE READ, @stage"})
  void keepsRowThatArrivesBetweenAQueryAndTruncate(String isolation, String source)
      throws SQLException {
    String copySql = "BEGIN ISOLATION LEVEL " + isolation + "; INSERT INTO @target TABLE " + source;
    executeSql(client, copySql);
    executeSql(other, "INSERT INTO @stage VALUES (2)");
    client.assertError(addPrefix("TRUNCATE @stage; COMMIT"), "40001");
    executeSql(client, "ROLLBACK");
    executeSql(client, copySql + "; TRUNCATE @stage; COMMIT");
    client.assertRows(addPrefix("SELECT id FROM @target ORDER BY id"), "1", "2");
  }

  @ParameterizedTest
  @CsvSource({
    "INSERT INTO @target TABLE @stage, TRUNCATE @stage",
    "INSERT INTO @target TABLE @view, DROP TABLE @stage CASCADE",
    "TABLE @stage, TRUNCATE @stage"
  })
  void keepsRowThatOnlyALaterQuerySaw(String readSql, String deleteSql) throws SQLException {
    executeSql(client, "BEGIN; " + readSql);
    executeSql(other, "INSERT INTO @stage VALUES (2)");
    client.assertRows(addPrefix("SELECT count(*) FROM @stage"), "2");
    client.assertError(addPrefix(deleteSql + "; COMMIT"), "40001", addPrefix("@stage"));
    other.assertRows(addPrefix("SELECT id FROM @stage ORDER BY id"), "1", "2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          TABLE @target | INSERT INTO @stage VALUES (2) | TRUNCATE @stage
          TABLE @target | INSERT INTO @stage VALUES (2) | TABLE @stage; DROP TABLE @stage CASCADE
          INSERT INTO @stage VALUES (2); TRUNCATE @stage | INSERT INTO @target VALUES (2) | TRUNCATE @stage
          INSERT INTO @stage TABLE @stage | TRUNCATE @stage | TABLE @stage
          CREATE VIEW @new AS TABLE @view | INSERT INTO @stage VALUES (2) | DROP VIEW @new, @view
          ALTER USER @user READ ONLY | TRUNCATE @stage | ALTER USER @user NOSUPERUSER; DROP USER @user
          """)
  void commitsBesideChangesThatItSawOrLeavesIntact(
      String firstSql, String concurrentSql, String lastSql) throws SQLException {
    executeSql(client, "BEGIN; " + firstSql);
    executeSql(other, concurrentSql);
    executeSql(client, lastSql + "; INSERT INTO @target VALUES (9); COMMIT");
    other.assertRows(addPrefix("SELECT max(id) FROM @target"), "9");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DROP TABLE @stage CASCADE; CREATE TABLE @stage (id int) | DROP TABLE @stage
          DROP TABLE @stage CASCADE; CREATE TABLE @stage AS SELECT 2 id | DELETE FROM @stage
          DROP TABLE @stage CASCADE | DROP TABLE IF EXISTS @stage
          DROP TABLE @stage CASCADE | CREATE TABLE IF NOT EXISTS @stage (id int); TRUNCATE @stage
          INSERT INTO @stage VALUES (2); ALTER TABLE @stage RENAME TO @old | TRUNCATE @old
          """)
  void followsAReadTableThroughRenameAndReplacement(String concurrentSql, String deleteSql)
      throws SQLException {
    executeSql(client, "BEGIN; INSERT INTO @target TABLE @stage");
    executeSql(other, concurrentSql);
    client.assertError(addPrefix(deleteSql + "; COMMIT"), "40001");
    other.assertRows(addPrefix("TABLE @target"));
  }

  @Test
  void commitsItsOwnSwapOfReadTables() throws SQLException {
    executeSql(
        client,
        """
        BEGIN; TABLE @stage; ALTER TABLE @stage RENAME TO @old; ALTER TABLE @target RENAME TO @stage;
        TABLE @stage; INSERT INTO @stage TABLE @old; DROP TABLE @old CASCADE; COMMIT\
        """);
    other.assertRows(addPrefix("TABLE @stage"), "1");
  }

  @Test
  void stagesSeveralTruncationsOfOneStatementBesideALoad() throws SQLException {
    Transactions transactions = cluster.getCoordinator("coordinator-0").getTransactions();
    try (Transaction transaction = transactions.begin(false);
        CatalogSnapshot snapshot = transaction.openSnapshot()) {
      transaction.includeConcurrentRows(true);
      for (String name : List.of("@stage", "@target")) {
        transaction.truncateTable(snapshot.findTable(addPrefix(name)).orElseThrow().id());
        executeSql(other, "INSERT INTO @stage VALUES (2)");
      }
      transaction.commit();
    }
    client.assertRows(addPrefix("TABLE @stage"));
  }

  @Test
  void truncatesInAutocommitBesideConstantInserts()
      throws SQLException, InterruptedException, ExecutionException {
    FutureTask<Void> inserts =
        new FutureTask<>(
            () -> {
              for (int index = 0; index < 10; index++) {
                executeSql(other, "INSERT INTO @stage VALUES (2)");
              }
              return null;
            });
    Thread.startVirtualThread(inserts);
    do {
      executeSql(client, "TRUNCATE @stage");
    } while (!inserts.isDone());
    inserts.get();
    client.assertRows(addPrefix("SELECT count(*) FROM @stage WHERE id = 1"), "0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ALTER USER @user PASSWORD 'second' | ALTER USER @user NOSUPERUSER
          TRUNCATE @stage | ALTER USER @user READ ONLY
          DROP TABLE @target | DROP USER @user
          """)
  void refusesCommitOfUserWhoseRightsWereRevoked(String sql, String concurrentSql)
      throws SQLException {
    try (SqlClient user = connectWith(addPrefix("&user=@user&password=first"))) {
      executeSql(user, "BEGIN; " + sql);
      executeSql(other, concurrentSql);
      user.assertError("COMMIT", "40001", addPrefix("@user"));
    }
  }

  @Test
  void refusesCommittedLabelForAnotherTable() throws SQLException {
    String setLabel = "SET LOCAL trivet.load_label = '@label'; ";
    for (int attempt = 0; attempt < 2; attempt++) {
      executeSql(
          client,
          "BEGIN; "
              + setLabel
              + "INSERT INTO @stage VALUES (2); INSERT INTO @target VALUES (3); COMMIT");
    }
    client.assertRows(addPrefix("TABLE @target"), "3");
    client.assertError(
        addPrefix("BEGIN; " + setLabel + "CREATE TABLE @third AS SELECT 4 AS id"),
        "42710",
        addPrefix("\"@label\" was first used by load"),
        addPrefix("into table \"@stage\""));
    executeSql(client, "ROLLBACK");
    executeSql(client, "DROP TABLE @stage CASCADE; CREATE TABLE @stage (id int)");
    client.assertError(
        addPrefix("BEGIN; " + setLabel + "CALL trivet.begin_load('@stage')"),
        "42710",
        "an earlier table named");
  }

  @Test
  void refusesLabelThatAConcurrentLoadCommitsForAnotherTable() throws SQLException {
    String begin = "BEGIN; SET LOCAL trivet.load_label = '@label'; ";
    executeSql(client, begin + "INSERT INTO @target SELECT 2");
    executeSql(other, begin + "INSERT INTO @stage VALUES (2); COMMIT");
    client.assertError("COMMIT", "42710", addPrefix("into table \"@stage\""));
  }

  private void executeSql(SqlClient session, String sql) throws SQLException {
    session.execute(addPrefix(sql));
  }

  private String addPrefix(String text) {
    return text.replace("@", prefix);
  }
}
