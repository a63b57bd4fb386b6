package dev.trivet.storage.repair;

import static dev.trivet.storage.EventTable.LAYOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.io.Clock;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Sizing;
import dev.trivet.io.disk.DiskFault;
import dev.trivet.storage.EventTable;
import dev.trivet.storage.StorageCluster;
import dev.trivet.storage.file.DiskSet;
import dev.trivet.storage.file.Section;
import dev.trivet.storage.file.SectionDirectory;
import dev.trivet.storage.file.SectionStore;
import dev.trivet.storage.file.StorageMemory;
import dev.trivet.storage.file.StripedFile;
import dev.trivet.storage.format.ByteRange;
import dev.trivet.storage.format.Checksums;
import dev.trivet.storage.format.RowGroupIndex;
import dev.trivet.storage.scan.ScanRequest;
import dev.trivet.storage.table.FileInventory;
import dev.trivet.storage.table.StorageMessages.CheckFiles;
import dev.trivet.storage.table.StorageMessages.CopySections;
import dev.trivet.storage.table.StorageMessages.LoadInventory;
import dev.trivet.storage.table.StorageMessages.SectionSource;
import dev.trivet.storage.table.StoredLoad;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deletes sections on node a, which has no space for a rewrite. */
@Timeout(120)
@EnabledOnOs(OS.LINUX)
class SectionEraserTest {
  private static final Batch ROWS = EventTable.createRows(0, 120_000);

  private final IoAccount account = new IoAccount();
  @TempDir private Path directory;
  private StorageCluster cluster;
  private StoredLoad load;
  private ScanRequest scan;

