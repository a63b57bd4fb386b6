package dev.trivet.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.io.Clock;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Sizing;
import dev.trivet.io.TokenBucket;
import dev.trivet.io.disk.Disk;
import dev.trivet.knownbugs.ExpectedFailure;
import dev.trivet.storage.file.DiskSet;
import dev.trivet.storage.file.FileRecovery;
import dev.trivet.storage.file.Section;
import dev.trivet.storage.file.SectionDirectory;
import dev.trivet.storage.file.SectionStore;
import dev.trivet.storage.file.StorageMemory;
import dev.trivet.storage.file.StripedFile;
import dev.trivet.storage.format.ChunkIndex;
import dev.trivet.storage.repair.DirectoryRecovery;
import dev.trivet.storage.repair.EntrySequence;
import dev.trivet.storage.repair.ReplicaReader.SliceAddress;
import dev.trivet.storage.repair.RetainedBlockReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damages the directories of data files that earlier releases wrote. */
class OldFormatRecoveryTest {
  private static final Path STORED_CLUSTERS = Path.of("src/test/stored-clusters");
  private static final String FORMAT_1_FILE =
      "format-1/worker-1/disk-0/loads/544-1799341458695011-0of1.data";
  private static final String FORMAT_2_FILE =
      "format-4/worker-0/disk-0/loads/4911234898712480850-1799412499867029-0of2.data";
  private static final String FORMAT_3_FILE =
      "format-5/worker-1/disk-0/loads/7952540562334494671-1799482730881020-0of1.data";

  /** The trailer and several records of the directory. */
  private static final int SUFFIX_BYTES = 60;

  @TempDir private Path directory;
  private final IoAccount account = new IoAccount();
  private Disk disk;
  private Path path;
  private byte[] originalBytes;
  private StripedFile file;
  private List<Section> sections;

  @Test
  void oneDamagedByteOfAFormat2DirectoryIsCorrected() throws IOException {
    copyFile(FORMAT_2_FILE);
    for (int distance = 1; distance <= SUFFIX_BYTES; distance++) {
      byte[] bytes = originalBytes.clone();
      bytes[bytes.length - distance] ^= (byte) (distance * 3);
      Files.write(path, bytes);
      Section recovered = recoverLastSection().orElseThrow();
      assertThat(recovered.index().bytes()).isEqualTo(sections.getLast().index().bytes());
      assertThat(recovered.chunkOffsets()).isDeepEqualTo(sections.getLast().chunkOffsets());

      bytes[bytes.length - distance - 1] ^= 1;
      Files.write(path, bytes);
      assertThat(recoverLastSection()).isEmpty();
    }
  }

  @Test
  void entriesOfAFormat2FileWithoutItsDirectoryAreFound() throws IOException {
    copyFile(FORMAT_2_FILE);
    truncateFile();

    EntrySequence entries = EntrySequence.readEntries(file, account);

    assertThat(entries.indexes()).hasSameSizeAs(sections);
    for (int index = 0; index < sections.size(); index++) {
      Section found = entries.createSection(index, 0);
      assertThat(found.index().bytes()).isEqualTo(sections.get(index).index().bytes());
      assertThat(found.chunkOffsets()).isDeepEqualTo(sections.get(index).chunkOffsets());
    }
  }

  /** The truncation takes the end of the last entry too. */
  @Test
  void sectionOfATruncatedFormat2FileIsRecovered() throws IOException {
    copyFile(FORMAT_2_FILE);
    int directoryBytes =
        new ByteInput(originalBytes, originalBytes.length - SectionDirectory.TRAILER_BYTES)
            .readInt();
    Files.write(
        path, Arrays.copyOf(originalBytes, originalBytes.length - directoryBytes - SUFFIX_BYTES));
    assertThat(EntrySequence.readEntries(file, account).indexes()).isEmpty();
    ExpectedFailure.assertBugShows(
        6,
        "Expecting Optional to contain a value",
        () -> assertThat(recoverLastSection()).isPresent());
  }

  @Test
  void theBackupOfAFormat3FileIsFound() throws IOException {
    copyFile(FORMAT_3_FILE);
    truncateFile();
    assertThat(recoverLastSection().orElseThrow().chunkOffsets())
        .isDeepEqualTo(sections.getLast().chunkOffsets());
  }

  @Test
  void offsetsOfAFormat1FileAreRecomputed() throws IOException {
    copyFile(FORMAT_1_FILE);
    truncateFile();
    Sizing sizing = new Sizing(48 << 20, 1);
    SectionStore store =
        new SectionStore(new DiskSet(List.of(disk), sizing), new StorageMemory(sizing, _ -> true));
    RetainedBlockReader reader = new RetainedBlockReader(store, sizing.getColumnBufferBytes());
    for (Section section : sections) {
      ChunkIndex chunk = section.index().readRowGroups().getFirst().getChunk(0);
      SliceAddress header = new SliceAddress(0, 0, new int[] {ChunkIndex.HEADER_BLOCK});
      int start = (int) section.getChunkOffset(0, 0);
      assertThat(
              reader.readSlice(file.loadId(), section.bucket(), section.index(), header, account))
          .startsWith(Arrays.copyOfRange(originalBytes, start, start + chunk.getBlockLength(0)));
    }
  }

  private void copyFile(String name) throws IOException {
    Path source = STORED_CLUSTERS.resolve(name);
    path =
        Files.createDirectories(directory.resolve(StripedFile.DIRECTORY))
            .resolve(source.getFileName());
    originalBytes = Files.readAllBytes(Files.copy(source, path));
    disk = new Disk(directory, Clock.getSystemClock(), TokenBucket.UNLIMITED, 0);
    file = new FileRecovery(List.of(disk)).findFiles().iterator().next();
    sections = new SectionDirectory(file, account).readContents().sections();
  }

  private void truncateFile() throws IOException {
    Files.write(path, Arrays.copyOf(originalBytes, originalBytes.length - SUFFIX_BYTES));
  }

  private Optional<Section> recoverLastSection() {
    return new DirectoryRecovery(file, account).findSection(sections.getLast().bucket());
  }
}
