package dev.trivet.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.trivet.benchmark.differential.PostgresServer;
import dev.trivet.loader.FileLoader;
import dev.trivet.loader.LoadRequest;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.pgwire.SqlClientTestBase;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** The fields of constraint violations, and the paths that a session script cannot reach. */
class ConstraintErrorTest extends SqlClientTestBase {
  private static final String DEFINITION =
      """
      CREATE SCHEMA violated; SET search_path = violated;
      CREATE TABLE t (id int, "Name" text, day date, flag bool, CONSTRAINT pk PRIMARY KEY (id, "Name"), CHECK (id > 0));
      INSERT INTO t VALUES (1, 'a', '2024-01-02'), (2, 'a', '2024-01-02')""";

  private static final Map<String, String> ERRORS_BY_STATEMENT =
      Map.of(
          "INSERT INTO t VALUES (1, 'a')",
          "23505|duplicate key value violates unique constraint \"pk\"|Key (id, \"Name\")=(1, a) already exists.|violated|t|pk",
          "INSERT INTO t VALUES (0, repeat('é', 31) || 'xé', NULL, true)",
          "23514|new row for relation \"t\" violates check constraint \"t_id_check\"|Failing row contains (0, %sx..., null, t).|violated|t|t_id_check"
              .formatted("é".repeat(31)),
          "ALTER TABLE t ADD UNIQUE NULLS NOT DISTINCT (day, flag)",
          "23505|could not create unique index \"t_day_flag_key\"|Key (day, flag)=(2024-01-02, null) is duplicated.|violated|t|t_day_flag_key",
          "ALTER TABLE t ADD CHECK (id < 2)",
          "23514|check constraint \"t_id_check1\" of relation \"t\" is violated by some row|null|violated|t|t_id_check1");

  @Test
  void errorsHavePostgresFields() throws SQLException {
    assertErrorFields(client);
  }

  @Test
  @Tag("external")
  void postgresHasTheExpectedFields() throws Exception {
    try (PostgresServer server = PostgresServer.start();
        SqlClient postgres = new SqlClient(server.connect())) {
      assertErrorFields(postgres);
    }
  }

  @Test
  void errorOmitsValuesThatTheUserMayNotRead() throws SQLException {
    client.execute(
        """
        CREATE TABLE hidden_rows (id int PRIMARY KEY, pay int CHECK (pay > id));
        INSERT INTO hidden_rows VALUES (1, 777), (2, 888);
        CREATE USER blind_writer PASSWORD 'secret'; GRANT INSERT, UPDATE ON hidden_rows TO blind_writer""");
    try (SqlClient writer = connectWith("&user=blind_writer&password=secret")) {
      assertThat(describeError(writer, "INSERT INTO hidden_rows VALUES (1)"))
          .startsWith("23505")
          .endsWith("|null|public|hidden_rows|hidden_rows_pkey");
      assertThat(describeError(writer, "UPDATE hidden_rows SET id = 800"))
          .startsWith("23514")
          .endsWith("|null|public|hidden_rows|hidden_rows_check");
    }
    client.execute("DROP TABLE hidden_rows; DROP USER blind_writer");
  }

  @Test
  void copyAndFileLoadsAreValidated(@TempDir Path directory) throws SQLException, IOException {
    client.execute(
        "CREATE TABLE loaded_keys (v int CHECK (v > 0), id int PRIMARY KEY); INSERT INTO loaded_keys VALUES (1, 1)");
    Map<String, String> messagesByRows =
        Map.of(
            "1,2\n2,2\n",
            "Key (id)=(2)",
            "1,3\n1,1\n",
            "Key (id)=(1)",
            "1,4\n0,5\n",
            "contains (0, 5)");
    for (Map.Entry<String, String> rows : messagesByRows.entrySet()) {
      Path file = Files.writeString(directory.resolve("rows.csv"), "v,id\n" + rows.getKey());
      assertThatThrownBy(
              () ->
                  client
                      .getCopyManager()
                      .copyIn("COPY loaded_keys FROM STDIN CSV", new StringReader(rows.getKey())))
          .hasMessageContaining(rows.getValue());
      assertThatThrownBy(
              () -> FileLoader.load(LoadRequest.of(cluster.getUrl(), "loaded_keys", List.of(file))))
          .hasMessageContaining(rows.getValue());
    }
    client.assertRows("TABLE loaded_keys", "1|1");
    client.execute("DROP TABLE loaded_keys");
  }

  @Test
  void manyOneRowInsertsShareALoadAndFailTheCommit() throws SQLException {
    client.execute("CREATE TABLE batched_keys (id int PRIMARY KEY)");
    client.execute("BEGIN");
    for (int id = 0; id < 100; id++) {
      client.execute("INSERT INTO batched_keys VALUES (%d)".formatted(id));
    }
    client.execute("INSERT INTO batched_keys VALUES (3)");
    client.assertError("COMMIT", "23505", "(id)=(3)");
    client.assertRows("SELECT count(*) FROM system.loads WHERE table_name = 'batched_keys'", "17");
    client.assertRows("TABLE batched_keys");
    client.execute("DROP TABLE batched_keys");
  }

