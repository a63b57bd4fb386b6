package dev.trivet.storage;

import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.storage.StorageMessages.SectionSummary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The entries of a section's row groups, one after another. It stays in memory in this serialized
 * form, about 12 bytes a page, so that a scan reads no metadata from disk. It has no file offsets,
 * so the same bytes serve every replica.
 */
record SectionIndex(byte[] bytes) {
  /** Returns a checksum that covers the data too, because the index has each block's checksum. */
  int computeChecksum() {
    return Checksums.compute(bytes, 0, bytes.length);
  }

  List<RowGroupIndex> readRowGroups() {
    List<RowGroupIndex> rowGroups = new ArrayList<>();
    ByteInput input = new ByteInput(bytes, 0);
    while (input.getPosition() < bytes.length) {
      rowGroups.add(new RowGroupIndex(rowGroups.size(), bytes, input));
    }
    return rowGroups;
  }

  /** Returns the bytes that the section and this index take in a file. */
  long getFileBytes() {
    return Arrays.stream(summarize(0).columnBytes()).sum() + bytes.length;
  }

  SectionSummary summarize(int bucket) {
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
