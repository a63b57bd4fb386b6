package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.Futures;
import dev.trivet.io.disk.Disk;
import dev.trivet.knownbugs.ExpectedFailure;
import dev.trivet.node.Node;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.node.SpaceGuard;
import dev.trivet.storage.Storage;
import dev.trivet.storage.table.StorageMessages.BeginRound;
import dev.trivet.storage.table.StorageMessages.LoadInventory;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A stalled round or reply causes neither a release nor a full disk. */
class EarlyReleaseTest extends ModelFixture {
  private static final long MIN_FREE_BYTES = 100_000;
  private static final String CREATE_TABLE =
      "CREATE TABLE %s AS SELECT i AS id, md5(i::text) AS note FROM generate_series(1, %d) s(i)";

  @Test
  void stalledRoundDoesNotApplyThePreviousRetention() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    executeSql("CREATE TABLE t AS SELECT 1 AS id");
    AtomicInteger roundCount = new AtomicInteger();
    CompletableFuture<Void> firstPermit = new CompletableFuture<>();
    CompletableFuture<Void> secondPermit = new CompletableFuture<>();
    cluster
        .getNode("worker-0")
        .getTransport()
        .setRequestInterceptor(
            request -> {
              if (request instanceof BeginRound) {
                Futures.await(roundCount.incrementAndGet() == 1 ? firstPermit : secondPermit);
              }
            });
    InProcessCluster.waitUntil("a round waits", () -> roundCount.get() == 1);
    executeSql("ALTER SYSTEM SET trivet.retention = '1ms'");
    firstPermit.complete(null);
    InProcessCluster.waitUntil("a round has read the short retention", () -> roundCount.get() == 2);

