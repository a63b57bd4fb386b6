package dev.trivet.storage.repair;

import static dev.trivet.storage.EventTable.LAYOUT;
import static dev.trivet.storage.StorageCluster.countRows;
import static dev.trivet.storage.StorageCluster.createFullScan;
import static dev.trivet.storage.StorageCluster.createVersion;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.Batch;
import dev.trivet.io.Sizing;
import dev.trivet.storage.EventTable;
import dev.trivet.storage.StorageCluster;
import dev.trivet.storage.file.DiskSet;
import dev.trivet.storage.file.Section;
import dev.trivet.storage.file.SectionStore;
import dev.trivet.storage.file.Slice;
import dev.trivet.storage.file.StorageMemory;
import dev.trivet.storage.file.StripedFile;
import dev.trivet.storage.format.ByteRange;
import dev.trivet.storage.format.RowGroupIndex;
import dev.trivet.storage.table.BucketSet;
import dev.trivet.storage.table.StorageMessages.CopySections;
import dev.trivet.storage.table.StorageMessages.SectionSource;
import dev.trivet.storage.table.StoredLoad;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A copy takes the block that node b has lost from a striped file without any intact entry. */
class RetainedBlockReaderTest {
  /** The last bucket in the file of bucket 0. */
  private int lastBucket = 3;

  private Batch rows = EventTable.createRows(0, 60_000);
  private StorageCluster cluster;
  private StoredLoad load;

  @BeforeEach
  void loadRows(@TempDir Path directory) {
    // With this memory, a file consists of several column buffers.
    Sizing sizing = new Sizing(1 << 20, 1);
    cluster = new StorageCluster(directory, Map.of("a", sizing, "c", sizing));
    load = cluster.loadRows(LAYOUT, rows);
    assertThat(readSection("a", 0).file().readSize())
        .isGreaterThan(2 * sizing.getColumnBufferBytes());
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  /** A seal writes the file of node a, and a copy writes that of node c. */
  @ParameterizedTest
  @CsvSource({"a, 0, 2", "a, 2, 0", "a, 3, 3", "c, 1, 3", "c, 3, 1"})
  void copyRecomputesTheOffset(String nodeId, int bucket, int column) throws IOException {
    copySections(nodeId, load.buckets());
    damageBytes("b", findPageRange("b", bucket, column));
    damageEntriesAndRestart(nodeId);

    copySections(nodeId, BucketSet.of(load.buckets().stream().filter(other -> other != bucket)));
    copySections(nodeId, load.buckets());
    cluster.stopNode("b");
    assertThat(countRows(cluster.scanRows(nodeId, createFullScan(createVersion(LAYOUT, load)))))
        .isEqualTo(countRows(StorageCluster.toRows(rows)));
  }

  @Test
  void copyRecomputesTheOffsetInOneHalfOfALargeCopy() throws IOException {
    rows = EventTable.createRows(0, 400_000);
    load = cluster.loadRows(LAYOUT, rows);
    lastBucket = 1;
    copyRecomputesTheOffset("c", 1, 3);
  }

  @Test
  void copyFailsIfTheRetainedBlockIsDamagedToo() throws IOException {
    damageBytes("a", findPageRange("a", 0, 0));
    damageBytes("b", findPageRange("b", 0, 0));
    damageEntriesAndRestart("a");

    copySections("a", BucketSet.of(load.buckets().stream().skip(1)));
    assertThatThrownBy(() -> copySections("a", load.buckets()))
        .hasMessageContaining("b=wrong checksum");
  }

  private void damageEntriesAndRestart(String nodeId) throws IOException {
    Section last = readSection(nodeId, lastBucket);
    RowGroupIndex rowGroup = last.index().readRowGroups().getLast();
    int column = rowGroup.getColumnCount() - 1;
    long chunksEnd =
        last.getChunkOffset(rowGroup.getNumber(), column) + rowGroup.getChunkLength(column);
    damageBytes(nodeId, new ByteRange(chunksEnd, last.file().readSize()));
    cluster.restartNode(nodeId);
  }

  private ByteRange findPageRange(String nodeId, int bucket, int column) {
    Section section = readSection(nodeId, bucket);
    return new Slice(section.index().readRowGroups().getLast(), column, new int[] {0, 1})
        .getEnclosingRange(section);
  }

  private Section readSection(String nodeId, int bucket) {
    Sizing sizing = new Sizing(1 << 20, 1);
    DiskSet disks = new DiskSet(cluster.getNode(nodeId).disks(), sizing);
    return new SectionStore(disks, new StorageMemory(sizing, _ -> true))
        .getSection(load.loadId(), bucket);
  }

  private void damageBytes(String nodeId, ByteRange range) throws IOException {
    StripedFile file = readSection(nodeId, 0).file();
    for (int part : file.parts().keySet()) {
      Path path =
          Objects.requireNonNull(file.parts().get(part)).getRoot().resolve(file.getPartName(part));
      byte[] bytes = Files.readAllBytes(path);
      for (var span : file.findSpans(List.of(range), part)) {
        for (int i = 0; i < span.length(); i++) {
          bytes[(int) span.position() + i] ^= 1;
        }
      }
      Files.write(path, bytes);
    }
  }

  private void copySections(String nodeId, BucketSet buckets) {
    List<SectionSource> sources =
        buckets.stream()
            .mapToObj(bucket -> new SectionSource(bucket, List.of("b", nodeId)))
            .toList();
    cluster.call(nodeId, new CopySections(load.loadId(), sources));
  }
}
