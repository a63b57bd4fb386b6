package dev.trivet.storage;

import static dev.trivet.storage.EventTable.LAYOUT;
import static dev.trivet.storage.StorageCluster.countRows;
import static dev.trivet.storage.StorageCluster.createFullScan;
import static dev.trivet.storage.StorageCluster.createVersion;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Sizing;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.message.Request;
import dev.trivet.storage.file.DiskSet;
import dev.trivet.storage.file.FileRecovery;
import dev.trivet.storage.file.Section;
import dev.trivet.storage.file.SectionDirectory;
import dev.trivet.storage.file.SectionStore;
import dev.trivet.storage.file.Slice;
import dev.trivet.storage.file.StorageMemory;
import dev.trivet.storage.file.StripedFile;
import dev.trivet.storage.format.Checksums;
import dev.trivet.storage.repair.DirectoryRecovery;
import dev.trivet.storage.repair.ReplicaReader;
import dev.trivet.storage.table.BucketSet;
import dev.trivet.storage.table.StorageMessages.ConfirmLoad;
import dev.trivet.storage.table.StorageMessages.CopySections;
import dev.trivet.storage.table.StorageMessages.DeleteLoads;
import dev.trivet.storage.table.StorageMessages.DeleteSections;
import dev.trivet.storage.table.StorageMessages.SectionSource;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.write.LoadTarget;
import dev.trivet.storage.write.StagedLoad;
import dev.trivet.storage.write.WriteSummary;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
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
  void aReadTriesTheOtherReplicaOfAPeerWithoutMemory() {
    loadRows(1000);
    cluster
        .getNode("a")
        .transport()
        .register(
            ReplicaReader.ReadSlices.class,
            _ -> {
              throw new TrivetException(SqlState.OUT_OF_MEMORY, "out of memory");
            });
    assertExactScan("c");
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
    releaseRetainedFiles("a");
    assertExactScan("a");
    assertThat(cluster.listFiles("a")).hasSize(2);
  }

  @Test
  void aCopyKeepsTheRemainingPartOfAnUnreadableFile() throws IOException {
    loadRows(10_000);
    Path part = cluster.listFiles("a").getLast();
    Path hiddenPart = Files.move(part, part.resolveSibling("unmounted"));
    cluster.restartNode("a");
    cluster.call("a", new CopySections(load.loadId(), List.of(new SectionSource(0, List.of("b")))));
    cluster.deleteSections("a", load, 0);
    cluster.stopNode("b");

    Files.move(hiddenPart, part);
    cluster.restartNode("a");
    assertExactScan("a");
  }

  @Test
  void anIntactDirectoryEndsTheSearchForAnotherBucket() {
    loadRows(200_000);
    StripedFile file = new FileRecovery(cluster.getNode("a").disks()).findFiles().iterator().next();
    IoAccount account = new IoAccount();
    assertThat(new DirectoryRecovery(file, account).findSection(StorageCluster.BUCKET_COUNT))
        .isEmpty();
    assertThat(account.getDiskBytes()).isLessThan(file.readSize());
  }

  @Test
  void aDamagedIndexCostsOnlyItsOwnSection() throws IOException {
    loadRows(100);
    Path path = cluster.listFiles("a").getFirst();
    flipByte(path, (int) Files.size(path) - 100);
    cluster.restartNode("a");
    assertThat(listIntactBuckets("a")).containsExactly(0, 1, 2);
  }

  @Test
  void aFileWithADamagedDirectoryIsNotConfirmed() throws IOException {
    loadRows(100);
    Path path = cluster.listFiles("a").getFirst();
    flipByte(path, (int) Files.size(path) - 30);
    assertThat(cluster.call("a", new ConfirmLoad(null, load.loadId())).buckets().size()).isZero();
  }

  @Test
  void aFileIsNotReadUnderTheNameOfAnotherLoad() throws IOException {
    loadRows(10);
    Path first = cluster.listFiles("a").getFirst();
    loadRows(100);
    Files.copy(first, cluster.listFiles("a").getFirst(), StandardCopyOption.REPLACE_EXISTING);
    cluster.restartNode("a");
    assertExactScan("a");
  }

  @Test
  void aCopyCombinesTheIntactBlocksOfOneChunk() throws IOException {
    loadRows(40_000);
    Sizing sizing = new Sizing(1 << 20, 1);
    for (String nodeId : List.of("a", "b")) {
      DiskSet disks = new DiskSet(cluster.getNode(nodeId).disks(), sizing);
      Section section =
          new SectionStore(disks, new StorageMemory(sizing, _ -> true))
              .findSection(load.loadId(), 0);
      Slice page =
          new Slice(
              section.index().readRowGroups().getFirst(),
              0,
              new int[] {nodeId.equals("a") ? 1 : 2});
      flipByte(nodeId, (int) page.getEnclosingRange(section).start());
    }

    copySections("c", "a", "b");
    cluster.stopNode("a");
    cluster.stopNode("b");
    assertExactScan("c");
  }

  @Test
  void aCopyUsesAStripedFileWhoseTrailerIsMegabytesFromItsEnd() throws IOException {
    loadRows(40_000);
    for (Path part : cluster.listFiles("a")) {
      Files.write(part, new byte[3 << 20], StandardOpenOption.APPEND);
    }
    cluster.restartNode("a");
    assertThat(listIntactBuckets("a")).isEmpty();
    flipByte("b", 100);

    copySections("c", "a", "b");
    cluster.stopNode("a");
    cluster.stopNode("b");
    assertExactScan("c");
  }

  @Test
  void aSupersededRoundDeletesAndConfirmsNothing() {
    loadRows(100);
    long supersededId = cluster.beginRound("a");
    long roundId = cluster.beginRound("a");
    assertRoundIsRefused(supersededId);
    cluster.restartNode("a");
    assertRoundIsRefused(roundId);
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
  @Timeout(60)
  void aCopiedFileIsDeletedWithItsLastSection() throws IOException {
    loadRows(1000);
    copySections("c", "a");
    cluster.deleteSections("c", load, 0, 2);
    assertThat(listIntactBuckets("c")).containsExactly(1, 3);
    assertExactScan("c");
    cluster.deleteSections("c", load, 1, 3);
    // The first deletion has started a rewrite, whose own thread deletes the files that it holds.
    while (cluster.getNode("c").disks().stream().anyMatch(disk -> !disk.list("loads").isEmpty())) {
      Clock.getSystemClock().sleep(Duration.ofMillis(1));
    }
    assertThat(cluster.listFiles("c")).isEmpty();
  }

  @Test
  @Timeout(60)
  void aSectionThatIsDeletedDuringARewriteStaysDeleted() throws IOException {
    loadRows(1000);
    File original = cluster.listFiles("a").getFirst().toFile();
    List<Disk> disks = cluster.getNode("a").disks();
    disks.forEach(disk -> disk.getThrottle().setRate(original.length()));
    cluster.deleteSections("a", load, 0);
    // The rewrite has read its sections before it writes a byte, and then waits for the disk.
    while (original.exists() && disks.stream().noneMatch(StorageCluster::hasUncommittedBytes)) {
      Clock.getSystemClock().sleep(Duration.ofMillis(1));
    }
    cluster.deleteSections("a", load, 1);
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
        .hasMessageContainingAll(
            path.getFileName().toString(),
            "has format version " + (SectionDirectory.FORMAT_VERSION + 1));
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

  private void assertRoundIsRefused(long roundId) {
    List<Request<?>> requests =
        List.of(
            new DeleteSections(roundId, load.loadId(), load.buckets(), true),
            new DeleteLoads(roundId, List.of(load.loadId())),
            new ConfirmLoad(roundId, load.loadId()));
    for (Request<?> request : requests) {
      assertThatThrownBy(() -> cluster.call("a", request)).hasMessageContaining("has superseded");
    }
    assertThat(listIntactBuckets("a")).hasSize(4);
  }

  private void releaseRetainedFiles(String nodeId) {
    BucketSet noBuckets = BucketSet.of(IntStream.empty());
    cluster.call(
        nodeId, new DeleteSections(cluster.beginRound(nodeId), load.loadId(), noBuckets, true));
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