  @BeforeEach
  void startCluster() {
    cluster = new StorageCluster(directory, Map.of("a", new Sizing(48 << 20, 1)));
    load = cluster.loadRows(LAYOUT, ROWS);
    scan = StorageCluster.createFullScan(StorageCluster.createVersion(LAYOUT, load));
    fillDisks();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fullDiskFreesDeletedSectionsWhichNoRestartLists(boolean isFormat1) throws IOException {
    if (isFormat1) {
      convertToFormat1();
    }
    long allocatedBytes = measureAllocatedBytes("a");
    cluster.deleteSections("a", load, 0, 2, 3);
    awaitAllocatedBytes("a", allocatedBytes * 2 / 5);
    restartNode();
    assertStoredBuckets(getInventory(), 1);

    cluster.getNode("a").disks().forEach(disk -> disk.setFault(DiskFault.NONE));
    List<SectionSource> sources =
        load.buckets().stream()
            .mapToObj(bucket -> new SectionSource(bucket, List.of("b")))
            .toList();
    cluster.call("a", new CopySections(load.loadId(), sources));
    cluster.stopNode("b");
    restartNode();
    assertExactRows(cluster.scanRows("a", scan));
  }

  @Test
  void crashBeforeTheHolesLosesNoSpace() throws IOException {
    long allocatedBytes = measureAllocatedBytes("a");
    new SectionEraser(findFile(), Set.of(3), account).writeTombstones();
    restartNode();
    assertStoredBuckets(getInventory(), 3);
    assertThat(getInventory().files()).singleElement().matches(FileInventory::needsCheck);

    cluster.call("a", new CheckFiles(cluster.beginRound("a"), List.of(load.loadId())));
    awaitAllocatedBytes("a", allocatedBytes * 2 / 5);
  }

  @Test
  void checkFreesSectionThatARepairHasSuperseded() throws IOException {
    long allocatedBytes = measureAllocatedBytes("a");
    Path part = cluster.listFiles("a").getFirst();
    byte[] partBytes = Files.readAllBytes(part);
    partBytes[partBytes.length / 2] ^= 1;
    Files.write(part, partBytes);
    restartNode();
    assertExactRows(cluster.scanRows("a", scan));
    List<SectionSource> sources =
        getInventory().suspectBuckets().stream()
            .mapToObj(bucket -> new SectionSource(bucket, List.of("b")))
            .toList();
    assertThat(sources).hasSize(1);
    cluster.getNode("a").disks().forEach(disk -> disk.setFault(DiskFault.NONE));
    cluster.call("a", new CopySections(load.loadId(), sources));
    assertThat(getInventory().files()).filteredOn(FileInventory::needsCheck).hasSize(1);

    cluster.call("a", new CheckFiles(cluster.beginRound("a"), List.of(load.loadId())));
    awaitAllocatedBytes("a", allocatedBytes * 9 / 8);
    cluster.stopNode("b");
    restartNode();
    assertExactRows(cluster.scanRows("a", scan));
  }

  @Test
  void openScanReadsErasedSectionsFromTheOtherReplica() throws IOException {
    // The read-ahead of node b is too small for the load.
    cluster.getNode("b").disks().forEach(disk -> disk.setMaxFreeBytes(0));
    BatchReader reader = cluster.getNode("b").storage().openScan(scan);
    long allocatedBytes = measureAllocatedBytes("b");
    cluster.deleteSections("b", load, 1, 2, 3);
    awaitAllocatedBytes("b", allocatedBytes * 3 / 5);

    assertExactRows(StorageCluster.readRows(reader, scan));
    assertStoredBuckets(cluster.listInventory("b").loads().getFirst(), 0);
  }

  @Test
  void checksumPassThatBeganBeforeTheHolesMarksNoSection() {
    SectionStore store = openStore();
    StripedFile file = findFile();
    List<Section> sections = store.listIntactSections();
    store.deleteSections(load.loadId(), bucket -> bucket % 2 == 0, false);
    assertThat(new SectionEraser(file, Set.of(1, 3), account).eraseSections()).isPositive();

    SectionVerifier verifier = new SectionVerifier(store, account);
    assertThat(verifier.verifyIndexes(file, sections)).map(Section::bucket).containsOnly(1, 3);
    assertThat(sections.stream().filter(section -> verifier.verifyChunks(section, Runnable::run)))
        .map(Section::bucket)
        .containsOnly(1, 3);
    assertStoredBuckets(store.describeLoad(load.loadId()), 1, 3);
  }

  @Test
  void fileWithAHardLinkIsNotChanged() throws IOException {
    Path link = Files.createLink(directory.resolve("backup"), cluster.listFiles("a").getFirst());
    byte[] expectedBytes = Files.readAllBytes(link);
    assertThat(new SectionEraser(findFile(), Set.of(3), account).eraseSections()).isZero();
    assertThat(link).hasBinaryContent(expectedBytes);
  }

  private static void assertStoredBuckets(LoadInventory inventory, Integer... buckets) {
    assertThat(inventory.buckets().stream()).containsExactly(buckets);
    assertThat(inventory.suspectBuckets().size()).isZero();
    assertThat(inventory.hasRetainedFiles()).isFalse();
  }

  private static void assertExactRows(List<List<Object>> rows) {
    assertThat(StorageCluster.countRows(rows))
        .isEqualTo(StorageCluster.countRows(StorageCluster.toRows(ROWS)));
  }

  private LoadInventory getInventory() {
    return cluster.listInventory("a").loads().getFirst();
  }

  private void restartNode() {
    cluster.getNode("a").storage().close();
    cluster.restartNode("a");
    fillDisks();
  }

  private void fillDisks() {
    cluster.getNode("a").disks().forEach(disk -> disk.setMaxFreeBytes(0));
    cluster.getNode("a").disks().forEach(disk -> disk.setFault(DiskFault.FULL));
  }

  private SectionStore openStore() {
    Sizing sizing = new Sizing(48 << 20, 1);
    return new SectionStore(
        new DiskSet(cluster.getNode("a").disks(), sizing), new StorageMemory(sizing, _ -> true));
  }

  private StripedFile findFile() {
    return openStore().getSection(load.loadId(), 0).file();
  }

  /** Replaces the file of node a. Those of the stored clusters are too small for holes. */
  private void convertToFormat1() throws IOException {
    StripedFile file = findFile();
    ByteOutput data = new ByteOutput();
    ByteOutput suffix = new ByteOutput();
    List<Section> sections = new ArrayList<>(openStore().listIntactSections());
    sections.sort(Comparator.comparingInt(Section::bucket));
    for (Section section : sections) {
      byte[] index = section.index().bytes();
      suffix.writeVarLong(section.bucket());
      suffix.writeVarLong(data.getSize());
      suffix.writeVarLong(index.length);
      suffix.writeBytes(index, 0, index.length);
      for (RowGroupIndex rowGroup : section.index().readRowGroups()) {
        for (int column = 0; column < rowGroup.getColumnCount(); column++) {
          long start = section.getChunkOffset(rowGroup.getNumber(), column);
          ByteRange range = new ByteRange(start, start + rowGroup.getChunkLength(column));
          data.writeBytes(file.startRead(List.of(range), account).get(), 0, range.getLength());
        }
      }
    }
    suffix.writeInt(suffix.getSize());
    suffix.writeInt(1);
    suffix.writeInt(KeyHasher.VERSION);
    suffix.writeInt(Checksums.compute(suffix.getData(), 0, suffix.getSize()));
    suffix.writeInt(SectionDirectory.MAGIC);
    data.writeBytes(suffix.getData(), 0, suffix.getSize());
    file.delete();
    Files.write(
        directory.resolve("a0/loads/" + load.loadId() + "-1-0of1.data"), data.toByteArray());
    restartNode();
  }

  private void awaitAllocatedBytes(String nodeId, long maxBytes) throws IOException {
    while (measureAllocatedBytes(nodeId) > maxBytes) {
      Clock.getSystemClock().sleep(Duration.ofMillis(10));
    }
  }

  private long measureAllocatedBytes(String nodeId) throws IOException {
    List<String> command = new ArrayList<>(List.of("stat", "--format=%b"));
    cluster.listFiles(nodeId).forEach(path -> command.add(path.toString()));
    try (var output = new ProcessBuilder(command).start().inputReader(UTF_8)) {
      return output.lines().mapToLong(blockCount -> 512 * Long.parseLong(blockCount)).sum();
    }
  }
}
