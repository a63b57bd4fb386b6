package dev.trivet.storage;

import static dev.trivet.storage.EventTable.LAYOUT;
import static dev.trivet.storage.StorageCluster.BUCKET_COUNT;
import static dev.trivet.storage.StorageCluster.createVersion;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.encoding.RandomColumns;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.Sizing;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFault;
import dev.trivet.io.disk.DiskRates;
import dev.trivet.io.message.Request;
import dev.trivet.storage.scan.ScanCounters;
import dev.trivet.storage.scan.ScanRequest;
import dev.trivet.storage.table.StorageMessages.CompactLoads;
import dev.trivet.storage.table.StorageMessages.CopySections;
import dev.trivet.storage.table.StorageMessages.SealLoad;
import dev.trivet.storage.table.StorageMessages.SectionSource;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.write.LoadTarget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Faults with sections of several row groups, files of many stripes, four lanes and a seek cost.
 * Node a has 48 MB and three disks, b has 1 GB and two, and c has 24 GB, one disk and no sections.
 */
@Tag("external")
@Timeout(120)
class LargeSectionFailureTest {
  private static final int ROW_COUNT = 4_000_000;
  private static final int LANE_COUNT = 4;
  private static final Map<String, Integer> DISK_COUNTS = Map.of("a", 3, "b", 2, "c", 1);
  private static final Map<String, Sizing> SIZINGS =
      Map.of(
          "a", new Sizing(48_000_000, LANE_COUNT),
          "b", new Sizing(1 << 30, LANE_COUNT),
          "c", new Sizing(24L << 30, LANE_COUNT));

  private final SplittableRandom random = new SplittableRandom(1);
  private StorageCluster cluster;
  private StoredLoad load;
  private long expectedHash;

  @BeforeEach
  void loadRows(@TempDir Path directory) {
    cluster = new StorageCluster(directory, SIZINGS);
    StorageCluster.NODE_IDS.forEach(this::restartNode);
    Batch rows = createRows();
    expectedHash = hashRows(rows);
    load = cluster.loadRows(LAYOUT, rows);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void scansAndRepairsCorruptBytesInEitherReplica() throws IOException {
    for (String nodeId : List.of("a", "b")) {
      for (Path path : cluster.listFiles(nodeId)) {
        byte[] bytes = Files.readAllBytes(path);
        random.ints(5, 0, bytes.length * 9 / 10).forEach(position -> bytes[position] ^= 1);
        Files.write(path, bytes);
      }
      StorageCluster.NODE_IDS.forEach(this::assertExactScan);
      assertThat(countIntactBuckets(nodeId)).isLessThan(BUCKET_COUNT);
      cluster.call(nodeId, createCopyRequest());
      restartNode(nodeId);
      assertExactScan(nodeId);
      assertThat(countIntactBuckets(nodeId)).isEqualTo(BUCKET_COUNT);
    }
  }

  @Test
  void anEmptyNodeScansRemotelyAndCompletesAnInterruptedCopy() {
    assertExactScan("c");
    cutPowerDuringFileWrite("c", createCopyRequest());
    throttleDisks("a");
    List<BatchReader> readers = openScan("c", new CompletableFuture<>());
    long firstHash = hashRows(readers.getFirst().read());
    cluster.stopNode("a");
    assertThat(firstHash + hashScan(readers)).isEqualTo(expectedHash);
    cluster.call("c", createCopyRequest());
    cluster.stopNode("b");
    restartNode("c");
    assertExactScan("c");
  }

  @Test
  void canceledAndLaggingReadsDoNotDamageReusedBuffers() {
    for (String nodeId : List.of("a", "b")) {
      throttleDisks(nodeId);
      for (int trial = 0; trial < 4; trial++) {
        CompletableFuture<Void> diskLag = new CompletableFuture<>();
        List<BatchReader> readers = openScan(nodeId, diskLag);
        CompletableFuture<Long> hash = Futures.supplyAsync(() -> hashScan(readers));
        for (int scanCount = 0; !hash.isDone(); scanCount++) {
          List<BatchReader> canceled = openScan(nodeId, new CompletableFuture<>());
          Clock.getSystemClock().sleep(Duration.ofNanos(random.nextInt(5_000_000)));
          canceled.forEach(BatchReader::close);
          if (scanCount == trial * 30) {
            diskLag.complete(null);
          }
        }
        assertThat(Futures.await(hash)).isEqualTo(expectedHash);
      }
      assertThat(countIntactBuckets(nodeId)).isEqualTo(BUCKET_COUNT);
    }
  }

  /** An attempt has one such future, and may run a scan for each bucket and union branch. */
  @Test
  void closedScanIsNotRetainedByTheDiskLagFuture() {
    CompletableFuture<Void> diskLag = new CompletableFuture<>();
    List<BatchReader> readers = openScan("a", diskLag);
    List<BatchReader> laterReaders = openScan("a", diskLag);
    readers.forEach(BatchReader::close);
    assertThat(diskLag.getNumberOfDependents()).isOne();
    laterReaders.forEach(BatchReader::close);
    assertThat(diskLag.getNumberOfDependents()).isZero();
  }

  @Test
  void aScanSurvivesARewriteAndAFailedDisk() {
    List<BatchReader> readers = openScan("a", new CompletableFuture<>());
    cluster.deleteSections("a", load, 0);
    cluster.deleteSections("a", load, 1);
    assertExactScan("a");
    assertThat(hashScan(readers)).isEqualTo(expectedHash);
    assertThat(countIntactBuckets("a")).isEqualTo(2);

    readers = openScan("a", new CompletableFuture<>());
    cluster.getNode("a").disks().getLast().setFault(DiskFault.FAILED);
    assertThat(hashScan(readers)).isEqualTo(expectedHash);
  }

  @Test
  void anInterruptedSealLeavesNoFiles() throws IOException {
    List<Path> expectedFiles = cluster.listFiles("a");
    LoadTarget target = cluster.createTarget(LAYOUT);
    long[] rowCounts = cluster.writeRows(target, createRows()).bucketRowCounts();
    int[] buckets = load.buckets().stream().toArray();
    cutPowerDuringFileWrite(
        "a", new SealLoad(target.loadId(), LAYOUT, BUCKET_COUNT, buckets, rowCounts));
    assertThat(cluster.listFiles("a")).hasSameElementsAs(expectedFiles);
    cluster.stopNode("b");
    assertExactScan("a");
  }

  @Test
  void aRepeatedMergeWritesTheSameSectionsOnNodesOfAnySize() {
    int[] buckets = load.buckets().stream().toArray();
    CompactLoads merge =
        new CompactLoads(99, LAYOUT, createVersion(LAYOUT, load), buckets, BUCKET_COUNT, 1e12);
    cutPowerDuringFileWrite("a", merge);
    var expectedSections = cluster.call("b", merge);
    assertThat(cluster.call("a", merge)).usingRecursiveComparison().isEqualTo(expectedSections);
    assertThat(cluster.call("c", merge)).usingRecursiveComparison().isEqualTo(expectedSections);
    load = new StoredLoad(merge.loadId(), ROW_COUNT, load.buckets(), load.replicaMapId(), 0);
    StorageCluster.NODE_IDS.forEach(this::assertExactScan);
  }

  /** Sort keys repeat, so replicas agree only if they order equal keys alike. */
  private static Batch createRows() {
    Batch rows = EventTable.createRows(0, ROW_COUNT);
    Arrays.setAll(((LongVector) rows.getColumn(EventTable.ID)).values(), row -> row % 1000);
    return rows;
  }

  /** Returns a hash that ignores the order of the rows, and adds up over batches. */
  private static long hashRows(Batch batch) {
    long sum = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      long hash = 1;
      for (Vector column : batch.columns()) {
        hash += Objects.hashCode(RandomColumns.getValue(column, row));
        hash = Long.rotateLeft(hash * 0x9E3779B97F4A7C15L, 29);
      }
      sum += hash;
    }
    return sum;
  }