    executeSql("ALTER SYSTEM RESET trivet.retention");
    executeSql("DROP TABLE t");
    long dropMillis = System.currentTimeMillis();
    InProcessCluster.waitUntil(
        "the short retention has passed", () -> System.currentTimeMillis() > dropMillis + 2);
    secondPermit.complete(null);
    InProcessCluster.waitUntil("that round has ended", () -> roundCount.get() > 2);
    executeSql("UNDROP TABLE t");
    getClient().assertRows("TABLE t", "1");
  }

  /** Bug 3441. */
  @Test
  void queryThatSpillsUntilTheDisksAreFullReleasesNothing() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    executeSql(CREATE_TABLE.formatted("large", 300_000));
    executeSql(CREATE_TABLE.formatted("small", 1000));
    executeSql("DROP TABLE small");
    limitFreeSpace(0.5);

    executeSql("SET trivet.query_memory_bytes = '4MB'");
    getClient()
        .assertError(
            "SELECT count(DISTINCT md5(a.note || b.note)) FROM large a, large b WHERE b.id <= 100",
            "53100");

    executeSql("UNDROP TABLE small");
    getClient().assertRows("SELECT count(*) FROM small", "1000");
  }

  /** {@code TemporarySpaceTest} shows that the files of such an output count as used. */
  @Test
  void onlyTheResultOfAWritingStatementIsALoadInput() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    executeSql(CREATE_TABLE.formatted("source", 10_000));
    Set<Boolean> loadInputFlags = ConcurrentHashMap.newKeySet();
    cluster
        .getNode("worker-0")
        .getTransport()
        .setRequestInterceptor(
            request -> {
              if (request instanceof RunFragment run && run.isResult()) {
                loadInputFlags.add(run.isLoadInput());
              }
            });

    getClient().assertRows("SELECT count(DISTINCT note) FROM source", "10000");
    assertThat(loadInputFlags).containsExactly(false);
    // Bug 3660.
    executeSql("CREATE TEMPORARY TABLE report AS SELECT * FROM source");
    executeSql("INSERT INTO report SELECT * FROM source");
    executeSql("CREATE TABLE head AS SELECT * FROM source LIMIT 10");
    executeSql("CREATE TABLE tail AS SELECT * FROM source OFFSET 9990");
    assertThat(loadInputFlags).containsExactly(false);
    executeSql("INSERT INTO source SELECT * FROM source");
    assertThat(loadInputFlags).contains(true);
  }

  @Test
  void loadThatRollsBackReleasesNothing() throws SQLException {
    startClusterWithDroppedTable();
    executeSql("BEGIN");
    executeSql(CREATE_TABLE.formatted("uncommitted", 300_000));
    cluster.getNode("worker-0").getDisks().getFirst().setMaxFreeBytes(MIN_FREE_BYTES);
    waitUntilDroppedTableIsReleased();
    executeSql("ROLLBACK");

    ExpectedFailure.assertBugShows(
        3660, "no dropped table", () -> executeSql("UNDROP TABLE small"));
  }

  /** The worker's free space shrinks by the size of the spool, as on a shared file system. */
  @Test
  void spoolOnTheFileSystemOfAWorkerReleasesNothing() throws SQLException {
    startClusterWithDroppedTable();
    executeSql(CREATE_TABLE.formatted("large", 300_000));
    Disk coordinatorDisk = cluster.getNode(COORDINATOR).getDisks().getFirst();
    Disk workerDisk = cluster.getNode("worker-0").getDisks().getFirst();
    long tableBytes =
        cluster.getWorker("worker-0").getStorage().listInventory().loads().stream()
            .mapToLong(LoadInventory::storedBytes)
            .sum();
    workerDisk.setMaxFreeBytes(tableBytes / 2);
    executeSql("BEGIN");
    executeSql("DECLARE idle CURSOR FOR SELECT * FROM large");
    executeSql("FETCH 1 FROM idle");
    long coordinatorBytes = coordinatorDisk.listFileSizes().sum();
    workerDisk.setMaxFreeBytes(Math.max(MIN_FREE_BYTES, tableBytes / 2 - coordinatorBytes));
    waitUntilDroppedTableIsReleased();
    executeSql("COMMIT");

    ExpectedFailure.assertBugShows(
        3661, "no dropped table", () -> executeSql("UNDROP TABLE small"));
  }

  private void startClusterWithDroppedTable() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    executeSql(CREATE_TABLE.formatted("small", 1000));
    executeSql("DROP TABLE small");
  }

  private void waitUntilDroppedTableIsReleased() {
    InProcessCluster.waitUntil(
        "the dropped table is released",
        () ->
            cluster
                .getCoordinator(COORDINATOR)
                .getCatalog()
                .getLocalState()
                .retention()
                .listDroppedTables()
                .isEmpty());
  }

  private void limitFreeSpace(double freeFraction) {
    for (String workerId : cluster.getWorkerIds()) {
      Disk disk = cluster.getNode(workerId).getDisks().getFirst();
      disk.setCapacityBytes((long) (disk.listFileSizes().sum() / (1 - freeFraction)));
    }
  }

  /** Bug 2820. */
  @Test
  void unfinishedWritesCountAsUsedSpace() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    Node worker = cluster.getNode("worker-0");
    worker.getDisks().forEach(disk -> disk.setMaxFreeBytes(100 << 20));
    AtomicInteger reportCount = new AtomicInteger();
    cluster
        .getNode(COORDINATOR)
        .getTransport()
        .setRequestInterceptor(
            request -> {
              if (request instanceof SpaceGuard.ReportLowSpace) {
                reportCount.incrementAndGet();
              }
            });
    Storage storage = cluster.getWorker("worker-0").getStorage();
    SpaceGuard guard = new SpaceGuard(worker, storage);
    long writeBytes = storage.getFreeBytes() * 6 / 10;

    guard.reserveSpace(writeBytes).run();
    Runnable endWrite = guard.reserveSpace(writeBytes);
    assertThat(reportCount).hasValue(0);
    guard.reserveSpace(writeBytes).run();
    assertThat(reportCount).hasPositiveValue();
    endWrite.run();
  }

  @Test
  void writeAwaitsALateReplyToItsReportOfLowSpace() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    executeSql("CREATE TABLE t AS SELECT 1 AS id");
    Node worker = cluster.getNode("worker-0");
    AtomicInteger reportCount = new AtomicInteger();
    CompletableFuture<Void> secondReport = new CompletableFuture<>();
    cluster
        .getNode(COORDINATOR)
        .getTransport()
        .setRequestInterceptor(
            request -> {
              if (request instanceof SpaceGuard.ReportLowSpace) {
                if (reportCount.incrementAndGet() > 1) {
                  secondReport.complete(null);
                }
                Futures.await(secondReport);
              }
            });
    new SpaceGuard(worker, cluster.getWorker("worker-0").getStorage()).reserveSpace(1L << 60).run();
    assertThat(reportCount).hasValueGreaterThan(1);
  }
}
