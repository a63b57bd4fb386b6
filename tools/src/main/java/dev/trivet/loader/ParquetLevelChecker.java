package dev.trivet.loader;

import dev.hardwood.InputFile;
import dev.hardwood.internal.metadata.DataPageHeaderV2;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetReadException;
import dev.hardwood.schema.ColumnSchema;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Compares the levels of version 2 data pages with their headers. A header has no checksum, and its
 * level sizes locate the levels and the values. Hardwood 1.1.0 checks only that they fit the page.
 */
final class ParquetLevelChecker {
  private ParquetLevelChecker() {}

  /** Checks the chunk of {@code column} in {@code group}, unless the column is nested. */
  static void checkChunk(InputFile file, RowGroup group, ColumnSchema column) throws IOException {
    if (column.maxRepetitionLevel() > 0 || column.maxDefinitionLevel() > 1) {
      return;
    }
    ParquetPages pages = new ParquetPages(file, group.columns().get(column.columnIndex()));
    try {
      long valueCount = 0;
      for (PageHeader page;
          valueCount < group.numRows()
              && (page = pages.readHeader()) != null
              && page.dataPageHeader() == null; ) {
        if (page.dataPageHeaderV2() != null) {
          checkPage(pages, page.dataPageHeaderV2(), column.maxDefinitionLevel());
          valueCount += page.dataPageHeaderV2().numValues();
        }
      }
    } catch (ParquetReadException error) {
      throw new TrivetException(
          SqlState.DATA_CORRUPTED,
          "a page of column \"%s\" is damaged: %s"
              .formatted(column.fieldPath(), error.getMessage()),
          error);
    }
  }

  private static void checkPage(ParquetPages pages, DataPageHeaderV2 header, int maxLevel)
      throws IOException {
    int repetitionBytes = header.repetitionLevelsByteLength();
    int definitionBytes = header.definitionLevelsByteLength();
    ByteBuffer levels = pages.readBody((long) repetitionBytes + definitionBytes);
    long _ = sumLevels(levels.slice(0, repetitionBytes), 0, header.numValues());
    long levelSum =
        sumLevels(levels.slice(repetitionBytes, definitionBytes), maxLevel, header.numValues());
    long nullCount = maxLevel == 0 ? 0 : header.numValues() - levelSum;
    // A writer that derives num_nulls from statistics leaves it at 0 if it collects none.
    boolean hasNullCount =
        header.numNulls() > 0
            || (header.statistics() != null && header.statistics().nullCount() != null);
    if (hasNullCount && nullCount != header.numNulls()) {
      throw new ParquetReadException(
          "its levels have %d NULLs, but num_nulls is %d".formatted(nullCount, header.numNulls()));
    }
  }

  /**
   * Returns the sum of {@code valueCount} levels, whose runs must fill {@code section} exactly.
   *
   * @param maxLevel 0 or 1, and so also the bit width; with 0, most writers omit the section
   */
  private static long sumLevels(ByteBuffer section, int maxLevel, int valueCount) {
    int sizeBytes = section.remaining();
    ThriftCompactReader reader = new ThriftCompactReader(section);
    long sum = 0;
    long remainingCount = maxLevel == 0 && sizeBytes == 0 ? 0 : valueCount;
    while (remainingCount > 0) {
      long runHeader = reader.readVarint();
      long runLength = Math.min(runHeader >>> 1, Integer.MAX_VALUE);
      if ((runHeader & 1) == 0) {
        int level = maxLevel == 0 ? 0 : Byte.toUnsignedInt(reader.readByte());
        if (level > maxLevel) {
          throw new ParquetReadException("level %d exceeds %d".formatted(level, maxLevel));
        }
        sum += level * Math.min(runLength, remainingCount);
        remainingCount -= runLength;
      } else {
        for (long index = 0; index < runLength * maxLevel; index++) {
          int usedBits = Math.clamp(remainingCount - index * Byte.SIZE, 0, Byte.SIZE);
          sum += Integer.bitCount(reader.readByte() & ((1 << usedBits) - 1));
        }
        remainingCount -= runLength * Byte.SIZE;
      }
    }
    if (valueCount > 0 && reader.getBytesRead() != sizeBytes) {
      throw new ParquetReadException(
          "its levels have %d bytes, but its header says %d"
              .formatted(reader.getBytesRead(), sizeBytes));
    }
    return sum;
  }
}
