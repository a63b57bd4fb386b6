package dev.trivet.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.testcluster.InProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** psql and the Python clients: Debian's, and those of the environment of TRIVET_TEST_PYTHON. */
@Tag("external")
class ExternalClientTest extends SqlClientTestBase {
  private static final String PYTHON_VARIABLE = "TRIVET_TEST_PYTHON";

  private String psqlProgram = "psql";

  static Stream<String> listPsqlPrograms() {
    return Stream.concat(Stream.of("psql"), findCondaProgram("psql").stream());
  }

  @ParameterizedTest
  @MethodSource("listPsqlPrograms")
  void describesObjectsInPsql(String program) throws Exception {
    psqlProgram = program;
    client.execute("DROP TABLE IF EXISTS shelf CASCADE");
    client.execute("CREATE TABLE shelf (id int NOT NULL, price numeric(9,2))");
    client.execute("CREATE VIEW shelf_view AS SELECT id FROM shelf");
    assertThat(runPsql("\\l"))
        .containsAnyOf("trivet|trivet|UTF8|C|C", "trivet|trivet|UTF8|libc|C|C");
    assertThat(runPsql("\\dt")).contains("public|shelf|table|trivet");
    assertThat(runPsql("\\dt+ shelf")).contains("0 bytes");
    assertThat(runPsql("\\d shelf")).contains("id|integer||not null|", "price|numeric(9,2)|||");
    assertThat(runPsql("\\d+ shelf_view")).contains("id|integer", "SELECT id FROM shelf");
    assertThat(runPsql("\\dconfig")).contains("application_name|psql").doesNotContain("jit");
    assertThat(runPsql("\\dconfig+ trivet.*")).contains("trivet.strategy|balanced");
    assertThat(runPsql("\\du")).contains("trivet|Superuser");
    assertThat(runPsql("\\dn+")).contains("public|pg_public_owner|=UC/pg_public_owner");
    client.execute("GRANT SELECT ON shelf TO PUBLIC");
    assertThat(runPsql("\\dp shelf")).contains("public|shelf|table|=r/trivet");
    assertThat(runPsql("\\d+ public.shelf")).contains("id|integer||not null||plain");
    assertThat(runPsql("\\d+"))
        .contains("public|shelf|table|trivet|permanent", "public|shelf_view|view");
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
        Stream.of("/usr/bin/python3"), Stream.ofNullable(System.getenv(PYTHON_VARIABLE)));
  }

  @ParameterizedTest
  @MethodSource("listInterpreters")
  void servesPsycopgAndPandas(String interpreter) throws Exception {
    client.execute(
        "DROP TABLE IF EXISTS psycopg_rows, psycopg_copy, psycopg_binary, reflected, frame CASCADE");
    assertThat(runPython(interpreter, "python_clients.py")).contains("Ran 7 tests");
  }

  @Test
  @EnabledIfEnvironmentVariable(named = PYTHON_VARIABLE, matches = ".+")
  void servesIbis() throws Exception {
    assertThat(
            runPython(findCondaProgram("../envs/ibis/bin/python").orElseThrow(), "ibis_client.py"))
        .contains("Ran 3 tests");
  }

  private static Optional<String> findCondaProgram(String relativePath) {
    return Optional.ofNullable(System.getenv(PYTHON_VARIABLE))
        .map(python -> Path.of(python).resolveSibling(relativePath).normalize().toString());
  }

  private String runPython(String interpreter, String script)
      throws IOException, InterruptedException {
    ProcessBuilder python = new ProcessBuilder(interpreter, "src/test/python/" + script);
    python.environment().put("TRIVET_URL", cluster.getUrl());
    return Programs.runProgram(python);
  }

  private String runPsql(String command) throws IOException, InterruptedException {
    return Programs.runProgram(createPsql(command));
  }

  private ProcessBuilder createPsql(String command) {
    return new ProcessBuilder(psqlProgram, "-XA", "-d", cluster.getUrl(), "-c", command);
  }
}
