package dev.trivet.loader;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.copy.RecordConverter;
import dev.trivet.copy.RecordReader;
import dev.trivet.copy.TextRecord;
import dev.trivet.storage.TableLayout.ColumnLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A file of delimited text. */
record CsvFile(Path path, FileOptions options, LoadListener listener) implements DataFile {
  private static final long SPLIT_BYTES = 32 << 20;

  @Override
  public List<ColumnLayout> inferColumns() throws IOException {
    CsvHeader header =
        CsvHeader.find(path, options, CsvHeader::countNamedFields)
            .filter(_ -> options.header())
            .orElseThrow(() -> createFormatError("--create needs a header row"));
    TypeInference inference = new TypeInference(createParsers(header), header.names());
    try (DataRecords records = new DataRecords(header, CsvRange.ofFile(path))) {
      for (TextRecord record; (record = records.read()) != null; ) {
        inference.addRecord(record);
      }
    }
    return inference.getColumns();
  }

  @Override
  public List<Split> createSplits(List<ColumnLayout> columns) throws IOException {
    ColumnMatcher matcher = new ColumnMatcher(columns);
    CsvHeader header = options.header() ? findHeader(matcher) : createImplicitHeader(columns);
    int[] fieldIndexes = matcher.matchFields(header.names(), options.skipUnknownColumns());
    if (header.recordIndex() > 0) {
      listener.reportNotice(
          "%s: skipped %d rows above the header".formatted(path, header.recordIndex()));
    }
    List<CsvRange> ranges =
        Files.size(path) > SPLIT_BYTES
                && !header.isPadded()
                && CsvSource.isSplittable(path, options)
            ? CsvRange.splitFile(path, header, SPLIT_BYTES)
            : List.of(CsvRange.ofFile(path));
    return ranges.stream()
        .map(
            range ->
                new Split(
                    path,
                    range.getSizeBytes(),
                    ColumnMatcher.findAbsentColumns(fieldIndexes),
                    () -> openBatches(header, range, columns, fieldIndexes)))
        .toList();
  }

  private CsvHeader findHeader(ColumnMatcher matcher) throws IOException {
    return CsvHeader.find(path, options, candidate -> matcher.countMatches(candidate.names()))
        .orElseThrow(
            () ->
                createFormatError(
                    "no row at the start names a column of the table;"
                        + " use --no-header if the file has no header row"));
  }

  /** Takes the delimiter that gives a first record of the table's width, or else a comma. */
  private CsvHeader createImplicitHeader(List<ColumnLayout> columns) throws IOException {
    char delimiter =
        options.delimiter() != null
            ? options.delimiter()
            : CsvHeader.find(path, options, row -> row.names().size() == columns.size() ? 1 : 0)
                .map(CsvHeader::delimiter)
                .orElse(',');
    return new CsvHeader(delimiter, -1, columns.stream().map(ColumnLayout::name).toList());
  }

  private FieldParsers createParsers(CsvHeader header) {
    return new FieldParsers(options, header.delimiter());
  }

  private BatchReader openBatches(
      CsvHeader header, CsvRange range, List<ColumnLayout> columns, int[] fieldIndexes)
      throws IOException {
    DataRecords records = new DataRecords(header, range);
    RecordConverter converter =
        new RecordConverter(
            records, columns, fieldIndexes, header.names().size(), createParsers(header)::create);
    return new BatchReader() {
      private long unreportedBytes = range.getSizeBytes();

      @Override
      public @Nullable Batch read() {
        Batch batch = converter.read();
        listener.reportProgress(unreportedBytes - records.source.getRemainingBytes());
        unreportedBytes = records.source.getRemainingBytes();
        return batch;
      }

      @Override
      public void close() {
        records.close();
        if (records.blankRowCount > 0) {
          listener.reportNotice(
              "%s: skipped %d blank rows; --keep-blank-rows loads them as NULL"
                  .formatted(path, records.blankRowCount));
        }
      }
    };
  }

  private static TrivetException createFormatError(String message) {
    return new TrivetException(SqlState.BAD_COPY_FILE_FORMAT, message);
  }

  /** The records after the header, without blank ones. */
  private final class DataRecords implements RecordReader, AutoCloseable {
    private final CsvSource source;
    private final int[] unnamedFields;
    private long blankRowCount;

    DataRecords(CsvHeader header, CsvRange range) throws IOException {
      source = new CsvSource(path, range, header.delimiter(), header.isPadded(), options);
      for (int i = 0; range.startOffset() == 0 && i <= header.recordIndex(); i++) {
        source.read();
      }
      unnamedFields =
          IntStream.range(0, header.names().size())
              .filter(field -> !options.skipUnknownColumns() && header.names().get(field).isBlank())
              .toArray();
    }

    @Override
    public @Nullable TextRecord read() {
      TextRecord record = source.read();
      for (;
          record != null && record.isBlank() && !options.keepBlankRows();
          record = source.read()) {
        blankRowCount++;
      }
      if (record != null) {
        rejectUnnamedValues(record);
      }
      return record;
    }

    @Override
    public void close() {
      source.close();
    }

    /** Spreadsheets save empty columns without a name. One that has a value must not vanish. */
    private void rejectUnnamedValues(TextRecord record) {
      for (int field : unnamedFields) {
        if (field < record.getFieldCount() && !record.getText(field).isBlank()) {
          throw createFormatError(
              "line %d has the value \"%s\" in field %d, which has no name in the header;"
                      .formatted(record.getLineNumber(), record.getText(field), field + 1)
                  + " --skip-unknown-columns ignores it");
        }
      }
    }
  }
}
