package dev.trivet.storage.format;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.storage.table.StorageMessages.SectionSummary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The entries of a section's row groups, one after another. It stays in memory in this serialized
 * form, about 12 bytes a page, so that a scan reads no metadata from disk. It has no file offsets,
 * so the same bytes serve every replica.
 *
 * <p>A header precedes the entries: a zero byte, with which no entry starts, and a version. A
 * section from format 1 has none, also after it was copied; only its row groups are sorted.
 */
public record SectionIndex(byte[] bytes) {
  private static final byte[] HEADER = {0, 2};

  public static final int HEADER_BYTES = HEADER.length;

  /** With its chunk offsets, an index must fit one array. This is 13 billion rows of 14 columns. */
  private static final int MAX_BYTES = 1 << 30;

  /** Collects the entries of a section that is sorted as a whole. */
  public static final class Builder {
    private final ByteOutput output = new ByteOutput();

    public Builder() {
      output.writeBytes(HEADER, 0, HEADER.length);
    }

    public void addRowGroup(byte[] entry) {
      if (entry.length > MAX_BYTES - output.getSize()) {
        throw new TrivetException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "the index of one bucket exceeds %d bytes; divide the rows among several loads"
                .formatted(MAX_BYTES));
      }
      output.writeBytes(entry, 0, entry.length);
    }

    public SectionIndex build() {
      return new SectionIndex(output.toByteArray());
    }
  }

  /** Returns whether the header of an index is at {@code data[start]}. */
  public static boolean hasHeader(byte[] data, int start) {
    return start <= data.length - HEADER_BYTES
        && Arrays.equals(data, start, start + HEADER_BYTES, HEADER, 0, HEADER_BYTES);
  }

  public boolean isFromFormat1() {
    return bytes[0] != HEADER[0];
  }

  /** Returns a checksum that covers the data too, because the index has each block's checksum. */
  public int computeChecksum() {
    return Checksums.compute(bytes, 0, bytes.length);
  }

  public List<RowGroupIndex> readRowGroups() {
    List<RowGroupIndex> rowGroups = new ArrayList<>();
    ByteInput input = new ByteInput(bytes, isFromFormat1() ? 0 : HEADER.length);
    while (input.getPosition() < bytes.length) {
      rowGroups.add(new RowGroupIndex(rowGroups.size(), bytes, input));
    }
    return rowGroups;
  }

  /** Returns the bytes that the section and this index take in a file. */
  public long getFileBytes() {
    return Arrays.stream(summarize(0).columnBytes()).sum() + bytes.length;
  }

  public SectionSummary summarize(int bucket) {
    List<RowGroupIndex> rowGroups = readRowGroups();
    long rowCount = 0;
    long[] columnBytes = new long[rowGroups.getFirst().getColumnCount()];
    for (RowGroupIndex rowGroup : rowGroups) {
      rowCount += rowGroup.getRowCount();
      for (int column = 0; column < columnBytes.length; column++) {
        columnBytes[column] += rowGroup.getChunkLength(column);
      }
    }
    int[] referenceIndexes = new int[columnBytes.length];
    Arrays.setAll(
        referenceIndexes, column -> rowGroups.getFirst().getChunk(column).reference().column());
    return new SectionSummary(bucket, rowCount, computeChecksum(), columnBytes, referenceIndexes);
  }
}
