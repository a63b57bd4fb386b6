package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.LoadRecord;
import dev.trivet.io.Futures;
import dev.trivet.io.disk.Disk;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.storage.table.StorageMessages.BeginRound;
import dev.trivet.storage.table.StorageMessages.ConfirmLoad;
import dev.trivet.storage.table.StoredLoad;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Bucket splits and rewrites of table {@code large} on nearly full disks keep retained rows. */
class RewriteSpaceTest extends LoadFixture {
  private static final String WARNINGS =
      "SELECT message FROM system.placement_warnings WHERE message LIKE '%large%waits%'";
  private static final String RELEASE = "trivet.release_retained_data";
  private static final int LARGE_ROW_COUNT = 150_000;
  private static final String CREATE_TABLE =
      "CREATE TABLE %s AS SELECT i AS id, md5(i::text) AS note FROM generate_series(1, %d) s(i)";

  private final CompletableFuture<Void> confirmationBarrier = new CompletableFuture<>();
  private SqlClient client;
  private StoredLoad largeLoad;

  @BeforeEach
  void createTables() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    client = new SqlClient(cluster.connect());
    client.execute(CREATE_TABLE.formatted("large", LARGE_ROW_COUNT));
    largeLoad = getState().getLiveLoads().values().iterator().next();
    assertThat(largeLoad.isTiny()).isFalse();
    client.execute(CREATE_TABLE.formatted("small", 1000));
  }

  @AfterEach
  void closeClient() throws SQLException {
    confirmationBarrier.complete(null);
    client.close();
  }

  @Test
  void splitWaitsForRetainedRowsAndNamesTheCause() throws SQLException {
    limitSpace(0.25, 1.2);
    client.execute("DROP TABLE filler");

    client.execute("CALL trivet.split_buckets()");

    waitUntilSplitWaitsOrEnds();
    assertThat(getState().retention().listDroppedTables()).hasSize(1);
    assertThat(selectWarnings())
        .singleElement()
        .asString()
        .contains("bucket split", "worker-0", RELEASE);
    client.execute("CALL %s(now())".formatted(RELEASE));
    InProcessCluster.waitUntil("the split has ended", () -> !hasOriginalLoad());
    InProcessCluster.waitUntil("no warning remains", () -> selectWarnings().isEmpty());
    client.assertRows("SELECT count(DISTINCT note) FROM large", Integer.toString(LARGE_ROW_COUNT));
  }

  /** Bug 3543. The split of table {@code filler} never fits, so the consumer ends the wait. */
  @Test
  void resizeReportsWhyASplitWaits() throws SQLException {
    client.execute("DROP TABLE small");
    limitSpace(0.25, 1.2);
    client.execute("CALL trivet.split_buckets()");

    assertThatThrownBy(
            () ->
                new ResizeClient(cluster.getUrl())
                    .awaitBalance(
                        warning -> {
                          if (warning.contains("\"large\"")) {
                            throw new CancellationException(warning);
                          }
                        }))
        .isInstanceOf(CancellationException.class)
        .hasMessageContainingAll("bucket split", "worker-0", RELEASE);
  }

  @Test
  void tableThatIsDroppedDuringASplitStaysRetained() throws SQLException {
    limitSpace(0.25, 0.7);
    CompletableFuture<Long> mergeId = new CompletableFuture<>();
    cluster
        .getNode("worker-0")
        .getTransport()
        .setRequestInterceptor(
            request -> {
              if (request instanceof ConfirmLoad confirm && isMergeOfLargeTable(confirm.loadId())) {
                mergeId.complete(confirm.loadId());
                Futures.await(confirmationBarrier);
              }
            });
    client.execute("CALL trivet.split_buckets()");
    InProcessCluster.waitUntil("the split has written its files", mergeId::isDone);

    client.execute("DROP TABLE small");

    waitForRounds();
    confirmationBarrier.complete(null);
    InProcessCluster.waitUntil("the split has ended", () -> !hasOriginalLoad());
    client.execute("UNDROP TABLE small");
    client.assertRows("SELECT count(*) FROM small", "1000");
    client.assertRows("SELECT count(DISTINCT note) FROM large", Integer.toString(LARGE_ROW_COUNT));
  }

  /** The rewrite leaves about 17% free, and its source stays for the deleted rows. */
  @Test
  void splitKeepsItsRetainedSource() throws SQLException {
    limitSpace(0.3, 0.45);
    String time = client.selectRows("SELECT now()").getFirst();
    client.execute("DELETE FROM large WHERE id % 20 = 0");

    client.execute("CALL trivet.split_buckets()");

    InProcessCluster.waitUntil("the split has ended", () -> !hasOriginalLoad());
    waitForRounds();
    client.assertRows(
        "SELECT count(DISTINCT note) FROM large FOR SYSTEM_TIME AS OF '%s'".formatted(time),
        Integer.toString(LARGE_ROW_COUNT));
  }

  /** Bug 3241. The rewrite fits at the DELETE, but no longer when the deleted rows expire. */
  @Test
  void rewriteDoesNotWaitForTheRetention() throws SQLException {
    limitSpace(0.35, 1.1);
    client.execute("DELETE FROM large WHERE id % 5 < 2");
    InProcessCluster.waitUntil("the load is rewritten", () -> !hasOriginalLoad());
    limitFreeBytes(0);

    client.execute("ALTER SYSTEM SET trivet.retention = 0");

    InProcessCluster.waitUntil(
        "the source is deleted",
        () -> getDisk("worker-0").getFreeBytes() > largeLoad.storedBytes() * 9 / 10);
  }

  @Test
  void rewriteThatDoesNotFitNamesTheCause() throws SQLException {
    limitSpace(0.2, 2);

    client.execute("DELETE FROM large WHERE id % 5 < 2");

    InProcessCluster.waitUntil("the rewrite waits", () -> !selectWarnings().isEmpty());
    assertThat(selectWarnings()).singleElement().asString().contains("the rewrite", "worker-0");
  }

  /**
   * Adds a table that is too large to be split, and limits each disk so that {@code freeFraction}
   * of it is free and a copy of {@code large} takes {@code loadFraction} of that free space.
   */
  private void limitSpace(double freeFraction, double loadFraction) throws SQLException {
    double freeBytes = largeLoad.storedBytes() / loadFraction;
    double usedBytes = freeBytes / freeFraction - freeBytes;
    double fillerRatio = usedBytes / largeLoad.storedBytes() - 1;
    client.execute(CREATE_TABLE.formatted("filler", (int) (fillerRatio * LARGE_ROW_COUNT)));
    limitFreeBytes((long) freeBytes);
  }

  private void limitFreeBytes(long freeBytes) {
    for (String workerId : cluster.getWorkerIds()) {
      Disk disk = getDisk(workerId);
      disk.setCapacityBytes(sumFileBytes(disk) + freeBytes);
    }
    waitForRounds();
  }

  private void waitForRounds() {
    AtomicInteger roundCount = new AtomicInteger();
    cluster
        .getNode("worker-1")
        .getTransport()
        .setRequestInterceptor(
            request -> roundCount.addAndGet(request instanceof BeginRound ? 1 : 0));
    InProcessCluster.waitUntil("a round has measured the space", () -> roundCount.get() > 2);
  }

  private void waitUntilSplitWaitsOrEnds() {
    InProcessCluster.waitUntil(
        "the split waits or has ended", () -> !selectWarnings().isEmpty() || !hasOriginalLoad());
  }

  private boolean isMergeOfLargeTable(long loadId) {
    LoadRecord load = getState().runningLoads().get(loadId);
    return load != null && load.compaction() && load.tableName().equals("large");
  }

  private boolean hasOriginalLoad() {
    return getState().getLiveLoads().containsKey(largeLoad.loadId());
  }

  private List<String> selectWarnings() {
    return client.selectRows(WARNINGS);
  }

  private Disk getDisk(String workerId) {
    return cluster.getNode(workerId).getDisks().getFirst();
  }

  private static long sumFileBytes(Disk disk) {
    return disk.listFileSizes().sum();
  }

  private CatalogState getState() {
    return cluster.getCoordinator(COORDINATOR).getCatalog().getLocalState();
  }
}
