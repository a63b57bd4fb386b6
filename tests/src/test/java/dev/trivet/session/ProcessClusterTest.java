package dev.trivet.session;

import static dev.trivet.cluster.ProcessClusters.COORDINATOR_HEAP_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.cli.TrivetCommand;
import dev.trivet.cluster.ClusterNode;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.LocalCluster;
import dev.trivet.cluster.ProcessClusters;
import dev.trivet.loader.FileLoader;
import dev.trivet.loader.LoadRequest;
import dev.trivet.loader.SqlUrl;
import dev.trivet.pgwire.Programs;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.pgwire.SqlClientTestBase;
import java.io.OutputStream;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Promises that only real processes can show. */
@Tag("external")
class ProcessClusterTest {
  @TempDir Path directory;
  private final AtomicInteger tableCount = new AtomicInteger();
  private LocalCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = ProcessClusters.startCluster(directory.resolve("cluster"));
  }

  @AfterEach
  void stopCluster() {
    cluster.stop();
    cluster.close();
  }

  @Test
  void keepsExactlyTheAcknowledgedLoadsAfterKillOfEveryProcess() throws Exception {
    Path file = Files.writeString(directory.resolve("rows.csv"), "id\n" + "3\n".repeat(1000));
    try (SqlClient client = connectClient();
        SqlClient uncommitted = connectClient()) {
      client.execute("CREATE TABLE durable (id int) DISTRIBUTED RANDOMLY");
      uncommitted.execute("BEGIN; INSERT INTO durable VALUES (4)");
      client.execute("INSERT INTO durable SELECT 1 FROM generate_series(1, 1000)");
      client
          .getCopyManager()
          .copyIn("COPY durable FROM STDIN", new StringReader("2\n".repeat(1000)));
      FileLoader.load(LoadRequest.of(cluster.getUrl(), "durable", List.of(file)));
      cluster.getNodes().forEach(ClusterNode::kill);
      assertThat(cluster.getNodes()).allMatch(node -> node.awaitExit(Duration.ofMinutes(1)));
    }
    cluster.close();
    cluster = LocalCluster.start(directory.resolve("cluster"), null, null);
    try (SqlClient client = connectClient()) {
      client.assertRows(
          "SELECT id, count(*) FROM durable GROUP BY id ORDER BY id", "1|1000", "2|1000", "3|1000");
    }
  }

  @Test
  void restoresColdBackupAndCsvExport() throws Exception {
    Path live = directory.resolve("cluster");
    Path archive = directory.resolve("backup.tar");
    Path export = directory.resolve("backed_up.csv");
    try (SqlClient client = connectClient()) {
      client.execute("CREATE TABLE backed_up AS VALUES (1, ''), (2, NULL), (NULL, NULL)");
    }
    String copy = "\\copy backed_up to '" + export + "' csv header";
    Programs.runProgram(new ProcessBuilder("psql", "-X", "-c", copy, cluster.getUrl()));
    stopCluster();
    Programs.runProgram(
        new ProcessBuilder("tar", "-cf", archive.toString(), "-C", live.toString(), "."));
    Files.move(live, directory.resolve("lost"));
    Files.createDirectory(live);
    Programs.runProgram(
        new ProcessBuilder("tar", "-xf", archive.toString(), "-C", live.toString()));
    cluster = LocalCluster.start(live, null, null);
    assertThat(
            TrivetCommand.createCommandLine()
                .execute(
                    "load",
                    "--url",
                    cluster.getUrl(),
                    "--keep-blank-rows",
                    "backed_up",
                    export.toString()))
        .isZero();
    try (SqlClient client = connectClient()) {
      client.assertRows(
          "SELECT *, count(*) FROM backed_up GROUP BY 1, 2 ORDER BY 1",
          "1||2",
          "2|null|2",
          "null|null|2");
    }
  }

  @Test
  void streamsResultLargerThanCoordinatorHeapToPsql() throws Exception {
    try (SqlClient client = connectClient()) {
      client.execute("CREATE TABLE numbers AS SELECT i FROM generate_series(10000, 19999) i");
    }
    String query =
        "SELECT a.i, b.i, repeat(md5(a.i::text), 5) FROM numbers a, numbers b WHERE b.i < 11000";
    Process psql =
        new ProcessBuilder("psql", "-XAt", "-vFETCH_COUNT=100000", "-c", query, cluster.getUrl())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    long resultBytes = psql.getInputStream().transferTo(OutputStream.nullOutputStream());
    assertThat(psql.waitFor()).isZero();
    int lineBytes = "10000|10000|\n".length() + 5 * 32;
    assertThat(resultBytes)
        .isEqualTo(10_000_000L * lineBytes)
        .isGreaterThan(2 * COORDINATOR_HEAP_BYTES);
  }

  @Test
  void listsAndCancelsQueriesOfAnotherCoordinator() throws Exception {
    try (SqlClient runner = connectTo(cluster.getNode("coordinator-1"));
        SqlClient observer = connectTo(cluster.getNode("coordinator-2"))) {
      Future<?> canceled =
          CompletableFuture.runAsync(
              () -> runner.assertError(SqlClientTestBase.ENDLESS_QUERY, "57014"),
              Thread::startVirtualThread);
      String idQuery = "SELECT query_id FROM system.queries WHERE coordinator_id = 'coordinator-1'";
      InProcessCluster.waitUntil("the query runs", () -> !observer.selectRows(idQuery).isEmpty());
      observer.execute("CALL trivet.cancel_query(" + observer.selectRows(idQuery).getFirst() + ")");
      canceled.get();
      observer.assertRows(
          "SELECT state FROM system.queries WHERE query_id = (" + idQuery + ")", "canceled");
      observer.assertError("CALL trivet.cancel_query(-1)", "42704");
    }
  }

  @Test
  void finishesOpenTransactionAfterSigterm() throws Exception {
    ClusterNode coordinator = cluster.getNode("coordinator-0");
    try (SqlClient writer = connectTo(coordinator)) {
      writer.assertError("SELECT 1 /\n0", "22012");
      writer.execute("BEGIN; CREATE TABLE drained AS SELECT 1 AS id");
      coordinator.findProcess().orElseThrow().destroy();
      InProcessCluster.waitUntil("new sessions are refused", () -> refusesSessions(coordinator));
      writer.execute("INSERT INTO drained VALUES (2)");
      writer.execute("COMMIT");
      assertThat(coordinator.awaitExit(Duration.ofMinutes(1))).isTrue();
    }
    assertThat(coordinator.getLogFile())
        .content()
        .containsSubsequence(
            "SQL is on port " + coordinator.sqlPort(),
            "failed after",
            "(division by zero): SELECT 1 / 0",
            "shutting down",
            "stopped")
        .contains("3 of 3 workers");
    try (SqlClient reader = connectClient()) {
      reader.assertRows("SELECT sum(id) FROM drained", "3");
    }
  }

  @Test
  void failsNoStatementOnOtherCoordinatorsDuringRollingRestart() throws Exception {
    for (ClusterNode node : cluster.getNodes()) {
      Future<?> restart =
          CompletableFuture.runAsync(() -> restartNode(node), Thread::startVirtualThread);
      try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
        List<Callable<Integer>> workloads = new ArrayList<>();
        for (ClusterNode coordinator : cluster.getCoordinators()) {
          if (!coordinator.equals(node)) {
            workloads.add(() -> loadAndJoinUntil(restart, coordinator));
          }
        }
        for (Future<Integer> loadCount : clients.invokeAll(workloads)) {
          assertThat(loadCount.get()).isPositive();
        }
      } finally {
        restart.get();
      }
    }
  }

  private void restartNode(ClusterNode node) {
    node.findProcess().orElseThrow().destroy();
    assertThat(node.awaitExit(Duration.ofMinutes(1))).isTrue();
    cluster.startNode(node.getNodeId());
    cluster.awaitReady();
  }

  /** Returns the number of loads, each of which a join must see at once. */
  private int loadAndJoinUntil(Future<?> restart, ClusterNode coordinator) throws SQLException {
    String table = "rolling_" + tableCount.incrementAndGet();
    int loadCount = 0;
    try (SqlClient client = connectTo(coordinator)) {
      client.execute("CREATE TABLE " + table + " (id int) DISTRIBUTED RANDOMLY");
      do {
        client.execute(
            "INSERT INTO "
                + table
                + " SELECT i + "
                + 1000 * loadCount++
                + " FROM generate_series(1, 1000) i");
        client.assertRows(
            "SELECT count(*) FROM %s a JOIN %<s b USING (id)".formatted(table),
            Integer.toString(1000 * loadCount));
      } while (!restart.isDone());
    }
    return loadCount;
  }

  private boolean refusesSessions(ClusterNode coordinator) {
    try (SqlClient _ = connectTo(coordinator)) {
      return false;
    } catch (SQLException error) {
      return "57P03".equals(error.getSQLState());
    }
  }

  private SqlClient connectTo(ClusterNode coordinator) throws SQLException {
    String url = cluster.getUrl().replaceFirst("@.*/", "@127.0.0.1:" + coordinator.sqlPort() + "/");
    return new SqlClient(SqlUrl.parse(url).connect());
  }

  private SqlClient connectClient() throws SQLException {
    return new SqlClient(SqlUrl.parse(cluster.getUrl()).connect());
  }
}
