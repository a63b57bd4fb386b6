package dev.trivet.storage;

import static dev.trivet.storage.EventTable.LAYOUT;
import static dev.trivet.storage.StorageCluster.countRows;
import static dev.trivet.storage.StorageCluster.createFullScan;
import static dev.trivet.storage.StorageCluster.createVersion;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.Batch;
import dev.trivet.io.Clock;
import dev.trivet.io.Disk;
import dev.trivet.storage.StorageMessages.CopySections;
import dev.trivet.storage.StorageMessages.DeleteSections;
import dev.trivet.storage.StorageMessages.SectionSource;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class DiskFailureTest {
  private StorageCluster cluster;
  private StoredLoad load;
  private Map<List<Object>, Integer> expectedRows;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster = new StorageCluster(directory);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void aRestartRecoversSectionsAndDeletesUnfinishedFiles() throws IOException {
    loadRows(10_000);
    Path unfinished = cluster.listFiles("a").getFirst().resolveSibling("9-9-0of2.data.tmp");
    Files.write(unfinished, new byte[100]);
    cluster.stopNode("b");
    cluster.restartNode("a");
    assertExactScan("a");
    assertThat(listIntactBuckets("a")).hasSize(4);
    assertThat(unfinished).doesNotExist();
  }

  @Test
  void aFlippedByteIsReadFromTheReplicaReportedAndRepaired() throws IOException {
    loadRows(10_000);
    flipByte("a", 100);
    assertExactScan("a");
    assertThat(listIntactBuckets("a")).containsExactly(1, 2, 3);
    copySections("a", "b");
    cluster.stopNode("b");
    cluster.restartNode("a");
    assertExactScan("a");
    assertThat(listIntactBuckets("a")).hasSize(4);
  }

  @Test
  void aRemoteReadReportsCorruptionToo() throws IOException {
    loadRows(10_000);
    flipByte("a", 100);
    assertExactScan("c");
    assertThat(listIntactBuckets("a")).containsExactly(1, 2, 3);
  }

  @Test
  void failsWithTheTableAndNodesWhenNoReplicaIsIntact() throws IOException {
    loadRows(10_000);
    flipByte("a", 100);
    cluster.stopNode("b");
    assertThatThrownBy(() -> assertExactScan("a"))
        .hasMessageContainingAll("table \"events\"", "a=wrong checksum", "b=");
    cluster.stopNode("a");
    assertThatThrownBy(() -> assertExactScan("c"))
        .hasMessageContainingAll("table \"events\"", "a=", "b=");
  }

  @Test
  void anEmptiedDiskIsRefilledFromTheReplica() throws IOException {
    loadRows(10_000);
    Files.delete(cluster.listFiles("a").getLast());
    assertExactScan("a");
    cluster.restartNode("a");
    assertThat(listIntactBuckets("a")).isEmpty();
    copySections("a", "c", "b");
    cluster.stopNode("b");
    assertExactScan("a");
    assertThat(cluster.listFiles("a")).hasSize(2);
  }

  @Test
  void loadsAvoidADiskThatRefusesWrites() throws IOException {
    Path root = cluster.getNode("a").disks().getFirst().getRoot();
    Files.createFile(root.resolve(StripedFile.DIRECTORY));
    Files.createFile(root.resolve(StagedLoad.DIRECTORY));
    loadRows(60_000);
    cluster.stopNode("b");
    cluster.restartNode("a");
    assertExactScan("a");
    assertThat(cluster.listFiles("a")).hasSize(1);
  }

  @Test
  void aCopiedFileIsDeletedWithItsLastSection() throws IOException {
    loadRows(1000);
    copySections("c", "a");
    cluster.call("c", new DeleteSections(load.loadId(), BucketSet.of(IntStream.of(0, 2))));
    assertThat(listIntactBuckets("c")).containsExactly(1, 3);
    assertExactScan("c");
    cluster.call("c", new DeleteSections(load.loadId(), BucketSet.of(IntStream.of(1, 3))));
    assertThat(cluster.listFiles("c")).isEmpty();
  }

  @Test
  @Timeout(60)
  void aSectionThatIsDeletedDuringARewriteStaysDeleted() throws IOException {
    loadRows(1000);
    File original = cluster.listFiles("a").getFirst().toFile();
    List<Disk> disks = cluster.getNode("a").disks();
    disks.forEach(disk -> disk.getThrottle().setRate(original.length()));
    cluster.call("a", new DeleteSections(load.loadId(), BucketSet.of(IntStream.of(0))));
    // The rewrite has read its sections before it writes a byte, and then waits for the disk.
    while (original.exists() && disks.stream().noneMatch(StorageCluster::hasUncommittedBytes)) {
      Clock.getSystemClock().sleep(Duration.ofMillis(1));
    }
    cluster.call("a", new DeleteSections(load.loadId(), BucketSet.of(IntStream.of(1))));
    while (original.exists()) {
      Clock.getSystemClock().sleep(Duration.ofMillis(1));
    }
    assertThat(listIntactBuckets("a")).containsExactly(2, 3);
  }

  @Test
  void corruptStagedRowsAreNotSealed() throws IOException {
    LoadTarget target = cluster.createTarget(LAYOUT);
    WriteSummary summary = cluster.writeRows(target, EventTable.createRows(0, 60_000));
    Path stagedFile = cluster.listFiles("a").getFirst();
    flipByte(stagedFile, 100);
    assertThatThrownBy(() -> cluster.sealLoad("a", target, summary))
        .hasMessageContainingAll("staged rows", "wrong checksum");
  }

  @Test
  void refusesToStartOnANewerFormatVersion() throws IOException {
    loadRows(10);
    Path path = cluster.listFiles("a").getFirst();
    byte[] bytes = Files.readAllBytes(path);
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    int trailer = bytes.length - SectionDirectory.TRAILER_BYTES;
    int directory = trailer - buffer.getInt(trailer);
    int checksumPosition = bytes.length - SectionDirectory.UNCHECKED_BYTES;
    buffer.putInt(trailer + Integer.BYTES, SectionDirectory.FORMAT_VERSION + 1);
    buffer.putInt(
        checksumPosition, Checksums.compute(bytes, directory, checksumPosition - directory));
    Files.write(path, bytes);
    assertThatThrownBy(() -> cluster.restartNode("a"))
        .hasMessageContainingAll(path.getFileName().toString(), "has format version 3");
  }

  /** Damages one replica anywhere, with a bias toward the directory and the trailer. */
  @Test
  void randomFileDamageNeverChangesAResult() throws IOException {
    loadRows(3000);
    SplittableRandom random = new SplittableRandom(Long.getLong("trivet.fuzz.seed", 1));
    List<Path> paths = cluster.listFiles("a");
    for (int trial = 0; trial < Integer.getInteger("trivet.fuzz.trials", 60); trial++) {
      Path path = paths.get(random.nextInt(paths.size()));
      byte[] original = Files.readAllBytes(path);
      Files.write(path, damageBytes(original, random));
      cluster.restartNode("a");
      assertExactScan("a");
      Files.write(path, original);
    }
  }

  private static byte[] damageBytes(byte[] original, SplittableRandom random) {
    byte[] bytes = original.clone();
    int distance = random.nextInt(Math.min(bytes.length, 1 << random.nextInt(3, 18)));
    int position = bytes.length - 1 - distance;
    switch (random.nextInt(4)) {
      case 0 -> bytes = Arrays.copyOf(bytes, position);
      case 1 -> bytes = Arrays.copyOf(bytes, bytes.length + 1 + distance);
      case 2 -> Arrays.fill(bytes, position, Math.min(bytes.length, position + 512), (byte) 0);
      default -> bytes[position] ^= (byte) (1 << random.nextInt(8));
    }
    return bytes;
  }

  private void loadRows(int rowCount) {
    Batch rows = EventTable.createRows(0, rowCount);
    load = cluster.loadRows(LAYOUT, rows);
    expectedRows = countRows(StorageCluster.toRows(rows));
  }

  private void assertExactScan(String nodeId) {
    assertThat(countRows(cluster.scanRows(nodeId, createFullScan(createVersion(LAYOUT, load)))))
        .isEqualTo(expectedRows);
  }

  /** Flips a byte in the first stripe of a node's only file. */
  private void flipByte(String nodeId, int position) throws IOException {
    Path path =
        cluster.listFiles(nodeId).stream()
            .filter(candidate -> candidate.toString().endsWith("-0of2.data"))
            .findFirst()
            .orElseThrow();
    flipByte(path, position);
  }

  private static void flipByte(Path path, int position) throws IOException {
    byte[] bytes = Files.readAllBytes(path);
    bytes[position] ^= 1;
    Files.write(path, bytes);
  }

  private void copySections(String targetNodeId, String... sourceNodeIds) {
    List<SectionSource> sources =
        load.buckets().stream()
            .mapToObj(bucket -> new SectionSource(bucket, List.of(sourceNodeIds)))
            .toList();
    assertThat(cluster.call(targetNodeId, new CopySections(load.loadId(), sources)).sections())
        .hasSameSizeAs(sources);
  }

  private List<Integer> listIntactBuckets(String nodeId) {
    return cluster.listInventory(nodeId).loads().getFirst().buckets().stream().boxed().toList();
  }
}
