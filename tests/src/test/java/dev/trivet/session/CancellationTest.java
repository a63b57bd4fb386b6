package dev.trivet.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.coordinator.admission.AdmissionService;
import dev.trivet.coordinator.admission.Demand;
import dev.trivet.optimizer.cost.Work;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.session.result.Client;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** All nodes share two carrier threads here, so that two computations can occupy every one. */
@Isolated
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CancellationTest {
  private static final int CARRIER_COUNT = 2;
  private static final Duration MAX_REPLY_DELAY = Duration.ofSeconds(2);
  private static final String SERIES_QUERY =
      "SELECT count(*) FROM notes WHERE id > (SELECT sum(i % 7) FROM generate_series(1, 1000000000000) g(i))";
  private static final String REGEX_QUERY =
      "SELECT count(*) FROM notes WHERE repeat(note, 40000) ~ '([a-f0-9]?){500}z'";
  private static final String SMALL_JOIN = "SELECT count(*) FROM notes a JOIN notes b USING (note)";
  private static final VirtualThreadSchedulerMXBean SCHEDULER =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
  private static final int DEFAULT_CARRIER_COUNT = SCHEDULER.getParallelism();

  private static InProcessCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws SQLException {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(2));
    try (SqlClient client = connectClient()) {
      client.execute(
          "CREATE TABLE notes AS SELECT i AS id, md5(i::text) AS note FROM generate_series(1, 1000) i");
    }
    SCHEDULER.setParallelism(CARRIER_COUNT);
  }

  @AfterAll
  static void stopCluster() {
    SCHEDULER.setParallelism(DEFAULT_CARRIER_COUNT);
    cluster.close();
  }

  static Stream<String> listLongStatements() {
    String text = "repeat('a', 3000000 + id)";
    String needle = "repeat('a', 700000) || 'b' || repeat('a', 700000)";
    String characters = "repeat('b', 3000000) || 'a'";
    Stream<String> calls =
        Stream.of(
                "strpos(%s, %s)".formatted(text, needle),
                "replace(%s, %s, '')".formatted(text, needle),
                "split_part(%s, %s, 1)".formatted(text, needle),
                "%s LIKE '%%' || %s || '%%'".formatted(text, needle),
                "%s ILIKE '%%' || %s || '%%'".formatted(text, needle),
                "%s ~ '(a?){900}z'".formatted(text),
                "btrim(%s, %s)".formatted(text, characters),
                "translate(%s, %s, '')".formatted(text, characters))
            .flatMap(
                call ->
                    Stream.of(
                        "SELECT " + call.replace("+ id", ""),
                        "SELECT " + call + " FROM notes WHERE id BETWEEN 1 AND 2"));
    Stream<String> others =
        Stream.of(
            SERIES_QUERY,
            REGEX_QUERY,
            "SELECT sum(i) FROM generate_series(1, 1000000000000) i",
            "SELECT regexp_replace(repeat('a', 1000000), '(b?)', repeat('\\1', 1000000), 'g')",
            "SELECT max(to_char(a.id + b.id, 'FM' || repeat('9', 300000))) FROM notes a, notes b",
            IntStream.range(0, 1000)
                .mapToObj(index -> "count(DISTINCT a.id + b.id * " + index + ")")
                .collect(Collectors.joining(", ", "SELECT ", " FROM notes a, notes b")),
            "SELECT count(*) FROM notes a, notes b, notes c, notes d WHERE a.id + b.id < c.id * d.id",
            "SELECT count(*) FROM notes GROUP BY repeat(note, 40000) ~ '([a-f0-9]?){500}z'",
            "SELECT sum(length(left(repeat('\u20ac', 4000000), a.id % 2 + b.id % 2))) FROM notes a, notes b");
    return Stream.concat(others, calls);
  }

  @ParameterizedTest
  @MethodSource("listLongStatements")
  void timeoutEndsTheWorkOnEveryNode(String sql) throws SQLException {
    Duration timeout = Duration.ofMillis(300);
    try (SqlClient client = connectClient()) {
      client.execute("SET statement_timeout = " + timeout.toMillis());
      long startNanos = System.nanoTime();

      client.assertError(sql, "57014", "statement timeout");

      waitUntilWorkersAreIdle();
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isLessThan(timeout.plus(MAX_REPLY_DELAY));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {SERIES_QUERY, REGEX_QUERY})
  void smallJoinAndCancelRequestsPassLongComputations(String sql) throws Exception {
    List<Statement> statements = new ArrayList<>();
    List<Future<?>> results = new ArrayList<>();
    for (int index = 0; index <= CARRIER_COUNT; index++) {
      statements.add(cluster.connect().createStatement());
      results.add(startFailingStatement(statements.getLast(), sql, "57014"));
    }
    try (SqlClient client = connectClient()) {
      String countQuery =
          "SELECT count(*) FROM system.queries WHERE state IN ('planning', 'running')";
      InProcessCluster.waitUntil(
          "the statements have started",
          () -> Integer.parseInt(client.selectRows(countQuery).getFirst()) > statements.size());

      client.assertRows(SMALL_JOIN, "1000");
    }
    for (int index = 0; index < statements.size(); index++) {
      statements.get(index).cancel();
      results.get(index).get();
      statements.get(index).getConnection().close();
    }
    waitUntilWorkersAreIdle();
  }

  @Test
  void smallJoinRunsBesideAQueryThatReservesAllMemory() throws Exception {
    String sql =
        """
        SELECT count(*) FROM (SELECT a.note || b.note || c.id AS text FROM notes a, notes b, notes c) x
        JOIN (SELECT a.id || b.note || c.note AS text FROM notes a, notes b, notes c) y USING (text)
        """;
    AdmissionService admission = cluster.getCoordinator("coordinator-0").getAdmission();
    try (SqlClient large = connectClient();
        SqlClient small = connectClient();
        Statement statement = large.connection().createStatement()) {
      Future<?> result = startFailingStatement(statement, sql, "57014");
      InProcessCluster.waitUntil(
          "the large query spills",
          () -> cluster.getWorker("worker-0").getFragments().getTemporaryBytes() > 0);
      // How much a spilling plan reserves is the planner's choice, so the test reserves the rest.
      Demand remainder =
          new Demand(admission.getLoad().freeMemoryFraction(), 1000, Work.NONE, false);
      try (AdmissionService.Ticket ticket = admission.enqueueQuery(1, remainder, _ -> {})) {
        ticket.awaitAdmission();
        small.assertRows(SMALL_JOIN, "1000");
      }

      statement.cancel();
      result.get();
    }
    waitUntilWorkersAreIdle();
  }

  @Test
  void cancelRequestBetweenParseAndExecuteEndsTheStatement() {
    SessionManager sessions = cluster.getCoordinator("coordinator-0").getSessions();
    Client silentClient =
        (Client)
            Proxy.newProxyInstance(
                Client.class.getClassLoader(), new Class<?>[] {Client.class}, (_, _, _) -> null);
    try (Session session =
        sessions.openSession(
            sessions.findUser(InProcessCluster.USER).orElseThrow(),
            "trivet",
            Map.of(),
            silentClient)) {
      session.prepare("", SMALL_JOIN, List.of());
      sessions.cancelStatement(session.getProcessId(), session.getSecretKey());
      session.bindPortal("", session.getPreparedStatement(""), List.of(), boolean[]::new);

      assertThatThrownBy(() -> session.executePortal("", Long.MAX_VALUE))
          .hasMessage("canceling statement due to user request");
    }
  }

  @Test
  void cancelRequestForAnIdleSessionHasNoEffect() throws SQLException {
    try (SqlClient client = connectClient()) {
      client.connection().unwrap(PGConnection.class).cancelQuery();
      client.assertRows(SMALL_JOIN, "1000");
    }
  }

  /** The driver sends a Terminate message before it closes the socket. */
  @Test
  void closingTheConnectionEndsItsStatement() throws Exception {
    Future<?> result;
    try (SqlClient client = connectClient()) {
      result = startFailingStatement(client.connection().createStatement(), SERIES_QUERY, "08006");
      InProcessCluster.waitUntil("the query runs", () -> countWorkerQueries() > 0);
    }
    result.get();
    waitUntilWorkersAreIdle();
  }

  private static Future<?> startFailingStatement(Statement statement, String sql, String sqlState) {
    return CompletableFuture.runAsync(
        () -> SqlClient.assertFailure(() -> statement.execute(sql), sqlState),
        Thread.ofPlatform().daemon()::start);
  }

  private static void waitUntilWorkersAreIdle() {
    InProcessCluster.waitUntil("no worker runs a query", () -> countWorkerQueries() == 0);
  }

  private static int countWorkerQueries() {
    return cluster.getWorkerIds().stream()
        .mapToInt(id -> cluster.getWorker(id).getFragments().getQueryCount())
        .sum();
  }

  private static SqlClient connectClient() throws SQLException {
    return new SqlClient(cluster.connect());
  }
}
