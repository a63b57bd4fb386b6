package dev.trivet.loader;

import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowGroupPredicate;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.ColumnSchema;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.copy.RecordConverter;
import dev.trivet.storage.TableLayout.ColumnLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A Parquet file, read with Hardwood. A split is a run of consecutive row groups. */
record ParquetFile(Path path, FileOptions options, LoadListener listener, HardwoodContext context)
    implements DataFile {
  private static final long SPLIT_BYTES = 8 << 20;
  private static final int BATCH_ROW_COUNT = 8192;

  @Override
  public List<ColumnLayout> inferColumns() throws IOException {
    try (ParquetFileReader reader = openReader()) {
      return reader.getFileSchema().getColumns().stream()
          .map(column -> new ColumnLayout(getName(column), ParquetTypes.getType(column), false))
          .toList();
    }
  }

  @Override
  public List<Split> createSplits(List<ColumnLayout> columns) throws IOException {
    try (ParquetFileReader reader = openReader()) {
      List<ColumnSchema> fields = reader.getFileSchema().getColumns();
      int[] fieldIndexes =
          new ColumnMatcher(columns)
              .matchFields(
                  fields.stream().map(ParquetFile::getName).toList(), options.skipUnknownColumns());
      List<@Nullable ColumnSchema> sources = new ArrayList<>();
      for (int field : fieldIndexes) {
        sources.add(field == RecordConverter.ABSENT ? null : fields.get(field));
      }
      return groupRowGroups(reader.getFileMetaData().rowGroups()).stream()
          .map(
              range ->
                  new Split(
                      path,
                      range.getSizeBytes(),
                      ColumnMatcher.findAbsentColumns(fieldIndexes),
                      () -> new RangeReader(range, columns, sources)))
          .toList();
    }
  }

  private ParquetFileReader openReader() throws IOException {
    return ParquetFileReader.open(InputFile.of(path), context);
  }

  private static String getName(ColumnSchema column) {
    return column.fieldPath().toString();
  }

  private static Vector createNulls(ColumnLayout column) {
    VectorBuilder builder = VectorBuilder.create(column.type());
    for (int row = 0; row < BATCH_ROW_COUNT; row++) {
      builder.appendNull();
    }
    return builder.build();
  }

  private static List<Range> groupRowGroups(List<RowGroup> rowGroups) {
    List<Range> ranges = new ArrayList<>();
    long rowIndex = 0;
    for (RowGroup group : rowGroups.stream().filter(group -> group.numRows() > 0).toList()) {
      long start = group.columns().getFirst().chunkStartOffset();
      long end =
          start
              + group.columns().stream()
                  .mapToLong(chunk -> chunk.metaData().totalCompressedSize())
                  .sum();
      Range range = new Range(start, end, rowIndex, rowIndex + group.numRows());
      if (!ranges.isEmpty() && ranges.getLast().getSizeBytes() < SPLIT_BYTES) {
        Range previous = ranges.removeLast();
        range = new Range(previous.startOffset(), end, previous.startRow(), range.endRow());
      }
      ranges.add(range);
      rowIndex = range.endRow();
    }
    return ranges;
  }

  private record Range(long startOffset, long endOffset, long startRow, long endRow) {
    long getSizeBytes() {
      return endOffset - startOffset;
    }
  }

  private final class RangeReader implements BatchReader {
    private final Range range;
    private final ParquetFileReader file;
    private final ColumnReaders readers;
    private final List<IntFunction<Vector>> columnSources = new ArrayList<>();
    private long rowIndex;

    RangeReader(Range range, List<ColumnLayout> columns, List<@Nullable ColumnSchema> sources)
        throws IOException {
      this.range = range;
      rowIndex = range.startRow();

      for (int i = 0; i < columns.size(); i++) {
        ColumnSchema source = sources.get(i);
        if (source == null) {
          Vector nulls = createNulls(columns.get(i));
          columnSources.add(_ -> nulls);
        } else {

          columnSources.add(createSource(source, columns.get(i)));
        }
      }
      file = openReader();
      // A projection by name would take a dot in a name for nesting.
      readers =
          file.buildColumnReaders(ColumnProjection.all())
              .filter(RowGroupPredicate.byteRange(range.startOffset(), range.endOffset()))
              .batchSize(BATCH_ROW_COUNT)
              .build();
    }

    private IntFunction<Vector> createSource(ColumnSchema source, ColumnLayout column) {
      ColumnConverter converter = new ColumnConverter(source, column);

      return rowCount ->
          converter.convert(readers.getColumnReader(source.columnIndex()), rowCount, rowIndex);
    }

    @Override
    public @Nullable Batch read() {
      if (!readers.nextBatch()) {
        if (rowIndex != range.endRow()) {
          throw new TrivetException(
              SqlState.DATA_CORRUPTED,
              "the row groups end at row %d, but the footer says %d"
                  .formatted(rowIndex, range.endRow()));
        }
        listener.reportProgress(range.getSizeBytes());
        return null;
      }
      int rowCount = readers.getRecordCount();
      Vector[] vectors = new Vector[columnSources.size()];
      Arrays.setAll(vectors, column -> columnSources.get(column).apply(rowCount));
      rowIndex += rowCount;
      return new Batch(rowCount, vectors);
    }

    @Override
    public void close() {
      try (file) {
        readers.close();
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
    }
  }
}
