package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.execution.TemporarySpace;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFault;
import dev.trivet.io.disk.DiskRates;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.pgwire.SqlClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries whose temporary files are on slow or full disks. */
class TemporaryDiskTest extends ClusterFixture {
  private static final int RESIDENT_SPOOL_BYTES = 4 << 20;
  private static final String SPILLING_QUERY =
      "SELECT count(*) FROM (SELECT DISTINCT md5(id::text) FROM numbers) hashes";

  /** A write that is still queued could fail after the client has received rows. */
  @ParameterizedTest
  @ValueSource(strings = {"generate_series(1, 200000)", "numbers"})
  void resultSpoolIsWrittenBeforeTheFirstRowIsSent(String source) throws SQLException, IOException {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(1));
    // Slow seeks make the write-behind buffer larger than the result.
    cluster.getNode("coordinator-0").getDisks().getFirst().setRates(new DiskRates(1e8, 0.01));
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE numbers AS SELECT i FROM generate_series(1, 200000) i");
      connection.setAutoCommit(false);
      statement.setFetchSize(1000);
      ResultSet rows = statement.executeQuery("SELECT md5(i::text) FROM " + source + " i");
      assertThat(rows.next()).isTrue();
      Path spool = listFiles("coordinator-0", ".*/temporary/1").getFirst();
      assertThat(Files.size(spool)).isGreaterThan(200_000L * 32 - RESIDENT_SPOOL_BYTES);
    }
  }

  @Test
  void queryAvoidsOneFullWorkerAndRunsOnlyTwiceOnEachSetOfFullWorkers() throws SQLException {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(2));
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute("CREATE TABLE numbers AS SELECT id FROM generate_series(1, 100000) id");
      client.execute("SET trivet.query_memory_bytes = 100000");
      fillDisks("worker-0");
      client.assertRows(SPILLING_QUERY, "100000");
      fillDisks("worker-1");
      Set<Long> attemptIds = ConcurrentHashMap.newKeySet();
      for (String nodeId : cluster.getWorkerIds()) {
        cluster
            .getNode(nodeId)
            .getTransport()
            .setRequestInterceptor(
                request -> {
                  if (request instanceof RunFragment run) {
                    attemptIds.add(run.attemptId());
                  }
                });
      }
      client.execute("SET trivet.disabled_optimizations = replanning");
      client.assertError(SPILLING_QUERY, "53100", "No space left on device");
      // There are three sets of workers, and every second run is on both workers.
      assertThat(attemptIds).hasSize(4);
    }
  }

  /** Bug 3460. Like a system call on a stalled disk, the root check ignores interrupts. */
  @ParameterizedTest
  @ValueSource(strings = {"generate_series(1, 200000)", "numbers"})
  void queryIsCanceledWhileTheCreationOfItsSpoolStalls(String source) throws Exception {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(1));
    CompletableFuture<Void> stallEnd = new CompletableFuture<>();
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE numbers AS SELECT i FROM generate_series(1, 200000) i");
      CompletableFuture<Void> stallStart = stallTemporaryFiles("createFile", stallEnd);
      FutureTask<Boolean> query =
          new FutureTask<>(() -> statement.execute("SELECT md5(i::text) FROM " + source + " i"));
      Thread.startVirtualThread(query);
      try {
        stallStart.get(1, TimeUnit.MINUTES);
        statement.cancel();
        assertThatThrownBy(() -> query.get(30, TimeUnit.SECONDS))
            .hasMessageContaining("canceling statement due to user request");
        CompletableFuture<Void> deletionStart = stallTemporaryFiles("discardFile", stallEnd);
        stallEnd.complete(null);
        deletionStart.get(1, TimeUnit.MINUTES);
      } finally {
        stallEnd.complete(null);
      }
    }
    waitUntilSpoolIsDeleted();
  }

  /** Bug 3460. */
  @Test
  void queryEndsWhileTheDeletionOfItsSpoolStalls() throws SQLException {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(1));
    CompletableFuture<Void> stallEnd = new CompletableFuture<>();
    var _ = stallTemporaryFiles("discardFile", stallEnd);
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.connection().setNetworkTimeout(Runnable::run, 60_000);
      client.execute("SELECT md5(i::text) FROM generate_series(1, 200000) i");
    } finally {
      stallEnd.complete(null);
    }
    waitUntilSpoolIsDeleted();
  }

  /** Blocks the coordinator's calls of that method of {@link Disk}; the result marks the first. */
  private CompletableFuture<Void> stallTemporaryFiles(
      String methodName, CompletableFuture<Void> stallEnd) {
    CompletableFuture<Void> stallStart = new CompletableFuture<>();
    getCoordinatorDisk()
        .addRootCheck(
            () -> {
              List<StackTraceElement> frames = List.of(Thread.currentThread().getStackTrace());
              if (frames.stream()
                      .anyMatch(
                          frame -> frame.getClassName().equals(TemporarySpace.class.getName()))
                  && frames.stream().anyMatch(frame -> frame.getMethodName().equals(methodName))) {
                stallStart.complete(null);
                stallEnd.join();
              }
            });
    return stallStart;
  }

  private void waitUntilSpoolIsDeleted() {
    InProcessCluster.waitUntil(
        "the spool is deleted", () -> getCoordinatorDisk().list("temporary").isEmpty());
  }

  private Disk getCoordinatorDisk() {
    return cluster.getNode("coordinator-0").getDisks().getFirst();
  }

  private void fillDisks(String nodeId) {
    cluster.getNode(nodeId).getDisks().forEach(disk -> disk.setFault(DiskFault.FULL));
  }
}
