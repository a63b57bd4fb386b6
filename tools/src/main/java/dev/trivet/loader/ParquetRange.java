package dev.trivet.loader;

import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnSchema;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Adjacent nonempty row groups of a Parquet file, which {@code startRow} rows precede. */
record ParquetRange(List<RowGroup> rowGroups, long startRow) {
  private static final long SPLIT_BYTES = 8 << 20;

  static List<ParquetRange> splitFile(ParquetFileReader file) {
    checkFooter(file);
    List<RowGroup> groups =
        file.getFileMetaData().rowGroups().stream()
            .filter(group -> group.numRows() > 0)
            .sorted(Comparator.comparingLong(ParquetRange::getGroupOffset))
            .toList();
    List<ParquetRange> ranges = new ArrayList<>();
    int start = 0;
    long startRow = 0;
    for (int end = 1; end <= groups.size(); end++) {
      ParquetRange range = new ParquetRange(groups.subList(start, end), startRow);
      if (end == groups.size() || range.getEndOffset() - range.getStartOffset() >= SPLIT_BYTES) {
        ranges.add(range);
        start = end;
        startRow = range.getEndRow();
      }
    }
    return ranges;
  }

  long getStartOffset() {
    return getGroupOffset(rowGroups.getFirst());
  }

  long getEndOffset() {
    RowGroup last = rowGroups.getLast();
    return getGroupOffset(last)
        + last.columns().stream().mapToLong(chunk -> chunk.metaData().totalCompressedSize()).sum();
  }

  long getEndRow() {
    return startRow + rowGroups.stream().mapToLong(RowGroup::numRows).sum();
  }

  private static long getGroupOffset(RowGroup group) {
    return group.columns().getFirst().chunkStartOffset();
  }

  /** A footer has no checksum, but it states each row count several times. */
  private static void checkFooter(ParquetFileReader file) {
    long rowCount = 0;
    Set<Long> chunkOffsets = new HashSet<>();
    for (RowGroup group : file.getFileMetaData().rowGroups()) {
      rowCount += group.numRows();
      List<ColumnSchema> columns = file.getFileSchema().getColumns();
      if (group.columns().size() != columns.size()) {
        throw createDamageError(
            "a row group has %d of %d columns".formatted(group.columns().size(), columns.size()));
      }
      for (ColumnSchema column : columns) {
        ColumnChunk chunk = group.columns().get(column.columnIndex());
        if (column.maxRepetitionLevel() == 0 && chunk.metaData().numValues() != group.numRows()) {
          throw createDamageError(
              "column \"%s\" has %d values in a row group of %d rows"
                  .formatted(column.fieldPath(), chunk.metaData().numValues(), group.numRows()));
        }
        if (column.maxDefinitionLevel() == 0 && hasDefinitionLevels(chunk.metaData())) {
          throw createDamageError(
              "column \"%s\" is required, but has the statistics of a nullable one"
                  .formatted(column.fieldPath()));
        }
        if (group.numRows() > 0 && !chunkOffsets.add(chunk.chunkStartOffset())) {
          throw createDamageError("two column chunks start at offset " + chunk.chunkStartOffset());
        }
      }
    }
    // Some writers leave the file's count at 0.
    if (rowCount < file.getFileMetaData().numRows()) {
      throw createDamageError(
          "the row groups have %d of %d rows"
              .formatted(rowCount, file.getFileMetaData().numRows()));
    }
  }

  private static boolean hasDefinitionLevels(ColumnMetaData chunk) {
    Long nullCount = chunk.statistics() == null ? null : chunk.statistics().nullCount();
    long[] histogram =
        chunk.sizeStatistics() == null ? null : chunk.sizeStatistics().definitionLevelHistogram();
    return (nullCount != null && nullCount > 0) || (histogram != null && histogram.length > 1);
  }

  private static TrivetException createDamageError(String problem) {
    return new TrivetException(SqlState.DATA_CORRUPTED, "the footer is damaged: " + problem);
  }
}
