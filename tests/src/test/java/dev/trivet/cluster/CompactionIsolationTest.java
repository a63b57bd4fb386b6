package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.LoadRecord;
import dev.trivet.io.Futures;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.storage.table.StorageMessages;
import dev.trivet.storage.table.StorageMessages.SealedSections;
import java.sql.SQLException;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Merges and open transactions neither fail nor block each other. */
@WithoutRetention
class CompactionIsolationTest extends LoadFixture {
  private static final String BEGIN_READ = "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t";
  private static final String UPDATE = "UPDATE t SET id = 0 WHERE id < 10";

  private SqlClient client;

  @BeforeEach
  void startClusterWithLoad() throws SQLException {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    client = new SqlClient(cluster.connect());
  }

  @AfterEach
  void closeClient() throws SQLException {
    client.close();
  }

  @Test
  void repeatableReadUpdatesRowsThatARewriteHasMoved() throws SQLException {
    client.execute(BEGIN_READ);
    ResizeClient operator = new ResizeClient(cluster.getUrl());
    operator.splitBuckets();
    InProcessCluster.waitUntil("the load is rewritten", operator::isBalanced);
    client.execute(UPDATE);
    commitLoad(1);
    client.assertRows("SELECT count(*), sum(id) FROM t", "1000|499455");
    client.execute("COMMIT");
    client.assertRows("SELECT count(*), sum(id) FROM t", "2000|1998955");
  }

  @Test
  void repeatableReadUpdatesRowsThatWereMergedWithNewerOnes() throws SQLException {
    client.execute(BEGIN_READ);
    IntStream.range(1, 8).forEach(this::commitLoad);
    waitForLoadCount(1);
    client.execute(UPDATE);
    client.assertRows("SELECT count(*), sum(id) FROM t", "1000|499455");
    client.execute("COMMIT");
    client.assertRows("SELECT count(*), sum(id) FROM t", "8000|31995955");
  }

  @ParameterizedTest
  @ValueSource(strings = {"BEGIN", BEGIN_READ})
  void openUpdateDelaysNoMergeOfOtherLoads(String beginSql) throws SQLException {
    client.execute(beginSql + "; " + UPDATE);
    IntStream.rangeClosed(1, 8).forEach(this::commitLoad);
    waitForLoadCount(2);
    client.execute("DELETE FROM t WHERE id < 1000; COMMIT");
    assertLoads(1, 2, 3, 4, 5, 6, 7, 8);
  }

  @ParameterizedTest
  @ValueSource(strings = {"BEGIN", BEGIN_READ})
  void runningUpdateDelaysNoMergeOfLaterLoads(String beginSql) throws SQLException {
    client.execute(beginSql);
    mergeLoadsDuringUpdate(1);
    client.execute("COMMIT");
    client.assertRows("SELECT count(*), sum(id) FROM t", "9000|40495455");
  }

  /** The load with the updated rows is not in the snapshot, and must not be merged again. */
  @Test
  void runningUpdateProtectsAMergeOfTheRowsOfItsFixedSnapshot() throws SQLException {
    client.execute(BEGIN_READ);
    IntStream.range(1, 8).forEach(this::commitLoad);
    waitForLoadCount(1);
    mergeLoadsDuringUpdate(8);
    client.assertRows("SELECT count(*), sum(id) FROM t", "1000|499455");
    client.execute("COMMIT");
    client.assertRows("SELECT count(*), sum(id) FROM t", "16000|127991955");
  }

  @ParameterizedTest
  @ValueSource(strings = {"BEGIN", BEGIN_READ})
  void continuousUpdatesOfOneTransactionStarveNoMerge(String beginSql) throws SQLException {
    client.execute(beginSql + "; " + UPDATE);
    CompletableFuture<Void> merge =
        commitAndAwaitMerge(() -> IntStream.rangeClosed(1, 8).forEach(this::commitLoad));
    while (!merge.isDone()) {
      client.execute(UPDATE);
    }
    Futures.await(merge);
    client.execute("DELETE FROM t WHERE id < 1000; COMMIT");
    assertLoads(1, 2, 3, 4, 5, 6, 7, 8);
  }

  /**
   * Row 20 is in the load that the merge avoids, and row 1020 is in one of its sources. With {@code
   * isSlow}, the update outlasts the first pause after the merge has written its load.
   */
  @ParameterizedTest
  @CsvSource({"20, false, true", "20, true, true", "1020, false, false"})
  void laterUpdateOfAnOpenTransactionAbortsOnlyAMergeOfItsRows(
      int id, boolean isSlow, boolean expectsCommit) throws SQLException {
    CompletableFuture<Long> mergeStart = new CompletableFuture<>();
    CompletableFuture<Void> updateEnd = new CompletableFuture<>();
    AtomicBoolean isUpdating = new AtomicBoolean();
    cluster
        .getNode("worker-0")
        .getTransport()
        .setRequestInterceptor(
            request -> {
              if (request instanceof StorageMessages.CompactLoads merge) {
                mergeStart.complete(merge.loadId());
                Futures.await(updateEnd);
              } else if (isSlow
                  && request instanceof StorageMessages.SealLoad
                  && isUpdating.getAndSet(false)) {
                updateEnd.complete(null);
                InProcessCluster.waitUntil(
                    "the merge has ended, or registered its second pause",
                    () -> {
                      long compactionCount =
                          getState().runningLoads().values().stream()
                              .filter(LoadRecord::compaction)
                              .count();
                      return compactionCount >= 3
                          || !getState().runningLoads().containsKey(mergeStart.join());
                    });
              }
            });
    try {
      client.execute("BEGIN; UPDATE t SET id = id WHERE id = 1");
      IntStream.rangeClosed(1, 8).forEach(this::commitLoad);
      long mergedLoadId = Futures.await(mergeStart);
      isUpdating.set(true);
      client.execute("UPDATE t SET id = id WHERE id = " + id);
      updateEnd.complete(null);
      InProcessCluster.waitUntil(
          "the merge has ended", () -> !getState().runningLoads().containsKey(mergedLoadId));
      assertThat(getState().getLiveLoads().containsKey(mergedLoadId)).isEqualTo(expectsCommit);
    } finally {
      updateEnd.complete(null);
    }
    client.execute("COMMIT");
    assertLoads(IntStream.rangeClosed(0, 8).toArray());
  }

