package dev.trivet.storage.repair;

import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.io.IoAccount;
import dev.trivet.storage.file.DiskSet;
import dev.trivet.storage.file.Section;
import dev.trivet.storage.file.SectionDirectory;
import dev.trivet.storage.file.StripedFile;
import dev.trivet.storage.format.ByteRange;
import dev.trivet.storage.format.RowGroupIndex;
import dev.trivet.storage.format.SectionIndex;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Finds a section's entry in a file whose {@link SectionDirectory} is unreadable. The entry starts
 * with the index, which is equal on all replicas. The chunk offsets that follow have no checksum
 * without the directory, but a wrong one fails the checksums of its blocks.
 */
record SectionEntrySearch(StripedFile file, IoAccount account) {
  private static final int PIECE_BYTES = 1 << 20;
  private static final int SECTOR_BYTES = 4096;
  private static final int MAX_VAR_LONG_BYTES = 10;

  /** The bytes after an entry within which a file ends: later entries, directory and trailer. */
  private static final long MAX_SUFFIX_BYTES = 64 << 20;

  /** Tests {@code data[index]}, which is the byte at {@code offset} of the file. */
  interface Matcher<T> {
    Optional<T> findMatch(byte[] data, int index, long offset);
  }

  Optional<Section> findSection(int bucket, SectionIndex index) {
    List<RowGroupIndex> rowGroups = index.readRowGroups();
    long[][] chunkOffsets = new long[rowGroups.getFirst().getColumnCount()][rowGroups.size()];
    Section section = new Section(bucket, index, file, chunkOffsets);
    ByteOutput prefix = new ByteOutput();
    SectionDirectory.writeEntryPrefix(section, prefix);
    int prefixBytes = prefix.getSize();
    int maxEntryBytes = prefixBytes + chunkOffsets.length * rowGroups.size() * MAX_VAR_LONG_BYTES;
    return findLastMatch(
        maxEntryBytes,
        (data, start, _) -> {
          if (!Arrays.equals(data, start, start + prefixBytes, prefix.getData(), 0, prefixBytes)) {
            return Optional.empty();
          }
          // The zeros after the copy end any variable-length integer that damage has extended.
          byte[] offsets = new byte[2 * (maxEntryBytes - prefixBytes)];
          System.arraycopy(data, start + prefixBytes, offsets, 0, maxEntryBytes - prefixBytes);
          SectionDirectory.readChunkOffsets(new ByteInput(offsets, 0), chunkOffsets);
          long fileEnd = findFileEnd();
          for (long[] column : chunkOffsets) {
            Arrays.setAll(column, rowGroup -> Math.clamp(column[rowGroup], 0, fileEnd));
          }
          return Optional.of(section);
        });
  }

  /** Searches piece by piece from the end. {@code matcher} may read {@code maxMatchBytes}. */
  <T> Optional<T> findLastMatch(int maxMatchBytes, Matcher<T> matcher) {
    int stepBytes = Math.max(PIECE_BYTES, maxMatchBytes);
    long fileEnd = findFileEnd();
    long searchStart = Math.max(0, fileEnd - MAX_SUFFIX_BYTES - maxMatchBytes);
    for (long end = fileEnd; end > searchStart; end -= stepBytes) {
      long start = Math.max(searchStart, end - stepBytes);
      byte[] data = new byte[(int) (end - start) + maxMatchBytes + ByteInput.PADDING_BYTES];
      copyReadableBytes(new ByteRange(start, Math.min(fileEnd, end + maxMatchBytes)), data, 0);
      for (int i = 0; i < end - start; i++) {
        Optional<T> match = matcher.findMatch(data, i, start + i);
        if (match.isPresent()) {
          return match;
        }
      }
    }
    return Optional.empty();
  }

  /** Returns the offset after the last byte that exists, also if a part is missing or truncated. */
  private long findFileEnd() {
    long end = 0;
    for (var part : file.parts().entrySet()) {
      String name = file.getPartName(part.getKey());
      long lastOffset = DiskSet.tryRead(() -> part.getValue().getFileSize(name)).orElse(0L) - 1;
      if (lastOffset >= 0) {
        long stripe = lastOffset / file.stripeBytes() * file.partCount() + part.getKey();
        end = Math.max(end, stripe * file.stripeBytes() + lastOffset % file.stripeBytes() + 1);
      }
    }
    return end;
  }

  /** Copies {@code range} to {@code data[offset]}, except for the sectors whose read fails. */
  private void copyReadableBytes(ByteRange range, byte[] data, int offset) {
    Optional<byte[]> bytes = DiskSet.tryRead(() -> file.startRead(List.of(range), account).get());
    long firstSector = range.start() / SECTOR_BYTES;
    long lastSector = (range.end() - 1) / SECTOR_BYTES;
    if (bytes.isPresent()) {
      System.arraycopy(bytes.get(), 0, data, offset, range.getLength());
    } else if (firstSector < lastSector) {
      long middle = (firstSector + lastSector + 1) / 2 * SECTOR_BYTES;
      ByteRange firstHalf = new ByteRange(range.start(), middle);
      copyReadableBytes(firstHalf, data, offset);
      copyReadableBytes(new ByteRange(middle, range.end()), data, offset + firstHalf.getLength());
    }
  }
}
