package dev.trivet.loader;

import dev.hardwood.HardwoodContext;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.BinaryValues;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.ParquetReadException;
import dev.hardwood.reader.RowGroupPredicate;
import dev.hardwood.schema.ColumnProjection;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.copy.DefaultFiller;
import dev.trivet.copy.RecordConverter;
import dev.trivet.loader.DataFile.Split;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A Parquet file, read with Hardwood. A split is a run of consecutive row groups.
 *
 * @param loadedIndexes the range indexes of the load's files so far, which all of them share
 */
record ParquetFile(
    Path path,
    FieldParsers parsers,
    LoadListener listener,
    HardwoodContext context,
    Set<RangeIndex> loadedIndexes)
    implements DataFile {
  /** The source of a column's values. */
  sealed interface Field permits ParquetColumn, RangeIndex {}

  @Override
  public List<String> readColumnNames() throws IOException {
    try (ParquetFileReader reader = openReader()) {
      List<String> names = listFieldNames(ParquetColumn.readAll(path, reader), reader);
      DataFrameMetadata.findNamedIndex(reader.getFileMetaData().keyValueMetadata())
          .filter(index -> !names.contains(index.name()))
          .ifPresent(
              index ->
                  listener.reportNotice(
                      "%s: the pandas index \"%s\" does not describe this file's rows, and is not loaded"
                          .formatted(path, index.name())));
      return names;
    }
  }

  @Override
  public Map<String, TypeInference> inferTypes(List<ColumnLayout> columns) throws IOException {
    try (ParquetFileReader reader = openReader()) {
      List<ParquetColumn> fields = ParquetColumn.readAll(path, reader);
      int[] fieldIndexes = matchFields(listFieldNames(fields, reader), columns);
      Map<String, TypeInference> inferences = new HashMap<>();
      for (int column = 0; column < fieldIndexes.length; column++) {
        int field = fieldIndexes[column];
        boolean isIndex = field == fields.size();
        if (isIndex
            || (field != RecordConverter.ABSENT
                && !(fields.get(field).logicalType() instanceof LogicalType.NullType))) {
          TypeInference inference = new TypeInference(parsers);
          inference.addType(isIndex ? DataType.BIGINT : ParquetTypes.getType(fields.get(field)));
          inferences.put(columns.get(column).name(), inference);
        }
      }
      return inferences;
    }
  }

  @Override
  public List<Split> createSplits(List<ColumnLayout> columns, Set<Integer> filledIndexes)
      throws IOException {
    try (ParquetInput input = new ParquetInput(path);
        ParquetFileReader reader = ParquetFileReader.open(input, context)) {
      ParquetConcatenationGuard.checkFile(input, reader.getFileMetaData());
      if (!parsers.options().ignoreTableLog()) {
        TableLogGuard.checkFooter(path, reader.getFileMetaData());
      }
      List<ParquetColumn> fields = ParquetColumn.readAll(path, reader);
      int[] fieldIndexes =
          matchFields(
              listFieldNames(fields, reader), DefaultFiller.relaxColumns(columns, filledIndexes));
      List<@Nullable Field> sources = new ArrayList<>();
      List<Field> fieldsWithIndex = new ArrayList<>(fields);
      findNamedIndex(reader).ifPresent(fieldsWithIndex::add);
      for (int field : fieldIndexes) {
        sources.add(field == RecordConverter.ABSENT ? null : fieldsWithIndex.get(field));
        if (sources.getLast() instanceof RangeIndex index
            && index.getRowCount() > 0
            && !loadedIndexes.add(index)) {
          throw createIndexError(index, "has the same range in another file, so it may be a copy");
        }
      }
      List<Split> splits = new ArrayList<>();
      for (ParquetRange groups : ParquetRange.splitFile(reader)) {
        checkLevels(input, groups, sources);
        ParquetMemory memory = ParquetMemory.planReader(input, groups.rowGroups(), columns.size());
        Range range =
            new Range(
                groups.getStartOffset(),
                groups.getEndOffset(),
                groups.startRow(),
                groups.getEndRow());
        splits.add(
            new Split(
                path.toString(),
                range.getSizeBytes(),
                memory.readerBytes(),
                ColumnMatcher.findAbsentColumns(fieldIndexes),
                () -> new RangeReader(range, memory.batchRowCount(), columns, sources)));
      }
      return splits;
    }
  }

  private static void checkLevels(
      ParquetInput input, ParquetRange groups, List<@Nullable Field> sources) throws IOException {
    for (RowGroup group : groups.rowGroups()) {
      for (Field source : sources) {
        if (source instanceof ParquetColumn column) {
          ParquetLevelChecker.checkChunk(input, group, column.schema());
        }
      }
    }
  }

  private ParquetFileReader openReader() throws IOException {
    return ParquetFileReader.open(new ParquetInput(path), context);
  }

  /**
   * Returns an index that is not also a column. Arrow copies one data frame's range to each file of
   * a dataset, whatever rows that has.
   */
  private Optional<RangeIndex> findNamedIndex(ParquetFileReader reader) {
    Optional<RangeIndex> index =
        DataFrameMetadata.findNamedIndex(reader.getFileMetaData().keyValueMetadata())
            .filter(
                range ->
                    reader.getFileSchema().getColumns().stream()
                        .noneMatch(column -> column.fieldPath().toString().equals(range.name())));
    if (index.isEmpty() || index.get().getRowCount() == reader.getFileMetaData().numRows()) {
      return index;
    }
    if (!parsers.options().skipUnknownColumns()) {
      throw createIndexError(index.get(), "does not describe this file's rows");
    }
    return Optional.empty();
  }

  private static TrivetException createIndexError(RangeIndex index, String problem) {
    return new TrivetException(
        SqlState.BAD_COPY_FILE_FORMAT,
        "the pandas index \"%s\" %s; write the files with index=True, or use --skip-unknown-columns and a table without that column"
            .formatted(index.name(), problem));
  }

  /** Returns the names of {@code fields}, and then that of an index that is not among them. */
  private List<String> listFieldNames(List<ParquetColumn> fields, ParquetFileReader reader) {
    List<String> names = new ArrayList<>(fields.stream().map(ParquetColumn::getName).toList());
    findNamedIndex(reader).map(RangeIndex::name).ifPresent(names::add);
    return names;
  }

  private int[] matchFields(List<String> fieldNames, List<ColumnLayout> columns) {
    return new ColumnMatcher(columns)
        .matchFields(fieldNames, parsers.options().skipUnknownColumns());
  }

  private static Vector createNulls(ColumnLayout column, int rowCount) {
    VectorBuilder builder = VectorBuilder.create(column.type());
    for (int row = 0; row < rowCount; row++) {
      builder.appendNull();
    }
    return builder.build();
  }

  /** The bounds of a {@link ParquetRange}. A queued split must not retain its file's footer. */
  private record Range(long startOffset, long endOffset, long startRow, long endRow) {
    long getSizeBytes() {
      return endOffset - startOffset;
    }
  }

  private final class RangeReader implements BatchReader {
    private final Range range;
    private final int batchRowCount;
    private ParquetFileReader file;
    private ColumnReaders readers;
    private boolean isRepacked;
    private final List<IntFunction<Vector>> columnSources = new ArrayList<>();
    private final List<Integer> binaryColumns = new ArrayList<>();
    private long rowIndex;

    /** The rows of the readers' batch from {@code sliceStart} on are not yet converted. */
    private int sliceStart;

    private int recordCount;

    RangeReader(
        Range range, int batchRowCount, List<ColumnLayout> columns, List<@Nullable Field> sources)
        throws IOException {
      this.range = range;
      this.batchRowCount = batchRowCount;
      rowIndex = range.startRow();

      for (int i = 0; i < columns.size(); i++) {
        ColumnLayout column = columns.get(i);
        switch (sources.get(i)) {
          case null -> {
            Vector nulls = createNulls(column, batchRowCount);
            columnSources.add(_ -> nulls);
          }
          case RangeIndex index ->
              columnSources.add(rowCount -> index.convertRows(column, parsers, rowIndex, rowCount));
          case ParquetColumn source -> {
            columnSources.add(createSource(source, column));
            if (source.isBinary()) {
              binaryColumns.add(source.schema().columnIndex());
            }
          }
        }
      }
      file = openReader();
      try {
        // A projection by name would take a dot in a name for nesting.
        readers =
            file.buildColumnReaders(ColumnProjection.all())
                .filter(RowGroupPredicate.byteRange(range.startOffset(), range.endOffset()))
                .batchSize(batchRowCount)
                .build();
      } catch (IOException | RuntimeException error) {
        file.close();
        throw error;
      }
    }

    private IntFunction<Vector> createSource(ParquetColumn source, ColumnLayout column) {
      ColumnConverter converter = new ColumnConverter(source, column, parsers);

      return rowCount ->
          converter.convert(
              readers.getColumnReader(source.schema().columnIndex()),
              sliceStart,
              rowCount,
              rowIndex);
    }

    @Override
    public @Nullable Batch read() {
      if (sliceStart == recordCount && !advanceReaders()) {
        if (rowIndex != range.endRow()) {
          throw new TrivetException(
              SqlState.DATA_CORRUPTED,
              "the row groups end at row %d, but the footer says %d"
                  .formatted(rowIndex, range.endRow()));
        }
        listener.reportProgress(range.getSizeBytes());
        return null;
      }
      int rowCount = findSliceEnd() - sliceStart;
      Vector[] vectors = new Vector[columnSources.size()];
      Arrays.setAll(vectors, column -> columnSources.get(column).apply(rowCount));
      rowIndex += rowCount;
      sliceStart += rowCount;
      return new Batch(rowCount, vectors);
    }

    private boolean advanceReaders() {
      try {
        recordCount = readNextBatch() ? readers.getRecordCount() : 0;
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
      sliceStart = 0;
      return recordCount > 0;
    }

    private boolean readNextBatch() throws IOException {
      try {
        return readers.nextBatch();
      } catch (ParquetReadException error) {
        if (isRepacked || !ParquetRepacker.isPaddingError(error)) {
          throw error;
        }
      }
      isRepacked = true;
      readers.close();
      try (ParquetFileReader original = file) {
        List<RowGroup> rowGroups =
            ParquetRange.splitFile(original).stream()
                .filter(groups -> groups.startRow() == range.startRow())
                .findAny()
                .orElseThrow()
                .rowGroups();
        file = ParquetRepacker.openCopy(path, original, rowGroups, context);
      }
      readers =
          file.buildColumnReaders(ColumnProjection.all())
              .skip(rowIndex - range.startRow())
              .batchSize(batchRowCount)
              .build();
      return readers.nextBatch();
    }

    /** Limits the bytes that are copied, because many rows may refer to one dictionary entry. */
    private int findSliceEnd() {
      BinaryValues[] columns =
          binaryColumns.stream()
              .map(column -> readers.getColumnReader(column).getBinaryValues())
              .toArray(BinaryValues[]::new);
      int end = sliceStart;
      for (long bytes = 0; end < recordCount && bytes < ParquetMemory.BATCH_BYTES; end++) {
        for (BinaryValues column : columns) {
          bytes += column.length(end);
        }
      }
      return end;
    }

    @Override
    public void close() {
      try (ParquetFileReader _ = file) {
        readers.close();
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
    }
  }
}