  /** Bug 3060. The first merge waits 10 s for the second update, and fails. */
  @Test
  void mergeThatASecondLongUpdateHasAbortedDelaysNoMergeOfLaterLoads() throws SQLException {
    CompletableFuture<Long> mergeStart = new CompletableFuture<>();
    CompletableFuture<Void> updateSeal = new CompletableFuture<>();
    AtomicBoolean isUpdating = new AtomicBoolean();
    CompletableFuture<Void> laterMerge =
        updateSeal.thenRunAsync(
            () -> {
              InProcessCluster.waitUntil(
                  "the first merge has ended",
                  () -> !getState().runningLoads().containsKey(mergeStart.join()));
              assertThat(getState().getLiveLoads()).hasSize(9);
              IntStream.rangeClosed(9, 16).forEach(this::commitLoad);
              waitForLoadCount(10);
            },
            Thread::startVirtualThread);
    cluster
        .getNode("worker-0")
        .getTransport()
        .setRequestInterceptor(
            request -> {
              if (request instanceof StorageMessages.CompactLoads merge) {
                mergeStart.complete(merge.loadId());
                Futures.await(updateSeal);
              } else if (request instanceof StorageMessages.SealLoad
                  && isUpdating.getAndSet(false)) {
                updateSeal.complete(null);
                Futures.await(laterMerge.handle((_, _) -> true));
              }
            });
    try {
      client.execute("BEGIN; UPDATE t SET id = id WHERE id = 1");
      IntStream.rangeClosed(1, 8).forEach(this::commitLoad);
      Futures.await(mergeStart);
      isUpdating.set(true);
      client.execute("UPDATE t SET id = id WHERE id = 20");
    } finally {
      updateSeal.complete(null);
    }
    Futures.await(laterMerge);
    client.execute("COMMIT");
    assertLoads(IntStream.rangeClosed(0, 16).toArray());
  }

  @Test
  void runningMergeKeepsNoFilesOfOtherTables() throws SQLException {
    Set<String> ownSections = listStoredSections();
    client.execute("CREATE TABLE other AS TABLE t");
    Set<String> otherSections = listStoredSections();
    otherSections.removeAll(ownSections);
    CompletableFuture<Void> start = new CompletableFuture<>();
    CompletableFuture<SealedSections> end = new CompletableFuture<>();
    cluster
        .getNode("worker-0")
        .getTransport()
        .register(
            StorageMessages.CompactLoads.class,
            _ -> {
              start.complete(null);
              return Futures.await(end);
            });
    try {
      IntStream.range(1, 8).forEach(this::commitLoad);
      Futures.await(start);
      client.execute("DROP TABLE other");
      InProcessCluster.waitUntil(
          "the dropped table has no files",
          () -> Collections.disjoint(listStoredSections(), otherSections));
      assertThat(listStoredSections()).containsAll(ownSections);
    } finally {
      end.cancel(false);
    }
  }

  /** Blocks {@link #UPDATE} until eight later loads are merged, beside the table's only load. */
  private void mergeLoadsDuringUpdate(int firstLoadIndex) throws SQLException {
    Set<Long> readLoadIds = getState().getLiveLoads().keySet();
    CompletableFuture<Void> arrival = new CompletableFuture<>();
    CompletableFuture<Void> merge =
        arrival.thenCompose(
            _ ->
                commitAndAwaitMerge(
                    () ->
                        IntStream.range(firstLoadIndex, firstLoadIndex + 8)
                            .forEach(this::commitLoad)));
    for (String nodeId : cluster.getWorkerIds()) {
      cluster
          .getNode(nodeId)
          .getTransport()
          .setRequestInterceptor(
              request -> {
                if (request instanceof RunFragment) {
                  arrival.complete(null);
                  Futures.await(merge.handle((_, _) -> true));
                }
              });
    }
    client.execute(UPDATE);
    assertThat(merge).isCompleted();
    assertThat(getState().getLiveLoads()).hasSize(2).containsKeys(readLoadIds.iterator().next());
  }

  private CompletableFuture<Void> commitAndAwaitMerge(Runnable commitLoads) {
    return CompletableFuture.runAsync(
        () -> {
          commitLoads.run();
          waitForLoadCount(2);
        },
        Thread::startVirtualThread);
  }

  private void waitForLoadCount(int loadCount) {
    InProcessCluster.waitUntil(
        "the table has " + loadCount + " loads",
        () -> getState().getLiveLoads().size() == loadCount);
  }

  private CatalogState getState() {
    return cluster.getCoordinator(COORDINATOR).getCatalog().getLocalState();
  }
}
