package dev.trivet.session;

import dev.trivet.benchmark.differential.PostgresServer;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.pgwire.SqlClientTestBase;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the scripts of several users' sessions in {@code src/test/sessions}. */
class SessionScriptTest extends SqlClientTestBase {
  private static final Pattern STEP = Pattern.compile("(([a-z]+)\\d*): (.*?)(?: => (.*))?");

  static Stream<Path> listScripts() throws IOException {
    try (Stream<Path> scripts = Files.list(Path.of("src/test/sessions"))) {
      return scripts.sorted().toList().stream();
    }
  }

  @ParameterizedTest
  @MethodSource("listScripts")
  void runsInTrivet(Path script) throws IOException, SQLException {
    runScript(script, cluster.getJdbcUrl());
  }

  @Tag("external")
  @ParameterizedTest
  @MethodSource("listScripts")
  void runsInPostgres(Path script) throws IOException, SQLException {
    try (PostgresServer server = PostgresServer.start();
        SqlClient administrator = new SqlClient(server.connect())) {
      administrator.execute("CREATE DATABASE trivet");
      administrator.execute("ALTER DATABASE trivet SET lock_timeout = '10s'");
      URI uri = URI.create(server.getUrl());
      runScript(
          script,
          "jdbc:postgresql://%s:%d/trivet?user=%s"
              .formatted(
                  uri.getHost(), uri.getPort(), uri.getUserInfo().replace(":", "&password=")));
    }
  }

  private static void runScript(Path script, String administratorUrl)
      throws IOException, SQLException {
    Map<String, SqlClient> sessions = new HashMap<>();
    SoftAssertions assertions = new SoftAssertions();
    try {
      for (String line : Files.readAllLines(script)) {
        Matcher step = STEP.matcher(line);
        if (!step.matches()) {
          assertions.assertThat(line).matches("(#.*)?");
          continue;
        }
        if (!sessions.containsKey(step.group(1))) {
          String login =
              step.group(2).equals("admin") ? "" : "&password=secret&user=" + step.group(2);
          sessions.put(
              step.group(1), new SqlClient(DriverManager.getConnection(administratorUrl + login)));
        }
        assertions
            .assertThatCode(
                () -> runStep(sessions.get(step.group(1)), step.group(3), step.group(4)))
            .as("%s", line)
            .doesNotThrowAnyException();
      }
    } finally {
      for (SqlClient session : sessions.values()) {
        session.close();
      }
    }
    assertions.assertAll();
  }

  private static void runStep(SqlClient session, String sql, String expected) throws SQLException {
    if (expected == null) {
      session.execute(sql);
    } else if (expected.matches("\\d[0-9A-Z]{4}")) {
      session.assertError(sql, expected);
    } else {
      session.assertRows(sql, expected.split(";", -1));
    }
  }
}
