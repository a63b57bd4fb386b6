package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.Futures;
import dev.trivet.node.Node;
import dev.trivet.node.SpaceGuard;
import dev.trivet.storage.Storage;
import dev.trivet.storage.table.StorageMessages.BeginRound;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A stalled round or reply causes neither a release nor a full disk. */
class EarlyReleaseTest extends ModelFixture {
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
