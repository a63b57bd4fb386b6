package dev.trivet.loader;

import dev.hardwood.InputFile;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.RowGroup;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Estimates the heap of one reader of a Parquet file. It decodes whole pages, and writers differ: a
 * page may have 20,000 values, or all of its row group.
 */
final class ParquetMemory {
  /** For each column. Hardwood's default is 8. */
  static final int READ_AHEAD_PAGE_COUNT = 2;

  /** A value or a reference, and its definition level. */
  private static final int BYTES_PER_VALUE = 12;

  private static final int BATCH_BYTES_PER_COLUMN = 512 << 10;

  private static final int MAX_HEADER_BYTES = 1 << 20;

  private ParquetMemory() {}

  /** Takes the first page of each column of {@code rowGroup} as typical. */
  static long estimateReaderBytes(Path path, RowGroup rowGroup) throws IOException {
    try (InputFile file = new MappedParquetInput(path)) {
      file.open();
      return rowGroup.columns().stream()
          .mapToLong(chunk -> estimatePageBytes(file, chunk.metaData()))
          .map(pageBytes -> (READ_AHEAD_PAGE_COUNT + 1) * pageBytes + BATCH_BYTES_PER_COLUMN)
          .sum();
    }
  }

  private static long estimatePageBytes(InputFile file, ColumnMetaData chunk) {
    try {
      int length = Math.clamp(file.length() - chunk.dataPageOffset(), 0, MAX_HEADER_BYTES);
      PageHeader page =
          PageHeaderReader.read(
              new ThriftCompactReader(file.readRange(chunk.dataPageOffset(), length)));
      long valueCount =
          switch (page.type()) {
            case DATA_PAGE -> page.dataPageHeader().numValues();
            case DATA_PAGE_V2 -> page.dataPageHeaderV2().numValues();
            default -> chunk.numValues();
          };
      return valueCount * BYTES_PER_VALUE + page.uncompressedPageSize();
    } catch (IOException | RuntimeException _) {
      return 0; // The reader reports the damage.
    }
  }
}
