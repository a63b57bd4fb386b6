package dev.trivet.storage.scan;

import static dev.trivet.storage.EventTable.LAYOUT;
import static dev.trivet.storage.StorageCluster.countRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.Batch;
import dev.trivet.io.IoAccount;
import dev.trivet.plan.ReplicaShare;
import dev.trivet.storage.EventTable;
import dev.trivet.storage.StorageCluster;
import dev.trivet.storage.table.TableVersion;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node a scans all buckets, with half of its reads assigned to another node. */
class ReplicaShareScanTest {
  private StorageCluster cluster;
  private TableVersion table;
  private Map<List<Object>, Integer> expectedRows;

  @BeforeEach
  void loadTable(@TempDir Path directory) {
    cluster = new StorageCluster(directory);
    Batch rows = EventTable.createRows(0, 200_000);
    table = StorageCluster.createVersion(LAYOUT, cluster.loadRows(LAYOUT, rows));
    expectedRows = countRows(StorageCluster.toRows(rows));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void theOtherReplicaServesItsFractionOfTheBytes() {
    ScanRequest remoteScan = StorageCluster.createFullScan(table);
    cluster.scanRows("c", remoteScan);
    long allBytes = remoteScan.account().getReceivedBytes();
    assertThat(scanWithShares("b").getReceivedBytes())
        .isBetween(allBytes * 3 / 10, allBytes * 7 / 10);
  }

  @Test
  void aShareOfAWorkerWithoutTheSectionIsIgnored() {
    assertThat(scanWithShares("c").getReceivedBytes()).isZero();
  }

  @Test
  void theLocalCopyServesTheShareOfAStoppedWorker() {
    cluster.getNode("b").transport().close();
    scanWithShares("b");
  }

  private IoAccount scanWithShares(String nodeId) {
    ScanRequest full = StorageCluster.createFullScan(table);
    ScanRequest request =
        new ScanRequest(
            table,
            full.splits(),
            full.columnIndexes(),
            List.of(),
            full.outputIndexes(),
            full.batchRowCount(),
            /* usesCache= */ true,
            full.account(),
            0,
            Arrays.stream(full.listBuckets())
                .mapToObj(bucket -> new ReplicaShare(bucket, nodeId, 0.5))
                .toList(),
            SplitAccess.FIXED);
    assertThat(countRows(cluster.scanRows("a", request))).isEqualTo(expectedRows);
    return request.account();
  }
}
