package dev.trivet.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.pgwire.SqlClient;
import dev.trivet.pgwire.SqlClientTestBase;
import java.io.IOException;
import java.io.StringReader;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What the session scripts cannot compare with PostgreSQL, which has locks and no READ ONLY users.
 */
class SchemaTest extends SqlClientTestBase {
  @BeforeEach
  void createSchemas() throws SQLException {
    client.execute(
        "CREATE SCHEMA one; CREATE SCHEMA two; CREATE TABLE one.t AS SELECT 1 AS id; CREATE TABLE two.t AS SELECT 2 AS id; CREATE SCHEMA spare");
  }

  @AfterEach
  void dropSchemas() throws SQLException {
    client.execute("ROLLBACK; DROP SCHEMA IF EXISTS one, two, spare, renamed CASCADE");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DROP SCHEMA spare | CREATE TABLE spare.t (id int) | 40001
          DROP SCHEMA one CASCADE | INSERT INTO one.t VALUES (3) | 40001
          DROP SCHEMA one CASCADE | ALTER SCHEMA one RENAME TO renamed | 40001
          DROP SCHEMA one CASCADE | ALTER TABLE one.t SET SCHEMA spare | 40001
          DROP SCHEMA one CASCADE | CREATE VIEW two.v AS TABLE one.t | 40001
          CREATE TABLE spare.t (id int) | DROP SCHEMA spare; CREATE SCHEMA spare | 40001
          ALTER TABLE one.t SET SCHEMA spare | DROP SCHEMA spare | 40001
          ALTER DEFAULT PRIVILEGES IN SCHEMA spare GRANT SELECT ON TABLES TO PUBLIC | DROP SCHEMA spare | 40001
          TRUNCATE one.t | INSERT INTO one.t VALUES (3) | 40001
          CREATE SCHEMA renamed | ALTER SCHEMA one RENAME TO renamed | 42P06
          """)
  void conflictingCommitFails(String staged, String concurrent, String sqlState)
      throws SQLException {
    try (SqlClient other = new SqlClient(cluster.connect())) {
      client.execute("BEGIN; " + staged);
      other.execute(concurrent);
      client.assertError("COMMIT", sqlState);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE one.t",
        "DROP TABLE one.t",
        "DELETE FROM one.t",
        "DROP SCHEMA one CASCADE"
      })
  void removalFailsIfARenamedSchemaHasReplacedTheTableThatWasCopied(String removal)
      throws SQLException {
    try (SqlClient other = new SqlClient(cluster.connect())) {
      client.execute("BEGIN; CREATE TABLE spare.archive AS TABLE one.t");
      other.execute("ALTER SCHEMA one RENAME TO renamed; ALTER SCHEMA two RENAME TO one");
      client.assertError(removal + "; COMMIT", "40001");
      other.assertRows("TABLE one.t", "2");
    }
  }

  @Test
  void tablesOfOneNameDoNotConflict() throws SQLException {
    try (SqlClient other = new SqlClient(cluster.connect())) {
      client.execute("BEGIN; DROP TABLE one.t");
      other.execute("UPDATE two.t SET id = 3");
      client.execute("COMMIT");
      client.assertRows(
          "SELECT schema_name, id FROM system.tables, two.t WHERE schema_name IN ('one', 'two')",
          "two|3");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT one.t.id AS x, two.t.id AS y FROM t, two.t",
        "SELECT (SELECT one.t.id + t.id FROM (SELECT 7 AS id) t) AS x, t.id FROM t",
        "SELECT\"one\".t.* FROM\"t\"ORDER BY trivet.one.t.id",
        "TABLE t UNION ALL SELECT t.id FROM two.t ORDER BY 1"
      })
  void definitionOfAViewRunsAfterRenames(String query) throws SQLException {
    client.execute("SET search_path = one; CREATE VIEW spare.v AS " + query);
    List<String> expected = client.selectRows(query);
    for (String change :
        List.of(
            "SET search_path = two",
            "ALTER SCHEMA one RENAME TO renamed",
            "ALTER TABLE renamed.t RENAME TO u",
            "ALTER TABLE two.t SET SCHEMA renamed")) {
      client.execute(change);
      assertThat(client.selectRows("TABLE spare.v")).isEqualTo(expected);
      String definition =
          client.selectRows("SELECT pg_get_viewdef('spare.v'::regclass)").getFirst();
      assertThat(client.selectRows(definition)).as(definition).isEqualTo(expected);
    }
  }

  @Test
  void readOnlyUserWritesOnlyItsOwnTemporaryTables() throws SQLException, IOException {
    client.execute(
        "CREATE USER temporary_reader PASSWORD 'secret' READ ONLY; CREATE TEMP TABLE hidden AS SELECT 1");
    try (SqlClient reader =
        new SqlClient(
            DriverManager.getConnection(
                cluster.getJdbcUrl()
                    + "&password=secret&user=temporary_reader&currentSchema=two"))) {
      reader.execute(
          "CREATE TEMP TABLE mine AS TABLE t; CREATE TEMP VIEW total AS SELECT sum(id) FROM mine");
      reader.getCopyManager().copyIn("COPY mine FROM STDIN", new StringReader("5\n"));
      reader.execute("UPDATE mine SET id = id + 1; ALTER TABLE mine ADD note text");
      reader.assertRows("TABLE total", "9");
      for (String write :
          List.of(
              "INSERT INTO t VALUES (1)",
              "TRUNCATE mine, t",
              "DROP TABLE mine, t CASCADE",
              "CREATE TABLE mine (id int)",
              "CREATE TABLE public.mine AS SELECT 1",
              "TABLE " + getTemporarySchemaName(client) + ".hidden")) {
        reader.assertError(write, "42501");
      }
      for (String table : List.of("tables", "columns", "loads")) {
        reader.assertRows("SELECT 1 FROM system." + table + " WHERE table_name = 'hidden'");
      }
      client.assertError("TABLE " + getTemporarySchemaName(reader) + ".mine", "0A000");
      reader.execute("TRUNCATE mine; DROP TABLE mine CASCADE");
    }
    client.execute("DROP USER temporary_reader");
  }

  @Test
  void repeatedLabeledLoadMayStageItsRowsInATemporaryTable() throws SQLException {
    for (int attempt = 0; attempt < 2; attempt++) {
      client.execute(
          "BEGIN; SET LOCAL trivet.load_label = 'staged_in_temporary'; CREATE TEMP TABLE staged ON COMMIT DROP AS SELECT 5; INSERT INTO one.t TABLE staged; COMMIT");
    }
    client.assertRows("TABLE one.t ORDER BY id", "1", "5");
  }

  private static String getTemporarySchemaName(SqlClient session) {
    return session.selectRows("SELECT pg_my_temp_schema()::regnamespace").getFirst();
  }
}
