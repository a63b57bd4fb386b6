package dev.trivet.loader;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.copy.DefaultFiller;
import dev.trivet.copy.RecordConverter;
import dev.trivet.copy.RecordReader;
import dev.trivet.copy.TextRecord;
import dev.trivet.copy.ValueErrors;
import dev.trivet.loader.DataFile.Split;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A file of delimited text. */
record CsvFile(Path path, FileOptions options, FieldParsers parsers, LoadListener listener)
    implements DataFile {
  private static final long SPLIT_BYTES = 32 << 20;

  /** The parser's characters, the record and the batch, for rows of the largest size. */
  private static final long READER_BYTES = 24 << 20;

  private static final char MAX_ASCII = 0x7F;

  @Override
  public List<String> readColumnNames() throws IOException {
    if (!options.header()) {
      throw createFormatError("--create needs a header row");
    }
    return new HeaderFinder(path, options).findByShape().names();
  }

  @Override
  public Optional<String> confirmColumnNames(boolean isRepeated) throws IOException {
    CsvHeader header = new HeaderFinder(path, options).findByShape();
    if (!isRepeated && options.headerLine() == null) {
      try (CsvSource records = openBelowHeader(header, CsvRange.ofFile(path))) {
        if (!HeaderEvidence.confirmsHeader(header.names(), records, options.nullText())) {
          throw HeaderFinder.createDataHeaderError(
              header.lineNumber(),
              String.join(String.valueOf(header.delimiter()), header.names()),
              "has no name whose format differs from that of the values below it");
        }
      }
    }
    return Optional.of(
        "%s: line %d is taken as the header, and is not loaded: %s"
            .formatted(path, header.lineNumber(), header.names()));
  }

  @Override
  public Map<String, TypeInference> inferTypes(List<ColumnLayout> columns) throws IOException {
    CsvHeader header = findHeader(columns);
    int[] fieldIndexes =
        new ColumnMatcher(columns).matchFields(header.names(), options.skipUnknownColumns());
    FieldParsers fileParsers = parsers.forDelimiter(header.delimiter());
    Map<String, TypeInference> inferences = new HashMap<>();
    try (DataRecords records =
        new DataRecords(header, CsvRange.ofFile(path), fieldIndexes, /* isExport= */ false)) {
      for (TextRecord record; (record = records.read()) != null; ) {
        long lineNumber = record.getLineNumber();
        for (int column = 0; column < fieldIndexes.length; column++) {
          int field = fieldIndexes[column];
          if (field != RecordConverter.ABSENT
              && field < record.getFieldCount()
              && !record.isNull(field)) {
            String name = columns.get(column).name();
            String text = record.getText(field);
            if (!header.isConfirmed()
                && !text.isBlank()
                && text.equals(header.names().get(field))) {
              throw HeaderFinder.createDataHeaderError(
                  header.lineNumber(), text, "recurs on line " + lineNumber);
            }
            inferences
                .computeIfAbsent(name, _ -> new TypeInference(fileParsers))
                .addText(
                    text,
                    error ->
                        ValueErrors.createInvalidValue(
                            path + ": line " + lineNumber, name, text, error));
          }
        }
      }
    }
    return inferences;
  }

  @Override
  public List<Split> createSplits(List<ColumnLayout> tableColumns, Set<Integer> filledIndexes)
      throws IOException {
    CsvHeader header = findHeader(tableColumns);
    int[] fieldIndexes =
        new ColumnMatcher(DefaultFiller.relaxColumns(tableColumns, filledIndexes))
            .matchFields(header.names(), options.skipUnknownColumns());
    List<Integer> absentColumns = ColumnMatcher.findAbsentColumns(fieldIndexes);
    List<ColumnLayout> columns = DefaultFiller.relaxColumns(tableColumns, absentColumns);
    if (header.recordIndex() > 0) {
      listener.reportNotice(
          "%s: skipped %d rows above the header".formatted(path, header.recordIndex()));
    }
    List<CsvRange> ranges =
        Files.size(path) > SPLIT_BYTES
                && !header.isPadded()
                && header.delimiter() <= MAX_ASCII
                && CsvSource.isSplittable(path, options)
            ? CsvRange.splitFile(path, header, SPLIT_BYTES)
            : List.of(CsvRange.ofFile(path));
    return ranges.stream()
        .map(
            range ->
                new Split(
                    path.toString(),
                    range.getSizeBytes(),
                    READER_BYTES,
                    absentColumns,
                    () -> openBatches(header, range, columns, fieldIndexes)))
        .toList();
  }

  private CsvHeader findHeader(List<ColumnLayout> columns) throws IOException {
    HeaderFinder finder = new HeaderFinder(path, options);
    return options.header()
        ? finder.findByNames(new ColumnMatcher(columns))
        : new CsvHeader(
            finder.findDelimiter(columns.size()),
            /* recordIndex= */ -1,
            /* lineNumber= */ 0,
            /* isConfirmed= */ true,
            /* isPadded= */ false,
            columns.stream().map(ColumnLayout::name).toList());
  }

  private CsvSource openBelowHeader(CsvHeader header, CsvRange range) throws IOException {
    CsvSource source = new CsvSource(path, range, header.delimiter(), header.isPadded(), options);
    for (int i = 0; range.startOffset() == 0 && i <= header.recordIndex(); i++) {
      source.read();
    }
    return source;
  }

  private BatchReader openBatches(
      CsvHeader header, CsvRange range, List<ColumnLayout> columns, int[] fieldIndexes)
      throws IOException {
    boolean isExport = isExport(header, columns);
    FieldParsers fileParsers =
        isExport ? parsers.forExport() : parsers.forDelimiter(header.delimiter());
    DataRecords records = new DataRecords(header, range, fieldIndexes, isExport);
    RecordConverter converter =
        new RecordConverter(
            records,
            columns,
            fieldIndexes,
            header.names().size(),
            columns.stream().map(fileParsers::create).toList());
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
        if (records.unterminatedLineNumber > 0) {
          listener.reportNotice(
              "%s: line %d has no line terminator; if the file is truncated, its last value may be incomplete"
                  .formatted(path, records.unterminatedLineNumber));
        }
        if (records.blankRowCount > 0) {
          listener.reportNotice(
              "%s: skipped %d blank rows; --keep-blank-rows loads them as NULL"
                  .formatted(path, records.blankRowCount));
        }
      }
    };
  }

  /** Returns whether this is the restore of a file from COPY TO, all of whose rows are data. */
  private boolean isExport(CsvHeader header, List<ColumnLayout> columns) {
    return options.keepBlankRows()
        && header.delimiter() == ','
        && header.lineNumber() == 1
        && header.names().equals(columns.stream().map(ColumnLayout::name).toList());
  }

  private static TrivetException createFormatError(String message) {
    return new TrivetException(SqlState.BAD_COPY_FILE_FORMAT, message);
  }

  /** The records after the header, without blank ones. */
  private final class DataRecords implements RecordReader, AutoCloseable {
    private final CsvSource source;
    private final int[] unnamedFields;
    private final boolean hasOneColumn;
    private final boolean endsFile;
    private final boolean isExport;
    private final @Nullable ReportRowGuard reportRows;
    private long blankRowCount;
    private long lastLineNumber;

    /** The line of a data record that only the end of the file terminates, or 0. */
    private long unterminatedLineNumber;

    DataRecords(CsvHeader header, CsvRange range, int[] fieldIndexes, boolean isExport)
        throws IOException {
      this.isExport = isExport;
      hasOneColumn = header.names().size() == 1;
      endsFile = range.endOffset() == Files.size(path);
      reportRows =
          options.header() && options.headerLine() == null && !isExport
              ? new ReportRowGuard(header, range.startOffset() == 0 && endsFile && !hasOneColumn)
              : null;
      source = openBelowHeader(header, range);
      unnamedFields =
          IntStream.range(0, header.names().size())
              .filter(field -> !options.skipUnknownColumns() && header.names().get(field).isBlank())
              .filter(field -> IntStream.of(fieldIndexes).noneMatch(matched -> matched == field))
              .toArray();
    }

    @Override
    public @Nullable TextRecord read() {
      TextRecord record = source.read();
      long firstLineNumber = record == null ? 0 : record.getLineNumber();
      long previousBlankCount = blankRowCount;
      for (; record != null && isSkipped(record); record = source.read()) {
        blankRowCount++;
      }
      if (hasOneColumn && blankRowCount > previousBlankCount && (record != null || !endsFile)) {
        throw createFormatError(
            "line %d is blank, which in a file of one column may be a NULL; delete it, or use --keep-blank-rows"
                .formatted(firstLineNumber));
      }
      if (record != null) {
        rejectUnnamedValues(record);
        lastLineNumber = record.getLineNumber();
      } else if (blankRowCount > previousBlankCount) {
        lastLineNumber = 0;
      } else if (!source.endsWithLineTerminator()) {
        unterminatedLineNumber = lastLineNumber;
      }
      if (reportRows != null && record != null) {
        reportRows.checkRecord(record);
      } else if (reportRows != null && endsFile) {
        reportRows.checkEndOfFile();
      }
      if (record != null && !isExport && record.startsWithByteOrderMark()) {
        throw createFormatError(
            "line %d starts with a byte-order mark, so it may begin another file; give the files as separate arguments, or quote the value if the mark is data"
                .formatted(record.getLineNumber()));
      }
      return record;
    }

    @Override
    public void close() {
      source.close();
    }

    private boolean isSkipped(TextRecord record) {
      return record.isBlank() && !options.keepBlankRows() && !record.hasQuotedField();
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