  @Test
  void unenforcedConstraintAcceptsAnyRowUntilItIsValidated() throws SQLException {
    String stateQuery =
        "SELECT conenforced, convalidated, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'opted_out'::regclass ORDER BY conname";
    client.execute(
        """
        CREATE TABLE opted_out (v int CHECK (v > 0) NOT ENFORCED, id int PRIMARY KEY NOT ENFORCED);
        INSERT INTO opted_out VALUES (0, 1), (1, 1)""");
    client.assertRows(
        stateQuery, "f|f|PRIMARY KEY (id) NOT ENFORCED", "f|f|CHECK (v > 0) NOT ENFORCED");
    client.assertError(
        "ALTER TABLE opted_out VALIDATE CONSTRAINT opted_out_pkey",
        "23505",
        "(id)=(1) is duplicated");
    client.assertError(
        "ALTER TABLE opted_out ALTER CONSTRAINT opted_out_v_check ENFORCED", "23514");
    client.execute(
        """
        DELETE FROM opted_out WHERE v = 0;
        ALTER TABLE opted_out VALIDATE CONSTRAINT opted_out_pkey, ALTER CONSTRAINT opted_out_v_check ENFORCED""");
    client.assertRows(stateQuery, "t|t|PRIMARY KEY (id)", "t|t|CHECK (v > 0)");
    client.assertError("INSERT INTO opted_out VALUES (2, 1)", "23505");
    client.assertError("SELECT v FROM opted_out FOR SYSTEM_TIME AS OF now() GROUP BY id", "42803");
    client.assertError(
        """
        CREATE MATERIALIZED VIEW opted_groups AS SELECT v FROM opted_out GROUP BY id;
        ALTER TABLE opted_out ALTER CONSTRAINT opted_out_pkey NOT ENFORCED""",
        "2BP01",
        "opted_groups");
    client.assertError(
        """
        ALTER TABLE opted_out ALTER CONSTRAINT opted_out_pkey NOT ENFORCED; INSERT INTO opted_out VALUES (2, 1);
        ALTER TABLE opted_out VALIDATE CONSTRAINT opted_out_pkey""",
        "23505",
        "is duplicated");
    client.execute("DROP TABLE opted_out");
  }

  @Test
  void upsertTakesParametersAndCountsItsRows() throws SQLException {
    client.execute("CREATE TEMP TABLE counters (id bigint PRIMARY KEY, total numeric(9, 2))");
    try (PreparedStatement upsert =
        client
            .connection()
            .prepareStatement(
                "INSERT INTO counters AS c VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET total = c.total + excluded.total WHERE c.total < ?")) {
      for (int id : new int[] {1, 2, 1, 1}) {
        upsert.setLong(1, id);
        upsert.setInt(2, 5);
        upsert.setInt(3, 10);
        upsert.addBatch();
      }
      assertThat(upsert.executeBatch()).containsExactly(1, 1, 1, 0);
    }
    client.assertRows("SELECT * FROM counters ORDER BY id", "1|10.00", "2|5.00");
  }

  @Test
  void conflictClauseRefusesWhatItCannotResolve() throws SQLException {
    client.execute("CREATE TABLE chained (a int PRIMARY KEY, b int UNIQUE)");
    client.assertError(
        "INSERT INTO chained VALUES (1, 1), (2, 1), (2, 2) ON CONFLICT DO NOTHING",
        "0A000",
        "chain");
    client.assertError(
        "SET trivet.load_label = 'chained'; INSERT INTO chained VALUES (1) ON CONFLICT DO NOTHING",
        "0A000",
        "load_label");
    client.execute("ALTER TABLE chained ALTER CONSTRAINT chained_b_key NOT ENFORCED");
    client.assertError(
        "INSERT INTO chained VALUES (1) ON CONFLICT DO NOTHING", "42P10", "chained_b_key");
    client.execute("DROP TABLE chained");
  }

  @Test
  void droppedTableKeepsNoRowsThatViolateADeferredKey() throws SQLException {
    client.execute("CREATE TABLE deferred_keys (id int UNIQUE INITIALLY DEFERRED)");
    client.assertError(
        "BEGIN; INSERT INTO deferred_keys VALUES (1), (1); DROP TABLE deferred_keys; COMMIT",
        "23505");
    client.execute("DROP TABLE deferred_keys");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      (a int, b int PRIMARY KEY) | b
      (a int, b int, c text, PRIMARY KEY (c, b)) SORTED BY (a) | c, b
      (a int, b int PRIMARY KEY) DISTRIBUTED BY (a) | a
      (a int, b int UNIQUE) | a
      """)
  void primaryKeyIsTheDefaultDistributionKey(String definition, String expectedKey)
      throws SQLException {
    client.execute("BEGIN; CREATE TABLE placed " + definition);
    client.assertRows(
        "SELECT distribution_key FROM system.tables WHERE table_name = 'placed'", expectedKey);
  }

  private static void assertErrorFields(SqlClient session) throws SQLException {
    session.execute(DEFINITION);
    ERRORS_BY_STATEMENT.forEach(
        (sql, expected) -> assertThat(describeError(session, sql)).isEqualTo(expected));
    session.execute("DROP SCHEMA violated CASCADE");
  }

  private static String describeError(SqlClient session, String sql) {
    ServerErrorMessage error =
        Objects.requireNonNull(
            catchThrowableOfType(PSQLException.class, () -> session.execute(sql))
                .getServerErrorMessage());
    return String.join(
        "|",
        error.getSQLState(),
        error.getMessage(),
        error.getDetail(),
        error.getSchema(),
        error.getTable(),
        error.getConstraint());
  }
}
