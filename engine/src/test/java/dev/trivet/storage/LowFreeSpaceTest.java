package dev.trivet.storage;

import static dev.trivet.storage.EventTable.LAYOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.SqlState;
import dev.trivet.io.Clock;
import dev.trivet.storage.StorageMessages.CompactLoads;
import dev.trivet.storage.StorageMessages.CopySections;
import dev.trivet.storage.StorageMessages.SectionSource;
import dev.trivet.storage.StorageMessages.SectionSummary;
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
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class LowFreeSpaceTest {
  private static final long MERGED_LOAD_ID = 99;

  private StorageCluster cluster;
  private StoredLoad load;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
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

  @Test
  void rewriteThatDoesNotFitIsListedAndRunsOnceItFits() {
    setMaxFreeBytes(1000);
    cluster.deleteSections("a", load, 0, 1);
    awaitRewriteState(true);
    setMaxFreeBytes(Long.MAX_VALUE);
    awaitRewriteState(false);
    assertThat(listFiles("a", load.loadId()).getFirst().buckets().stream()).containsExactly(2, 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyRestoresADeletedSectionInPlaceUnlessItIsDamaged(boolean isDamaged) throws IOException {
    setMaxFreeBytes(1000);
    cluster.deleteSections("a", load, 0, 1);
    awaitRewriteState(true);
    for (Path part : cluster.listFiles("a")) {
      if (isDamaged && part.getFileName().toString().contains("-0of")) {
        byte[] bytes = Files.readAllBytes(part);
        bytes[0] ^= 1;
        Files.write(part, bytes, StandardOpenOption.WRITE);
      }
    }
    List<SectionSource> sources =
        List.of(new SectionSource(0, List.of("b")), new SectionSource(1, List.of("b")));
    cluster.call("a", new CopySections(load.loadId(), sources));

    assertThat(listFiles("a", load.loadId())).hasSize(isDamaged ? 2 : 1);
    awaitRewriteState(isDamaged);
    cluster.stopNode("b");
    assertThat(
            cluster.scanRows(
                "a", StorageCluster.createFullScan(StorageCluster.createVersion(LAYOUT, load))))
        .hasSize((int) load.rowCount());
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

  private void awaitRewriteState(boolean isPending) {
    while (listFiles("a", load.loadId()).stream().anyMatch(file -> file.unusedBytes() > 0)
        != isPending) {
      Clock.getSystemClock().sleep(Duration.ofMillis(1));
    }
  }
}
