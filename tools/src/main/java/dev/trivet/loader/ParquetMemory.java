package dev.trivet.loader;

import dev.hardwood.InputFile;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.reader.engine.ReadEngine;
import dev.hardwood.internal.reader.fetch.CoalescingPolicy;
import dev.hardwood.internal.reader.memory.ReadAheadBuffer;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetReadException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The batch size and the estimated heap of one reader of a Parquet file. It decodes whole pages,
 * and writers differ: a page may have 20,000 values, or all of its row group.
 */
record ParquetMemory(int batchRowCount, long readerBytes) {
  /** Limits the fixed-width values of a converted batch, and also its strings. */
  static final int BATCH_BYTES = 2 << 20;

  private static final int MAX_BATCH_ROW_COUNT = 8192;

  /** Hardwood's time for a batch is cubic in the number of its dictionaries. */
  private static final int MAX_ROW_GROUPS_PER_BATCH = 16;

  /** The decoder and the cast each hold a batch's values and strings, in arrays that double. */
  private static final int CONVERSION_BYTES = 6 * BATCH_BYTES;

  /** Hardwood decodes as many rows ahead as fill this size at their average width. */
  private static final long DECODE_AHEAD_BYTES = ReadEngine.CAP_BUDGETS * (6L << 20);

  private static final int QUEUED_BATCH_COUNT = 4;
  private static final int FETCH_AHEAD_BYTES = 4 << 20;
  private static final int MAX_REQUEST_BYTES = 512 << 10;

  /** A page is held as it is stored, decompressed and decoded. */
  private static final int PAGE_COPY_COUNT = 3;

  /** A value or a reference, and its definition level. */
  private static final int BYTES_PER_VALUE = 12;

  /** Lowers Hardwood's defaults, which are for one reader of an object store. */
  static void limitReadAhead() {
    Map.of(
            ReadEngine.FETCH_AHEAD_BYTES_PROPERTY, FETCH_AHEAD_BYTES,
            CoalescingPolicy.MAX_SPAN_BYTES_PROPERTY, MAX_REQUEST_BYTES,
            ReadAheadBuffer.READ_AHEAD_BYTES_PROPERTY, 16 * FETCH_AHEAD_BYTES)
        .forEach((name, bytes) -> System.getProperties().putIfAbsent(name, bytes.toString()));
  }

  /** Plans the reading of {@code rowGroups} into a table of {@code tableColumnCount} columns. */
  static ParquetMemory planReader(InputFile file, List<RowGroup> rowGroups, int tableColumnCount)
      throws IOException {
    List<ColumnSizes> columns = new ArrayList<>();
    for (int index = 0; index < rowGroups.getFirst().columns().size(); index++) {
      ColumnSizes column = new ColumnSizes();
      for (RowGroup group : rowGroups) {
        column.addChunk(file, group.columns().get(index));
      }
      columns.add(column);
    }
    double maxWidth =
        columns.stream()
            .mapToDouble(column -> column.maxValueWidth)
            .reduce(Long.BYTES * Math.max(tableColumnCount, columns.size()), Math::max);
    int batchRowCount =
        Math.clamp((long) (BATCH_BYTES / maxWidth), 1, getMaxBatchRowCount(rowGroups));
    double rowWidth =
        columns.stream().mapToDouble(column -> column.decodedBytes).sum()
            / rowGroups.stream().mapToLong(RowGroup::numRows).sum();
    double heldRowCount = DECODE_AHEAD_BYTES / rowWidth + QUEUED_BATCH_COUNT * batchRowCount;
    long columnBytes =
        columns.stream().mapToLong(column -> column.estimateBytes(heldRowCount)).sum();
    return new ParquetMemory(batchRowCount, CONVERSION_BYTES + FETCH_AHEAD_BYTES + columnBytes);
  }

  private static int getMaxBatchRowCount(List<RowGroup> rowGroups) {
    long rowCount = MAX_BATCH_ROW_COUNT;
    for (int end = MAX_ROW_GROUPS_PER_BATCH; end <= rowGroups.size(); end++) {
      rowCount =
          Math.min(
              rowCount,
              rowGroups.subList(end - MAX_ROW_GROUPS_PER_BATCH, end).stream()
                  .mapToLong(RowGroup::numRows)
                  .sum());
    }
    return (int) rowCount;
  }

