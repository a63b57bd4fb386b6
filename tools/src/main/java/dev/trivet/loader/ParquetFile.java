package dev.trivet.loader;

import dev.hardwood.HardwoodContext;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowGroupPredicate;
import dev.hardwood.schema.ColumnProjection;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.copy.RecordConverter;
import dev.trivet.loader.DataFile.Split;
import dev.trivet.storage.TableLayout.ColumnLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A Parquet file, read with Hardwood. A split is a run of consecutive row groups. */
record ParquetFile(Path path, FieldParsers parsers, LoadListener listener, HardwoodContext context)
    implements DataFile {
  private static final long SPLIT_BYTES = 8 << 20;
  private static final int BATCH_ROW_COUNT = 8192;

  @Override
  public List<String> readColumnNames() throws IOException {
    try (ParquetFileReader reader = openReader()) {
      return ParquetColumn.readAll(path, reader).stream().map(ParquetColumn::getName).toList();
    }
  }

  @Override
  public Map<String, TypeInference> inferTypes(List<ColumnLayout> columns) throws IOException {
    try (ParquetFileReader reader = openReader()) {
      List<ParquetColumn> fields = ParquetColumn.readAll(path, reader);
      int[] fieldIndexes = matchFields(fields, columns);
      Map<String, TypeInference> inferences = new HashMap<>();
      for (int column = 0; column < fieldIndexes.length; column++) {
        int field = fieldIndexes[column];
        if (field != RecordConverter.ABSENT
            && !(fields.get(field).logicalType() instanceof LogicalType.NullType)) {
          TypeInference inference = new TypeInference(parsers);
          inference.addType(ParquetTypes.getType(fields.get(field)));
          inferences.put(columns.get(column).name(), inference);
        }
      }
      return inferences;
    }
  }

  @Override
  public List<Split> createSplits(List<ColumnLayout> columns) throws IOException {
    try (ParquetFileReader reader = openReader()) {
      List<ParquetColumn> fields = ParquetColumn.readAll(path, reader);
      int[] fieldIndexes = matchFields(fields, columns);
      List<@Nullable ParquetColumn> sources = new ArrayList<>();
      for (int field : fieldIndexes) {
        sources.add(field == RecordConverter.ABSENT ? null : fields.get(field));
      }
      List<RowGroup> rowGroups = reader.getFileMetaData().rowGroups();
      long readerBytes =
          rowGroups.isEmpty()
              ? 0
              : ParquetMemory.estimateReaderBytes(
                  path, Collections.max(rowGroups, Comparator.comparingLong(RowGroup::numRows)));
      return groupRowGroups(rowGroups).stream()
          .map(
              range ->
                  new Split(
                      path,
                      range.getSizeBytes(),
                      readerBytes,
                      ColumnMatcher.findAbsentColumns(fieldIndexes),
                      () -> new RangeReader(range, columns, sources)))
          .toList();
    }
  }

  private ParquetFileReader openReader() throws IOException {
    return ParquetFileReader.open(new MappedParquetInput(path), context);
  }

  private int[] matchFields(List<ParquetColumn> fields, List<ColumnLayout> columns) {
    return new ColumnMatcher(columns)
        .matchFields(
            fields.stream().map(ParquetColumn::getName).toList(),
            parsers.options().skipUnknownColumns());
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

    RangeReader(Range range, List<ColumnLayout> columns, List<@Nullable ParquetColumn> sources)
        throws IOException {
      this.range = range;
      rowIndex = range.startRow();

      for (int i = 0; i < columns.size(); i++) {
        ParquetColumn source = sources.get(i);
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

    private IntFunction<Vector> createSource(ParquetColumn source, ColumnLayout column) {
      ColumnConverter converter = new ColumnConverter(source, column, parsers);

      return rowCount ->
          converter.convert(
              readers.getColumnReader(source.schema().columnIndex()), rowCount, rowIndex);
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
