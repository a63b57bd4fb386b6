package dev.trivet.storage;

import static dev.trivet.storage.EventTable.LAYOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.SqlState;
import dev.trivet.io.Clock;
import dev.trivet.storage.table.FileInventory;
import dev.trivet.storage.table.StorageMessages.CompactLoads;
import dev.trivet.storage.table.StorageMessages.SectionSummary;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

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
  void rewriteThatDoesNotFitRunsOnceItFits() throws IOException {
    List<Path> oldParts = cluster.listFiles("a");
    setMaxFreeBytes(1000);
    cluster.deleteSections("a", load, 0, 1);
    Clock.getSystemClock().sleep(Duration.ofMillis(200));
    assertThat(cluster.listFiles("a")).hasSameElementsAs(oldParts);
    setMaxFreeBytes(Long.MAX_VALUE);
    while (oldParts.stream().anyMatch(Files::exists)) {
      Clock.getSystemClock().sleep(Duration.ofMillis(1));
    }
    assertThat(listFiles("a", load.loadId()).getFirst().buckets().stream()).containsExactly(2, 3);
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
