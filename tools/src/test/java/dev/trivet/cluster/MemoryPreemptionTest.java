package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.Futures;
import dev.trivet.node.NodeMessages.GetWorkerUsage;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.pgwire.SqlClient;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class MemoryPreemptionTest extends ClusterFixture {
  private static final String CREATE_TABLE =
      "CREATE TABLE texts AS SELECT id, repeat(md5(id::text), 8) AS body FROM generate_series(1, 240000) id";

  /** Builds a hash table of most of a worker's memory, and then probes it for hours. */
  private static final String ENDLESS_QUERY =
      "SELECT count(*) FROM texts a JOIN texts b ON a.id % 64 = b.id % 64, generate_series(1, 100000) n "
          + "WHERE a.body || n < b.body";

  @Test
  void loadCompletesBesideAQueryThatFillsTheWorkers() throws Exception {
    InProcessOptions options = InProcessOptions.ofWorkers(2);
    cluster = InProcessCluster.start(directory, options);
    try (SqlClient client = new SqlClient(cluster.connect());
        Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      client.execute(CREATE_TABLE);
      CompletableFuture<Long> reducedGrantBytes = new CompletableFuture<>();
      cluster
          .getNode("worker-0")
          .getTransport()
          .setRequestInterceptor(
              request -> {
                if (request instanceof RunFragment run && run.options().memoryBytes() > 0) {
                  reducedGrantBytes.complete(run.options().memoryBytes());
                }
              });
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

      client.execute("SET statement_timeout = '90s'");
      try {
        client.execute("CREATE TABLE copied AS SELECT * FROM texts");
        InProcessCluster.waitUntil("the query runs again", reducedGrantBytes::isDone);
      } finally {
        statement.cancel();
      }

      assertThat(reducedGrantBytes.get()).isLessThan(options.memoryBytes() / 2);
      query.get();
      client.assertRows("SELECT count(*) FROM copied", "240000");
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
      cluster
          .getNode("worker-1")
          .getTransport()
          .setRequestInterceptor(
              request -> {
                if (request instanceof RunFragment run) {
                  if (run.options().memoryBytes() > 0) {
                    restart.complete(null);
                  }
                  Futures.await(restart);
                }
              });
      reader.execute("SET trivet.node_shares = uniform; SET trivet.strategy = right_deep");
      CompletableFuture<List<String>> rows =
          Futures.supplyAsync(
              () ->
                  reader.selectRows(
                      """
                      SELECT count(*), sum(b.id), count(*) FILTER (WHERE b.body = repeat(md5((a.id + 1)::text), 8) AND a.body <> b.body)
                      FROM (TABLE texts UNION ALL TABLE texts UNION ALL TABLE texts) a JOIN texts b ON a.id + 1 = b.id
                      """));
      InProcessCluster.waitUntil(
          "the query holds two thirds of memory_bytes",
          () -> rows.isDone() || getReservedBytes("worker-0") > options.memoryBytes() * 2 / 3);

      while (!restart.isDone() && !rows.isDone()) {
        loader.execute("BEGIN; " + CREATE_TABLE.replace("texts", "copied") + "; ROLLBACK");
      }

      long idSum = 240_000L * 240_001 / 2 - 1;
      assertThat(rows.get()).containsExactly("719997|" + 3 * idSum + "|719997");
    }
  }

  private long getReservedBytes(String nodeId) {
    return Futures.await(
            cluster.getNode("coordinator-0").getTransport().call(nodeId, new GetWorkerUsage()))
        .reservedBytes();
  }
}