  private static long hashLane(BatchReader reader) {
    try (reader) {
      long sum = 0;
      for (Batch batch = reader.read(); batch != null; batch = reader.read()) {
        sum += hashRows(batch);
      }
      return sum;
    }
  }

  private static long hashScan(List<BatchReader> readers) {
    var lanes = readers.stream().map(reader -> Futures.supplyAsync(() -> hashLane(reader)));
    return Futures.awaitAll(lanes.toList()).stream().mapToLong(Long::longValue).sum();
  }

  private List<BatchReader> openScan(String nodeId, CompletableFuture<Void> diskLag) {
    ScanRequest request = StorageCluster.createFullScan(createVersion(LAYOUT, load));
    Storage storage = cluster.getNode(nodeId).storage();
    return storage
        .startScan(request, LANE_COUNT, new ScanCounters(), diskLag)
        .openReaders(Collections.nCopies(LANE_COUNT, List.of()));
  }

  private void assertExactScan(String nodeId) {
    assertThat(hashScan(openScan(nodeId, new CompletableFuture<>()))).isEqualTo(expectedHash);
  }

  private CopySections createCopyRequest() {
    var sources =
        load.buckets().stream().mapToObj(bucket -> new SectionSource(bucket, List.of("a", "b")));
    return new CopySections(load.loadId(), sources.toList());
  }

  private int countIntactBuckets(String nodeId) {
    return cluster.listInventory(nodeId).loads().getFirst().buckets().size();
  }

  private void throttleDisks(String nodeId) {
    cluster.getNode(nodeId).disks().forEach(disk -> disk.getThrottle().setRate(30_000_000));
  }

  private void cutPowerDuringFileWrite(String nodeId, Request<?> request) {
    throttleDisks(nodeId);
    List<Disk> disks = cluster.getNode(nodeId).disks();
    CompletableFuture<?> reply = cluster.client.call(nodeId, request);
    while (!reply.isDone() && disks.stream().noneMatch(StorageCluster::hasUncommittedBytes)) {
      Clock.getSystemClock().sleep(Duration.ofMillis(1));
    }
    disks.forEach(Disk::cutPower);
    assertThat(reply).failsWithin(Duration.ofSeconds(60));
    restartNode(nodeId);
  }

  private void restartNode(String nodeId) {
    cluster.stopNode(nodeId);
    cluster.startNode(nodeId, DISK_COUNTS.get(nodeId));
    cluster.getNode(nodeId).disks().forEach(disk -> disk.setRates(new DiskRates(30e6, 0.004)));
  }
}
