package dev.trivet.storage.repair;

import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.io.IoAccount;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.storage.file.Section;
import dev.trivet.storage.file.SectionDirectory;
import dev.trivet.storage.file.StripedFile;
import dev.trivet.storage.format.ByteRange;
import dev.trivet.storage.format.SectionIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The section entries of a file whose directory is lost. They follow the chunks in ascending order
 * of their buckets, so their chunk lengths add up to the offset of the first. Nothing here verifies
 * an entry's page bounds.
 */
public record EntrySequence(StripedFile file, List<SectionIndex> indexes, List<long[][]> offsets) {
  /** Covers the entries of a file of about 1 GB. */
  private static final int MAX_SUFFIX_BYTES = 4 << 20;

  /** Returns an empty sequence unless all entries are complete. Throws if a read fails. */
  public static EntrySequence readEntries(StripedFile file, IoAccount account) {
    long size = file.readSize();
    ByteRange range = new ByteRange(Math.max(0, size - MAX_SUFFIX_BYTES), size);
    byte[] data = Arrays.copyOf(file.startRead(List.of(range), account).get(), range.getLength());
    for (int start = 0; start < data.length; start++) {
      TimeSlice.checkpoint();
      if (startsWithIndexHeader(data, start)) {
        EntrySequence sequence = new EntrySequence(file, new ArrayList<>(), new ArrayList<>());
        if (sequence.tryAddEntries(data, start, range.start() + start)) {
          return sequence;
        }
      }
    }
    return new EntrySequence(file, List.of(), List.of());
  }

  public Section createSection(int entryIndex, int bucket) {
    return new Section(bucket, indexes.get(entryIndex), file, offsets.get(entryIndex));
  }

  /** An entry starts with the length of its index, as a variable-length integer. */
  private static boolean startsWithIndexHeader(byte[] data, int start) {
    int position = start;
    while (position < Math.min(data.length, start + Integer.BYTES) && data[position] < 0) {
      position++;
    }
    return SectionIndex.hasHeader(data, position + 1);
  }

  private boolean tryAddEntries(byte[] data, int start, long expectedChunkBytes) {
    ByteInput input = new ByteInput(data, start);
    long chunkBytes = 0;
    try {
      while (chunkBytes < expectedChunkBytes) {
        chunkBytes += addEntry(data, input, expectedChunkBytes);
      }
    } catch (IndexOutOfBoundsException | ArithmeticException | IllegalArgumentException _) {
      return false;
    }
    return chunkBytes == expectedChunkBytes && !indexes.isEmpty();
  }

  /** Returns the bytes of the entry's chunks. It allocates only for counts that it has verified. */
  private long addEntry(byte[] data, ByteInput input, long chunkEnd) {
    int indexLength = input.readVarInt();
    int indexStart = input.getPosition();
    checkEntry(SectionIndex.hasHeader(data, indexStart));
    ByteInput index = new ByteInput(data, indexStart + SectionIndex.HEADER_BYTES);
    input.skipBytes(indexLength);
    int indexEnd = input.getPosition();
    int columnCount = input.readVarInt();
    int rowGroupCount = input.readVarInt();
    checkEntry(columnCount > 0 && rowGroupCount > 0);
    long chunkBytes = 0;
    for (int rowGroup = 0; rowGroup < rowGroupCount; rowGroup++) {
      checkEntry(index.readVarInt() > 0 && index.readVarInt() == columnCount);
      for (int column = 0; column < columnCount; column++) {
        int chunkLength = index.readVarInt();
        int entryLength = index.readVarInt();
        checkEntry(chunkLength >= 0 && entryLength >= 0);
        checkEntry(entryLength <= indexEnd - index.getPosition());
        index.skipBytes(entryLength);
        chunkBytes += chunkLength;
      }
    }
    checkEntry(index.getPosition() == indexEnd);
    long[][] chunkOffsets = new long[columnCount][rowGroupCount];
    SectionDirectory.readChunkOffsets(input, chunkOffsets);
    checkEntry(
        Arrays.stream(chunkOffsets)
            .flatMapToLong(Arrays::stream)
            .allMatch(offset -> offset >= 0 && offset <= chunkEnd));
    indexes.add(new SectionIndex(Arrays.copyOfRange(data, indexStart, indexEnd)));
    offsets.add(chunkOffsets);
    return chunkBytes;
  }

  private static void checkEntry(boolean isValid) {
    if (!isValid) {
      throw new IllegalArgumentException("the bytes are no section entry");
    }
  }
}
