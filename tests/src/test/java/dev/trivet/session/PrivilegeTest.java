package dev.trivet.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.pgwire.SqlClient;
import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The access rules that PostgreSQL lacks, or enforces with locks. In SQL, @ is a prefix for the
 * test.
 */
class PrivilegeTest extends SqlClientTestBase {
  private static final AtomicInteger TEST_COUNT = new AtomicInteger();

  private final String prefix = "privilege" + TEST_COUNT.incrementAndGet() + "_";
  private SqlClient user;

  @BeforeEach
  void createObjects() throws SQLException {
    client.execute(
        addPrefix(
            "CREATE TABLE @table AS SELECT 1 AS id; CREATE ROLE @role; CREATE USER @user PASSWORD 'secret' IN ROLE @role"));
    user = connectWith(addPrefix("&user=@user&password=secret"));
  }

  @AfterEach
  void dropObjects() throws SQLException {
    user.close();
    client.execute(
        addPrefix(
            "DROP TABLE @table CASCADE; DROP SCHEMA IF EXISTS @schema; DROP OWNED BY @user, @role; DROP USER @user, @role"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          GRANT INSERT ON @table TO @user | INSERT INTO @table VALUES (2) | REVOKE INSERT ON @table FROM @user
          GRANT ALL ON @table TO @role | DELETE FROM @table | REVOKE @role FROM @user
          GRANT ALL ON @table TO @role | SET ROLE @role; UPDATE @table SET id = 2 | REVOKE @role FROM @user
          ALTER USER @user READ WRITE | TRUNCATE @table | ALTER USER @user GRANTED ONLY
          ALTER TABLE @table OWNER TO @user | DROP TABLE @table | ALTER TABLE @table OWNER TO CURRENT_USER
          ALTER TABLE @table OWNER TO @user | DROP OWNED BY @user | ALTER TABLE @table OWNER TO CURRENT_USER
          ALTER TABLE @table OWNER TO @user | REVOKE ALL ON @table FROM PUBLIC | ALTER TABLE @table OWNER TO @role
          GRANT SELECT ON @table TO @user WITH GRANT OPTION | GRANT SELECT ON @table TO PUBLIC | REVOKE ALL ON @table FROM @user
          GRANT SELECT ON @table TO @role WITH GRANT OPTION | GRANT SELECT ON @table TO PUBLIC | REVOKE @role FROM @user
          ALTER ROLE @role SUPERUSER | SET ROLE @role; CREATE ROLE @new | ALTER ROLE @role NOSUPERUSER
          CREATE ROLE @new | CREATE TABLE @own (id int); GRANT ALL ON @own TO @new | DROP ROLE @new
          """)
  void refusesCommitAfterTheLossOfAPrivilege(String setupSql, String sql, String concurrentSql)
      throws SQLException {
    client.execute(addPrefix(setupSql));
    user.execute(addPrefix("BEGIN; " + sql));
    client.execute(addPrefix(concurrentSql));
    user.assertError("COMMIT", "40001", "another transaction");
    client.assertRows(
        addPrefix("SELECT id, has_table_privilege('public', '@table', 'select') FROM @table"),
        "1|f");
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ"})
  void concurrentGrantsAndWritesAllTakeEffect(String isolation) throws SQLException {
    client.execute(addPrefix("ALTER TABLE @table OWNER TO @user"));
    user.execute(addPrefix("CREATE VIEW @view AS TABLE @table"));
    user.execute("BEGIN ISOLATION LEVEL " + isolation);
    user.execute(
        addPrefix(
            "GRANT INSERT ON @table TO @role; UPDATE @table SET id = 2; CREATE OR REPLACE VIEW @view AS SELECT -id AS id FROM @table"));
    client.execute(addPrefix("GRANT SELECT ON @table, @view TO @role"));
    user.execute(addPrefix("COMMIT; SET ROLE @role; INSERT INTO @table TABLE @table"));
    user.assertRows(addPrefix("TABLE @view"), "-2", "-2");
  }

  @Test
  void formerTextOfAViewDoesNotGetTheRightsOfItsNewOwner() throws SQLException {
    user.execute(addPrefix("CREATE VIEW @view AS TABLE @table; GRANT SELECT ON @view TO PUBLIC"));
    user.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    client.execute(
        addPrefix(
            "CREATE OR REPLACE VIEW @view AS TABLE @table LIMIT 0; ALTER VIEW @view OWNER TO CURRENT_USER"));
    user.assertError(addPrefix("TABLE @view"), "42501");
  }

  /** Bug 3021. The columns are the setup, the restriction, the later grant, and the user's read. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE @table ADD pay int | ALTER TABLE @table DROP pay | GRANT SELECT ON @table TO @user | TABLE @table
          SELECT 1 | TRUNCATE @table | GRANT SELECT ON @table TO @role | TABLE @table
          CREATE VIEW @view AS TABLE @table | CREATE OR REPLACE VIEW @view AS TABLE @table LIMIT 0 | GRANT SELECT ON @view TO @user | TABLE @view
          CREATE VIEW @view AS TABLE @table; CREATE VIEW @outer AS TABLE @view | CREATE OR REPLACE VIEW @view AS TABLE @table LIMIT 0 | GRANT SELECT ON @outer TO @user | TABLE @outer
          CREATE VIEW @view AS TABLE @table; ALTER VIEW @view OWNER TO @user | TRUNCATE @table | GRANT SELECT ON @table TO @user | TABLE @view
          CREATE ROLE @owner; CREATE VIEW @view AS TABLE @table; ALTER VIEW @view OWNER TO @owner; GRANT SELECT ON @view TO @user | CREATE OR REPLACE VIEW @view AS TABLE @table LIMIT 0 | GRANT SELECT ON @table TO @owner | TABLE @view
          CREATE ROLE @owner; CREATE VIEW @view AS TABLE @table; ALTER VIEW @view OWNER TO @owner; CREATE VIEW @outer AS TABLE @view; GRANT SELECT ON @outer TO @user | CREATE OR REPLACE VIEW @outer AS TABLE @view LIMIT 0 | GRANT SELECT ON @table TO @owner | TABLE @outer
          CREATE SCHEMA @schema; ALTER TABLE @table SET SCHEMA @schema; SET search_path = public, @schema; GRANT SELECT ON @table TO PUBLIC | TRUNCATE @table | GRANT USAGE ON SCHEMA @schema TO @user | TABLE @schema.@table
          ALTER USER @user NOINHERIT; GRANT SELECT ON @table TO @role; REVOKE @role FROM @user | TRUNCATE @table | GRANT @role TO @user | SET LOCAL ROLE @role; TABLE @table
          """)
  void laterGrantRevealsNothingThatWasRemovedBeforeIt(
      String setup, String restriction, String grant, String read) throws SQLException {
    client.execute(addPrefix(setup));
    user.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    client.execute(addPrefix(restriction));
    client.execute(addPrefix(grant));

    user.assertError(addPrefix(read), "40001", "privilege to read");
    user.execute("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ");
    user.execute(addPrefix(read));
  }

  @Test
  void oldSnapshotRefreshesAViewWhoseOwnerLacksUsageOfTheSource() throws SQLException {
    client.execute(
        addPrefix(
            """
            CREATE SCHEMA @schema; CREATE TABLE @schema.source (id int); GRANT SELECT ON @schema.source TO @user;
            CREATE MATERIALIZED VIEW @stored AS TABLE @schema.source; ALTER MATERIALIZED VIEW @stored OWNER TO @user;
            INSERT INTO @schema.source VALUES (1)\
            """));
    user.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    client.execute(addPrefix("INSERT INTO @schema.source VALUES (2)"));
    user.execute(addPrefix("REFRESH MATERIALIZED VIEW @stored; COMMIT"));
    user.assertRows(addPrefix("TABLE @stored"), "1");
    client.execute(addPrefix("DROP SCHEMA @schema CASCADE"));
  }

  @Test
  void laterGrantRevealsNoFormerStatistics() throws SQLException {
    String query = addPrefix("SELECT count(*) FROM system.columns WHERE table_name = '@table'");
    user.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    client.execute(addPrefix("TRUNCATE @table; GRANT SELECT ON @table TO @user"));
    user.assertRows(query, "0");
    user.execute("ROLLBACK");
    user.assertRows(query, "1");
  }

  @Test
  void roleThatHasGainedATableIsNotDropped() throws SQLException {
    client.execute(addPrefix("BEGIN; DROP USER @user"));
    user.execute(addPrefix("CREATE TABLE @own (id int)"));
    client.assertError("COMMIT", "2BP01", addPrefix("owns table @own"));
  }

  @Test
  void accessModeGivesAllRowsButNoOwnership() throws SQLException {
    client.execute(addPrefix("ALTER USER @user READ WRITE"));
    user.execute(
        addPrefix("TRUNCATE @table; INSERT INTO @table VALUES (2); UPDATE @table SET id = id + 1"));
    user.assertError(addPrefix("DROP TABLE @table"), "42501", "must be owner");
    user.assertError(addPrefix("ALTER TABLE @table ADD note text"), "42501", "must be owner");
    client.execute(addPrefix("ALTER USER @user READ ONLY"));
    user.assertRows(
        addPrefix("SELECT id, has_table_privilege('@table', 'insert') FROM @table"), "3|f");
    client.execute(addPrefix("GRANT ALL ON @table TO @role"));
    user.assertError(addPrefix("SET ROLE @role; DELETE FROM @table"), "42501", "read-only");
  }

  @Test
  void currentRoleEndsWithTheMembership() throws SQLException {
    client.execute(addPrefix("GRANT SELECT ON @table TO @role"));
    user.execute(addPrefix("SET ROLE @role"));
    client.execute(addPrefix("REVOKE @role FROM @user"));
    user.assertError(addPrefix("TABLE @table"), "42501", "set role");
    user.execute("RESET ROLE");
    user.assertRows("SELECT current_user", addPrefix("@user"));
    SqlClient.assertFailure(
        () -> connectWith(addPrefix("&user=@user&password=secret&options=-c%20role=@role")),
        "42501");
  }

  @Test
  void proceduresAndStatisticsNeedPrivileges() throws SQLException {
    String countsQuery =
        addPrefix(
            """
        SELECT (SELECT count(*) FROM system.tables WHERE table_name = '@table'),
          (SELECT count(*) FROM system.loads WHERE label = '@label'),
          (SELECT count(*) FROM system.columns WHERE table_name = '@table')""");
    client.execute(
        addPrefix(
            "BEGIN; SET LOCAL trivet.load_label = '@label'; INSERT INTO @table VALUES (2); COMMIT"));
    user.assertRows(countsQuery, "0|0|0");
    for (String procedure : List.of("begin_load", "describe_table")) {
      user.assertError(addPrefix("BEGIN; CALL trivet." + procedure + "('@table')"), "42501");
      user.execute("ROLLBACK");
    }
    client.execute(addPrefix("GRANT INSERT ON @table TO @user"));
    user.assertRows(countsQuery, "1|1|0");
    user.assertError(addPrefix("CALL trivet.withdraw_load('@label')"), "42501");
    client.execute(addPrefix("GRANT SELECT, DELETE ON @table TO @user"));
    user.assertRows(countsQuery, "1|1|1");
    user.execute(addPrefix("CALL trivet.withdraw_load('@label')"));
    user.assertRows(addPrefix("TABLE @table"), "1");
  }

  @Test
  void concurrentDeletionsNeedNoSelectPrivilege() throws SQLException {
    client.execute(addPrefix("GRANT DELETE ON @table TO @user"));
    user.execute(addPrefix("BEGIN; DELETE FROM @table"));
    client.execute(addPrefix("INSERT INTO @table VALUES (2), (3)"));
    client.execute(addPrefix("DELETE FROM @table WHERE id = 2"));
    user.execute("COMMIT");
    client.assertRows(addPrefix("TABLE @table"), "3");
  }

  @Test
  void privilegeFunctionTakesParameters() throws SQLException {
    try (PreparedStatement statement =
        client.connection().prepareStatement("SELECT has_table_privilege(?, ?, ?)")) {
      assertThat(statement.getParameterMetaData().getParameterTypeName(2)).isEqualTo("text");
      statement.setString(1, addPrefix("@user"));
      statement.setString(2, addPrefix("@table"));
      statement.setString(3, "select");
      assertThat(SqlClient.readRows(statement.executeQuery())).containsExactly("f");
      client.execute(addPrefix("GRANT SELECT ON @table TO @role"));
      assertThat(SqlClient.readRows(statement.executeQuery())).containsExactly("t");
    }
  }

  private String addPrefix(String sql) {
    return sql.replace("@", prefix);
  }
}
