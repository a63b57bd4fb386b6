package dev.trivet.session;

import dev.trivet.benchmark.differential.PostgresServer;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.pgwire.SqlClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the scripts of several users' sessions in {@code src/test/sessions}. */
class SessionScriptTest {
  private static final Pattern STEP = Pattern.compile("(([a-z]+)\\d*): (.*?)(?: => (.*))?");

  static Stream<Path> listScripts() throws IOException {
    try (Stream<Path> scripts = Files.list(Path.of("src/test/sessions"))) {
      return scripts.sorted().toList().stream();
    }
  }

  @ParameterizedTest
  @MethodSource("listScripts")
  void runsInTrivet(Path script, @TempDir Path directory) throws Exception {
    try (InProcessCluster cluster =
        InProcessCluster.start(directory, InProcessOptions.ofWorkers(2))) {
      runScript(script, cluster.getJdbcUrl());
    }
  }

  @Tag("external")
  @ParameterizedTest
  @MethodSource("listScripts")
  void runsInPostgres(Path script) throws Exception {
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

  private static void runScript(Path script, String administratorUrl) throws Exception {
    Map<String, SqlClient> sessions = new HashMap<>();
    SoftAssertions assertions = new SoftAssertions();
    try {
      for (String line : Files.readAllLines(script)) {
        Matcher step = STEP.matcher(line);
        if (!step.matches()) {
          assertions.assertThat(line).matches("(#.*)?");
          continue;
        }
        String url =
            administratorUrl
                + (step.group(2).equals("admin") ? "" : "&password=secret&user=" + step.group(2));
        Callable<SqlClient> connector =
            () -> {
              if (!sessions.containsKey(step.group(1))) {
                sessions.put(step.group(1), new SqlClient(DriverManager.getConnection(url)));
              }
              return sessions.get(step.group(1));
            };
        assertions
            .assertThat(runStep(connector, step.group(3), step.group(4) != null))
            .as("%s", line)
            .matches(Pattern.quote(Objects.requireNonNullElse(step.group(4), "")) + "(?s)(: .*)?");
      }
    } finally {
      for (SqlClient session : sessions.values()) {
        session.close();
      }
    }
    assertions.assertAll();
  }

  /** Returns the rows if {@code readsRows}, or the SQLSTATE and the message of an error. */
  private static String runStep(Callable<SqlClient> connector, String sql, boolean readsRows)
      throws Exception {
    try (Statement statement = connector.call().connection().createStatement()) {
      return statement.execute(sql) && readsRows
          ? String.join(";", SqlClient.readRows(statement.getResultSet()))
          : "";
    } catch (SQLException error) {
      return error.getSQLState() + ": " + error.getMessage();
    }
  }
}