  /** The sizes of one column in all row groups of a reader. */
  private static final class ColumnSizes {
    private long storedBytes;
    private long decodedBytes;
    private long maxPageBytes;
    private long maxDictionaryBytes;

    /** The decoded bytes per value, in the pages where the values are longest. */
    private double maxValueWidth = Long.BYTES;

    long estimateBytes(double heldRowCount) {
      return Math.min(storedBytes, 2 * MAX_REQUEST_BYTES)
          + PAGE_COPY_COUNT * (maxPageBytes + maxDictionaryBytes)
          + Math.min(decodedBytes, (long) (heldRowCount * maxValueWidth));
    }

    void addChunk(InputFile file, ColumnChunk column) throws IOException {
      ColumnMetaData chunk = column.metaData();
      long stringBytes = getStringBytes(chunk);
      long chunkBytes = chunk.numValues() * Long.BYTES + stringBytes;
      storedBytes += chunk.totalCompressedSize();
      decodedBytes += chunkBytes;
      addValues(chunkBytes, chunk.numValues());
      if (chunkBytes <= BATCH_BYTES || !addPages(file, column, stringBytes)) {
        maxPageBytes = Math.max(maxPageBytes, chunkBytes);
      }
    }

    private void addValues(long bytes, long valueCount) {
      maxValueWidth = Math.max(maxValueWidth, (double) bytes / Math.max(1, valueCount));
    }

    /**
     * Reads all page headers of a chunk of strings, or those up to the first data page of another.
     * Returns false if a header is damaged; the reader reports the damage.
     */
    private boolean addPages(InputFile file, ColumnChunk column, long stringBytes)
        throws IOException {
      ColumnMetaData chunk = column.metaData();
      double expansion = (double) stringBytes / Math.max(1, chunk.totalUncompressedSize());
      ParquetPages pages = new ParquetPages(file, column);
      long runBytes = 0;
      long runValueCount = 0;
      while (true) {
        PageHeader page;
        try {
          page = pages.readHeader();
        } catch (ParquetReadException _) {
          return false;
        }
        if (page == null) {
          break;
        }
        long valueCount = getValueCount(page);
        long pageBytes =
            valueCount * BYTES_PER_VALUE + (long) (expansion * page.uncompressedPageSize());
        if (page.dictionaryPageHeader() != null) {
          maxDictionaryBytes = Math.max(maxDictionaryBytes, pageBytes);
          continue;
        }
        maxPageBytes = Math.max(maxPageBytes, pageBytes);
        if (stringBytes == 0 && valueCount > 0) {
          break;
        }
        runBytes += pageBytes;
        runValueCount += valueCount;
        if (runBytes >= BATCH_BYTES) {
          addValues(runBytes, runValueCount);
          runBytes = 0;
          runValueCount = 0;
        }
      }
      return true;
    }

    /** DELTA_BYTE_ARRAY omits common prefixes, so its values may be longer than its pages. */
    private static long getStringBytes(ColumnMetaData chunk) {
      if (chunk.type() != PhysicalType.BYTE_ARRAY
          && chunk.type() != PhysicalType.FIXED_LEN_BYTE_ARRAY) {
        return 0;
      }
      Long unencodedBytes =
          chunk.sizeStatistics() == null
              ? null
              : chunk.sizeStatistics().unencodedByteArrayDataBytes();
      return unencodedBytes != null && chunk.encodings().contains(Encoding.DELTA_BYTE_ARRAY)
          ? Math.max(unencodedBytes, chunk.totalUncompressedSize())
          : chunk.totalUncompressedSize();
    }

    private static long getValueCount(PageHeader page) {
      if (page.dictionaryPageHeader() != null) {
        return page.dictionaryPageHeader().numValues();
      }
      if (page.dataPageHeaderV2() != null) {
        return page.dataPageHeaderV2().numValues();
      }
      return page.dataPageHeader() == null ? 0 : page.dataPageHeader().numValues();
    }
  }
}
