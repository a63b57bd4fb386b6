package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.Futures;
import dev.trivet.io.network.Transport;
import dev.trivet.knownbugs.ExpectedFailure;
import dev.trivet.node.NodeMessages.GetWorkerUsage;
import dev.trivet.node.QueryMessages.GetProgress;
import dev.trivet.node.QueryMessages.ReadBlock;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.Plans;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemoryPreemptionTest extends ClusterFixture {
  private static final String CREATE_TABLE =
      "CREATE TABLE texts AS SELECT id, repeat(md5(id::text), 8) AS body FROM generate_series(1, 240000) id";

  /** Builds a hash table of most of a worker's memory, and then probes it for hours. */
  private static final String ENDLESS_QUERY =
      "SELECT count(*) FROM texts a JOIN texts b ON a.id % 64 = b.id % 64, generate_series(1, 100000) n "
          + "WHERE strpos(b.body, a.body || n) > 0";

  private static final String FINITE_QUERY =
      """
                      SELECT count(*), sum(b.id), count(*) FILTER (WHERE b.body = repeat(md5((a.id + 1)::text), 8) AND a.body <> b.body)
                      FROM (TABLE texts UNION ALL TABLE texts UNION ALL TABLE texts) a JOIN texts b ON a.id + 1 = b.id
                      """;

  @Test
  void loadCompletesBesideAQueryThatFillsTheWorkers() throws Exception {
    InProcessOptions options = InProcessOptions.ofWorkers(2);
    cluster = InProcessCluster.start(directory, options);
    try (SqlClient client = new SqlClient(cluster.connect());
        Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      client.execute(CREATE_TABLE);
      CompletableFuture<Long> reducedGrantBytes = new CompletableFuture<>();
      List<RunFragment> attempts = new CopyOnWriteArrayList<>();
      CompletableFuture<Void> restoration = new CompletableFuture<>();
      cluster
          .getNode("worker-0")
          .getTransport()
          .setRequestInterceptor(
              request -> {
                if (request instanceof RunFragment run) {
                  attempts.add(run);
                  if (run.options().memoryBytes() > 0) {
                    reducedGrantBytes.complete(run.options().memoryBytes());
                  } else if (reducedGrantBytes.isDone()
                      && run.queryId() == attempts.getFirst().queryId()) {
                    restoration.complete(null);
                  }
                }
              });
      Future<?> query = startEndlessQuery(statement, options);

      client.execute("SET statement_timeout = '90s'");
      try {
        // A table that is still being built would spill for the load.
        InProcessCluster.waitUntil(
            "the query probes", () -> hasJoinedRows(attempts.getLast(), cluster.getWorkerIds()));
        // A load that happens to have spilled nearly all its staged rows fits beside the query.
        InProcessCluster.waitUntil(
            "the query runs again",
            () -> {
              copyTable(client);
              return reducedGrantBytes.isDone();
            });
        // Bug 1200.
        InProcessCluster.waitUntil("the query runs with its full grant", restoration::isDone);
      } finally {
        statement.cancel();
      }

      assertThat(reducedGrantBytes.get()).isLessThan(options.memoryBytes() / 2);
      query.get();
      client.assertRows("SELECT count(*) FROM copied", "240000");
    }
  }

  /** Bug 814. The statement timeout only ends a failing run. */
  @Test
  void shortJoinGetsTheMemoryOfAnEndlessQuery() throws Exception {
    InProcessOptions options = InProcessOptions.ofWorkers(2);
    cluster = InProcessCluster.start(directory, options);
    try (SqlClient client = new SqlClient(cluster.connect());
        Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      client.execute(CREATE_TABLE);
      Future<?> query = startEndlessQuery(statement, options);
      try {
        assertJoinDoesNotSpill(client, 160_000);
      } finally {
        statement.cancel();
      }
      query.get();
    }
  }

  /** Bug 812. The workers do not return the result's blocks until the joins have ended. */
  @Test
  void joinsDoNotSpillBesideAResultThatFillsTheWorkers() throws Exception {
    InProcessOptions options = InProcessOptions.ofWorkers(2);
    cluster = InProcessCluster.start(directory, options);
    try (SqlClient client = new SqlClient(cluster.connect());
        SqlClient reader = new SqlClient(cluster.connect())) {
      client.execute(CREATE_TABLE);
      CompletableFuture<Long> largeQueryId = new CompletableFuture<>();
      CompletableFuture<Void> joinsEnd = new CompletableFuture<>();
      for (String nodeId : List.of("worker-0", "worker-1")) {
        cluster
            .getNode(nodeId)
            .getTransport()
            .setRequestInterceptor(
                request -> {
                  if (request instanceof ReadBlock read) {
                    largeQueryId.complete(read.queryId());
                    if (largeQueryId.join() == read.queryId()) {
                      Futures.await(joinsEnd);
                    }
                  }
                });
      }
      // A join evicts only the outputs of a query that it outranks, so predict a long result query.
      reader.execute("SET trivet.link_rate_factor = 0.001");
      CompletableFuture<List<String>> rows =
          Futures.supplyAsync(() -> reader.selectRows("SELECT id, body, upper(body) FROM texts"));
      try {
        largeQueryId.get();
        assertThat(getReservedBytes("worker-0")).isGreaterThan(options.memoryBytes() * 3 / 4);
        assertJoinDoesNotSpill(client, 2_000);
        assertJoinDoesNotSpill(client, 160_000);
      } finally {
        joinsEnd.complete(null);
      }
      assertThat(rows.get()).hasSize(240_000);
      assertThat(
              Set.copyOf(rows.get())
                  .equals(Set.copyOf(reader.selectRows("SELECT id, body, upper(body) FROM texts"))))
          .as("the result equals that of a run alone")
          .isTrue();
    }
  }

  /** worker-1 does not begin the first attempt, so worker-0 holds its hash table for the probe. */
  @Test
  void preemptedQueryReturnsExactRows() throws Exception {
    InProcessOptions options = InProcessOptions.ofWorkers(2);
    cluster = InProcessCluster.start(directory, options);
    try (SqlClient loader = new SqlClient(cluster.connect());
        SqlClient reader = new SqlClient(cluster.connect())) {
      loader.execute(CREATE_TABLE);
      CompletableFuture<Void> restart = new CompletableFuture<>();
      CompletableFuture<RunFragment> firstAttempt = new CompletableFuture<>();
      cluster
          .getNode("worker-1")
          .getTransport()
          .setRequestInterceptor(
              request -> {
                if (request instanceof RunFragment run) {
                  firstAttempt.complete(run);
                  if (run.options().memoryBytes() > 0) {
                    restart.complete(null);
                  }
                  Futures.await(restart);
                }
              });
      reader.execute("SET trivet.node_shares = uniform; SET trivet.strategy = right_deep");
      CompletableFuture<List<String>> rows =
          Futures.supplyAsync(() -> reader.selectRows(FINITE_QUERY));
      InProcessCluster.waitUntil(
          "the query holds two thirds of memory_bytes",
          () -> rows.isDone() || getReservedBytes("worker-0") > options.memoryBytes() * 2 / 3);
      // A table that is still being built would spill for the load, which then preempts nothing.
      InProcessCluster.waitUntil(
          "worker-0 probes", () -> hasJoinedRows(firstAttempt.join(), List.of("worker-0")));

      while (!restart.isDone() && !rows.isDone()) {
        loader.execute("BEGIN; " + CREATE_TABLE.replace("texts", "copied") + "; ROLLBACK");
      }

      long idSum = 240_000L * 240_001 / 2 - 1;
      assertThat(rows.get()).containsExactly("719997|" + 3 * idSum + "|719997");
    }
  }

  /** Bug 1200. worker-1 begins no attempt of the long query until the short one has ended. */
  @Test
  void preemptedQueryGetsItsMemoryBack() throws Exception {
    InProcessOptions options = InProcessOptions.ofWorkers(2);
    cluster = InProcessCluster.start(directory, options);
    try (SqlClient client = new SqlClient(cluster.connect());
        SqlClient reader = new SqlClient(cluster.connect())) {
      client.execute(CREATE_TABLE);
      CompletableFuture<Long> longQueryId = new CompletableFuture<>();
      CompletableFuture<Void> shortQueryEnd = new CompletableFuture<>();
      List<Boolean> reductions = new CopyOnWriteArrayList<>();
      cluster
          .getNode("worker-1")
          .getTransport()
          .setRequestInterceptor(
              request -> {
                if (request instanceof RunFragment run) {
                  longQueryId.complete(run.queryId());
                  if (longQueryId.join() == run.queryId()) {
                    reductions.add(run.options().memoryBytes() > 0);
                    Futures.await(shortQueryEnd.copy());
                  }
                }
              });
      reader.execute("SET trivet.node_shares = uniform; SET trivet.strategy = right_deep");
      reader.execute("SET trivet.disk_rate_factor = 0.001; SET trivet.link_rate_factor = 0.001");
      CompletableFuture<List<String>> rows =
          Futures.supplyAsync(() -> reader.selectRows(FINITE_QUERY));
      try {
        InProcessCluster.waitUntil(
            "the query holds two thirds of memory_bytes",
            () -> getReservedBytes("worker-0") > options.memoryBytes() * 2 / 3);
        assertJoinDoesNotSpill(client, 160_000);
      } finally {
        shortQueryEnd.complete(null);
      }

      long idSum = 240_000L * 240_001 / 2 - 1;
      assertThat(rows.get()).containsExactly("719997|" + 3 * idSum + "|719997");
      assertThat(reductions).containsSubsequence(false, true, false);
    }
  }

  /**
   * worker-1 does not begin the underestimated query, so worker-0 holds its hash table for the
   * exchanged rows.
   */
  @Test
  void joinDoesNotSpillBesideAQueryThatExceedsItsPlannedMemory() throws Exception {
    InProcessOptions options = InProcessOptions.ofWorkers(2);
    cluster = InProcessCluster.start(directory, options);
    try (SqlClient client = new SqlClient(cluster.connect());
        SqlClient reader = new SqlClient(cluster.connect())) {
      client.execute(CREATE_TABLE);
      CompletableFuture<RunFragment> firstAttempt = new CompletableFuture<>();
      CompletableFuture<Void> joinEnd = new CompletableFuture<>();
      cluster
          .getNode("worker-1")
          .getTransport()
          .setRequestInterceptor(
              request -> {
                if (request instanceof RunFragment run) {
                  firstAttempt.complete(run);
                  if (firstAttempt.join().queryId() == run.queryId()) {
                    Futures.await(joinEnd.copy());
                  }
                }
              });
      reader.execute(
          """
          SET trivet.node_shares = uniform; SET trivet.strategy = right_deep;
          SET trivet.disabled_optimizations = 'replanning, replication';
          SET trivet.row_count_factors = 'texts = 0.01'
          """);
      // Otherwise the join preempts the first query once that is 10 s late.
      client.execute("SET trivet.scheduling = fair; SET trivet.node_shares = uniform");
      CompletableFuture<List<String>> rows =
          Futures.supplyAsync(() -> reader.selectRows(FINITE_QUERY));
      try {
        InProcessCluster.waitUntil(
            "the query holds two thirds of memory_bytes",
            () -> getReservedBytes("worker-0") > options.memoryBytes() * 2 / 3);
        InProcessCluster.waitUntil(
            "worker-0 probes", () -> hasJoinedRows(firstAttempt.join(), List.of("worker-0")));
        ExpectedFailure.assertBugShows(
            1284, "not to contain pattern", () -> assertJoinDoesNotSpill(client, 160_000));
      } finally {
        joinEnd.complete(null);
      }
      long idSum = 240_000L * 240_001 / 2 - 1;
      assertThat(rows.get()).containsExactly("719997|" + 3 * idSum + "|719997");
    }
  }

  /** Returns once the query has built its table. The future completes when it is canceled. */
  private Future<?> startEndlessQuery(Statement statement, InProcessOptions options) {
    Future<?> query =
        CompletableFuture.runAsync(
            () ->
                SqlClient.assertFailure(
                    () -> statement.execute(ENDLESS_QUERY), "57014", "user request"),
            Thread::startVirtualThread);
    InProcessCluster.waitUntil(
        "the query holds two thirds of memory_bytes",
        () ->
            getReservedBytes("worker-0") + getReservedBytes("worker-1")
                > options.memoryBytes() * 4 / 3);
    return query;
  }

  private static void copyTable(SqlClient client) {
    try {
      client.execute("DROP TABLE IF EXISTS copied");
      client.execute("CREATE TABLE copied AS SELECT * FROM texts");
    } catch (SQLException e) {
      throw new AssertionError("the load failed", e);
    }
  }

  /** Returns whether a join of {@code attempt} has emitted rows on each of {@code nodeIds}. */
  private boolean hasJoinedRows(RunFragment attempt, List<String> nodeIds) {
    List<PlanNode> nodes = Plans.findNodes(attempt.fragment().root(), PlanNode.class);
    Transport transport = cluster.getNode("coordinator-0").getTransport();
    GetProgress request = new GetProgress(attempt.queryId(), attempt.attemptId(), 0);
    return nodeIds.stream()
        .map(
            nodeId ->
                transport
                    .call(nodeId, request)
                    .thenApply(progress -> progress.counters().rowCounts())
                    .exceptionally(_ -> new long[nodes.size()]))
        .map(Futures::await)
        .allMatch(
            rowCounts ->
                IntStream.range(0, nodes.size())
                    .anyMatch(index -> nodes.get(index) instanceof Join && rowCounts[index] > 0));
  }

  private static void assertJoinDoesNotSpill(SqlClient client, int rowCount) throws Exception {
    String sql =
        "SELECT count(*) FROM texts a JOIN texts b ON a.id = b.id AND a.body <= b.body WHERE a.id <= "
            + rowCount;
    client.execute("SET statement_timeout = '90s'");
    assertThat(String.join("\n", client.selectRows("EXPLAIN (ANALYZE, FORMAT JSON) " + sql)))
        .contains("\"spilled_bytes\"")
        .doesNotContainPattern("\"spilled_bytes\" *: *[1-9]");
    client.assertRows(sql, String.valueOf(rowCount));
  }

  private long getReservedBytes(String nodeId) {
    return Futures.await(
            cluster.getNode("coordinator-0").getTransport().call(nodeId, new GetWorkerUsage()))
        .reservedBytes();
  }
}
