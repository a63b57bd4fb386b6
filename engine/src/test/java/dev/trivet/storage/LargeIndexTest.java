package dev.trivet.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Sizing;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.file.DiskSet;
import dev.trivet.storage.file.SectionStore;
import dev.trivet.storage.file.StorageMemory;
import dev.trivet.storage.format.ChunkIndex;
import dev.trivet.storage.format.ColumnReference;
import dev.trivet.storage.format.PageBounds;
import dev.trivet.storage.format.SectionIndex;
import dev.trivet.storage.table.StorageMessages.CopySections;
import dev.trivet.storage.table.StorageMessages.SealedSections;
import dev.trivet.storage.table.StorageMessages.SectionSource;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever index a worker can commit, it can open again, and another worker can copy. */
class LargeIndexTest {
  private static final long LOAD_ID = 1;
  private static final Sizing SIZING = new Sizing(1 << 30, 1);

  @Test
  void copiesASectionWhoseIndexExceedsAMessage(@TempDir Path directory) {
    SectionIndex index = createPaddedIndex(Transport.MAX_FRAME_BYTES);
    try (StorageCluster cluster = new StorageCluster(directory)) {
      writeSections(openStore(cluster.getNode("a").disks()), index, 1);
      cluster.restartNode("a");

      SealedSections copied =
          cluster.call("c", new CopySections(LOAD_ID, List.of(new SectionSource(0, List.of("a")))));

      assertThat(copied.sections().getFirst().checksum()).isEqualTo(index.computeChecksum());
    }
  }

  @Test
  @Tag("external")
  void opensAFileWhoseIndexesExceedAGigabyte(@TempDir Path directory) {
    List<Disk> disks = List.of(new Disk(directory));

    writeSections(openStore(disks), createPaddedIndex(8 << 20), 129);

    assertThat(openStore(disks).listIntactSections()).hasSize(129);
  }

  private static SectionStore openStore(List<Disk> disks) {
    return new SectionStore(new DiskSet(disks, SIZING), new StorageMemory(SIZING, _ -> true));
  }

  private static void writeSections(SectionStore store, SectionIndex index, int sectionCount) {
    store.writeFile(
        LOAD_ID,
        new IoAccount(),
        file -> {
          for (int bucket = 0; bucket < sectionCount; bucket++) {
            file.addChunk(0, new byte[1]);
            file.endSection(bucket, index);
          }
        });
  }

  /** Returns the index of one row in a chunk of one zero byte, with unused bytes in its entry. */
  private static SectionIndex createPaddedIndex(int paddingBytes) {
    ByteOutput entry = new ByteOutput();
    ChunkIndex.create(ColumnReference.NONE, new byte[1], new int[] {0, 1}, PageBounds.UNKNOWN)
        .write(entry);
    ByteOutput index = new ByteOutput();
    // The row count, the column count, the chunk's length and the entry's length.
    IntStream.of(1, 1, 1, entry.getSize() + paddingBytes).forEach(index::writeVarLong);
    index.writeBytes(entry.getData(), 0, entry.getSize());
    return new SectionIndex(Arrays.copyOf(index.toByteArray(), index.getSize() + paddingBytes));
  }
}
