package dev.trivet.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.cluster.InProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** psql, and the Python clients of Debian and of the interpreter in TRIVET_TEST_PYTHON. */
@Tag("external")
class ExternalClientTest extends SqlClientTestBase {
  @Test
  void describesObjectsInPsql() throws Exception {
    client.execute("CREATE TABLE shelf (id int NOT NULL, price numeric(9,2))");
    client.execute("CREATE VIEW shelf_view AS SELECT id FROM shelf");
    assertThat(runPsql("\\l")).contains("trivet|trivet|UTF8|C|C");
    assertThat(runPsql("\\dt")).contains("public|shelf|table|trivet");
    assertThat(runPsql("\\dt+ shelf")).contains("0 bytes");
    assertThat(runPsql("\\d shelf")).contains("id|integer||not null|", "price|numeric(9,2)|||");
    assertThat(runPsql("\\d+ shelf_view")).contains("id|integer");
    client.execute("CREATE MATERIALIZED VIEW shelf_total AS SELECT sum(price) FROM shelf");
    assertThat(runPsql("\\dm+")).contains("public|shelf_total|materialized view|trivet");
    assertThat(runPsql("\\d+ shelf_total")).contains("sum|numeric");
    assertThat(runPsql("\\dconfig")).contains("application_name|psql").doesNotContain("jit");
    assertThat(runPsql("\\dconfig+ trivet.*")).contains("trivet.strategy|balanced");
    assertThat(runPsql("\\du")).contains("trivet|Superuser");
    assertThat(runPsql("\\dn+")).contains("public|pg_database_owner");
  }

  @Test
  void describesDefaultsAndKeysInPsql() throws Exception {
    client.execute(
        "CREATE TABLE aisle (id int PRIMARY KEY, code text DEFAULT 'a' UNIQUE); CREATE TABLE bay (aisle_id int REFERENCES aisle)");
    String foreignKey = "\"bay_aisle_id_fkey\" FOREIGN KEY (aisle_id) REFERENCES aisle(id)";

    assertThat(
            Programs.runProgram(
                new ProcessBuilder(
                    "psql",
                    "-X",
                    "-d",
                    cluster.getUrl(),
                    "-c",
                    "\\d+ aisle",
                    "-c",
                    "\\d bay",
                    "-c",
                    "\\di aisle*")))
        .contains(
            "'a'::text",
            "\"aisle_pkey\" PRIMARY KEY, btree (id)",
            "\"aisle_code_key\" UNIQUE CONSTRAINT, btree (code)",
            "TABLE \"bay\" CONSTRAINT " + foreignKey,
            "Foreign-key constraints:\n    " + foreignKey,
            "| aisle_pkey ")
        .doesNotContain("ERROR");
  }

  @Test
  void copiesBothWaysInPsql(@TempDir Path directory) throws Exception {
    Path input = Files.writeString(directory.resolve("in.csv"), "id,note\n1,\"a,b\"\n2,\n3,\"\"\n");
    Path output = directory.resolve("out.csv");
    client.execute("CREATE TABLE psql_copy (id int, note text)");
    assertThat(runPsql("\\copy psql_copy from '" + input + "' csv header")).contains("COPY 3");
    runPsql("\\copy (SELECT * FROM psql_copy ORDER BY id) to '" + output + "' csv header");
    assertThat(output).hasSameTextualContentAs(input);
  }

  @Test
  void cancelsOnInterruptInPsql() throws Exception {
    Process psql =
        createPsql(ENDLESS_QUERY + " AND 'psql' <> ''").redirectErrorStream(true).start();
    try {
      InProcessCluster.waitUntil(
          "the query runs",
          () ->
              !client
                  .selectRows("SELECT 1 FROM system.queries WHERE query LIKE '%''psql'' <> '''''")
                  .isEmpty());
      Programs.runProgram(new ProcessBuilder("sh", "-c", "kill -INT " + psql.pid()));
      assertThat(new String(psql.getInputStream().readAllBytes(), UTF_8))
          .contains("canceling statement due to user request");
    } finally {
      psql.destroyForcibly();
    }
  }

  static Stream<String> listInterpreters() {
    return Stream.concat(
        Stream.of("/usr/bin/python3"), Stream.ofNullable(System.getenv("TRIVET_TEST_PYTHON")));
  }

  @ParameterizedTest
  @MethodSource("listInterpreters")
  void servesPsycopgAndPandas(String interpreter) throws Exception {
    client.execute(
        "DROP TABLE IF EXISTS psycopg_rows, psycopg_copy, psycopg_binary, reflected, frame CASCADE");
    ProcessBuilder python = new ProcessBuilder(interpreter, "src/test/python/python_clients.py");
    python.environment().put("TRIVET_URL", cluster.getUrl());
    assertThat(Programs.runProgram(python)).contains("Ran 9 tests");
  }

  private String runPsql(String command) throws IOException, InterruptedException {
    return Programs.runProgram(createPsql(command));
  }

  private ProcessBuilder createPsql(String command) {
    return new ProcessBuilder("psql", "-XA", "-d", cluster.getUrl(), "-c", command);
  }
}
