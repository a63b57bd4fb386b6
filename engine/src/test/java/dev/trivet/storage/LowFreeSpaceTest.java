package dev.trivet.storage;

import static dev.trivet.storage.EventTable.LAYOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.SqlState;
import dev.trivet.io.Clock;
import dev.trivet.storage.scan.ScanRequest;
import dev.trivet.storage.table.FileInventory;
import dev.trivet.storage.table.StorageMessages.CompactLoads;
import dev.trivet.storage.table.StorageMessages.CopySections;
import dev.trivet.storage.table.StorageMessages.SectionSource;
import dev.trivet.storage.table.StorageMessages.SectionSummary;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class LowFreeSpaceTest {
  private static final long MERGED_LOAD_ID = 99;

  @TempDir private Path directory;
  private StorageCluster cluster;
  private StoredLoad load;

  @BeforeEach
  void startCluster() {
    cluster = new StorageCluster(directory);
    load = cluster.loadRows(LAYOUT, EventTable.createRows(0, 80_000));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void compactionStagesOnlyTheBucketsThatFitAndWritesTheSameSections() {
    setMaxFreeBytes(1_000_000);
    assertThat(compactLoad("a")).hasSize(StorageCluster.BUCKET_COUNT).isEqualTo(compactLoad("b"));
    assertThat(listFiles("a", MERGED_LOAD_ID)).hasSizeGreaterThan(1);
    assertThat(listFiles("b", MERGED_LOAD_ID)).hasSize(1);
  }

  @Test
  void compactionFailsBeforeOneBucketFillsTheDisks() {
    setMaxFreeBytes(100_000);
    assertThatThrownBy(() -> compactLoad("a"))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.DISK_FULL)
        .hasMessageContaining("the staged rows of bucket 0");
    assertThat(cluster.listInventory("a").stagedLoadIds()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rewriteThatDoesNotFitRunsOnceItFits(boolean hasHoles) throws IOException {
    List<Path> oldParts = cluster.listFiles("a");
    StoredLoad small = deleteSectionsOnFullDisks(hasHoles);
    assertThat(cluster.listFiles("a"))
        .filteredOn(part -> !part.getFileName().toString().startsWith(small.loadId() + "-"))
        .hasSameElementsAs(oldParts);
    setMaxFreeBytes(Long.MAX_VALUE);
    awaitDeletion(oldParts);
    assertThat(listFiles("a", load.loadId()).getFirst().buckets().stream()).containsExactly(2, 3);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "false, true"})
  void deletedSectionsReturnBeforeTheRewrite(boolean hasHoles, boolean isDamaged)
      throws IOException {
    ScanRequest scan = StorageCluster.createFullScan(StorageCluster.createVersion(LAYOUT, load));
    var expected = StorageCluster.countRows(cluster.scanRows("a", scan));
    deleteSectionsOnFullDisks(hasHoles);
    if (isDamaged) {
      Path firstPart =
          cluster.listFiles("a").stream()
              .filter(part -> part.getFileName().toString().matches(load.loadId() + "-.*-0of.*"))
              .findFirst()
              .orElseThrow();
      byte[] bytes = Files.readAllBytes(firstPart);
      bytes[0] ^= 1;
      Files.write(firstPart, bytes, StandardOpenOption.WRITE);
    }
    List<SectionSource> sources =
        List.of(new SectionSource(0, List.of("b")), new SectionSource(1, List.of("b")));
    cluster.call("a", new CopySections(load.loadId(), sources));
    cluster.stopNode("b");
    assertThat(StorageCluster.countRows(cluster.scanRows("a", scan))).isEqualTo(expected);
  }

  @Test
  void sectionsThatFillASmallDiskAreFreedWithoutHolesOrFreeSpace() throws IOException {
    List<Path> otherParts = cluster.listFiles("a");
    setMaxFreeBytes(listFiles("a", load.loadId()).getFirst().getLiveBytes());
    StoredLoad large = cluster.loadRows(LAYOUT, EventTable.createRows(0, 80_000));
    List<Path> parts =
        cluster.listFiles("a").stream().filter(part -> !otherParts.contains(part)).toList();
    long fullBytes = sumFileBytes(parts);
    preventHoles();
    setMaxFreeBytes(0);
    cluster.deleteSections("a", large, 0, 2);
    while (sumFileBytes(parts) > 0.55 * fullBytes) {
      Clock.getSystemClock().sleep(Duration.ofMillis(1));
    }
    assertThat(
            listFiles("a", large.loadId()).stream().flatMapToInt(file -> file.buckets().stream()))
        .containsExactlyInAnyOrder(1, 3);
  }

  /**
   * The rewriter works in order, so a later rewrite shows that it has skipped that of the load.
   * Returns the load of that later rewrite.
   */
  private StoredLoad deleteSectionsOnFullDisks(boolean hasHoles) throws IOException {
    List<Path> oldParts = cluster.listFiles("a");
    StoredLoad small = cluster.loadRows(LAYOUT, EventTable.createRows(0, 100));
    if (!hasHoles) {
      preventHoles();
    }
    List<Path> smallParts =
        cluster.listFiles("a").stream().filter(part -> !oldParts.contains(part)).toList();
    setMaxFreeBytes(20_000);
    cluster.deleteSections("a", load, 0, 1);
    cluster.deleteSections("a", small, 0, 1);
    awaitDeletion(smallParts);
    return small;
  }

  /** A worker does not change a file that has a second hard link. */
  private void preventHoles() throws IOException {
    for (Path part : cluster.listFiles("a")) {
      Files.createLink(directory.resolve(part.getFileName()), part);
    }
  }

  private static long sumFileBytes(List<Path> parts) {
    return parts.stream().mapToLong(part -> part.toFile().length()).sum();
  }

  private static void awaitDeletion(List<Path> parts) {
    while (parts.stream().anyMatch(Files::exists)) {
      Clock.getSystemClock().sleep(Duration.ofMillis(1));
    }
  }

  private void setMaxFreeBytes(long bytesPerDisk) {
    cluster.getNode("a").disks().forEach(disk -> disk.setMaxFreeBytes(bytesPerDisk));
  }

  /** Returns the checksums of the new sections. */
  private List<Integer> compactLoad(String nodeId) {
    int[] buckets = load.buckets().stream().toArray();
    TableVersion source = StorageCluster.createVersion(LAYOUT, load);
    return cluster
        .call(
            nodeId, new CompactLoads(MERGED_LOAD_ID, LAYOUT, source, buckets, buckets.length, 1e9))
        .sections()
        .stream()
        .map(SectionSummary::checksum)
        .toList();
  }

  private List<FileInventory> listFiles(String nodeId, long loadId) {
    return cluster.listInventory(nodeId).loads().stream()
        .filter(stored -> stored.loadId() == loadId)
        .flatMap(stored -> stored.files().stream())
        .toList();
  }
}
