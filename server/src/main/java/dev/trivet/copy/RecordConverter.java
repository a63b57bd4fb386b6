package dev.trivet.copy;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Parses records into batches of a table's columns. An error names the line, column and value. */
public final class RecordConverter implements BatchReader {
  /** The field index of a column that the input lacks, whose values are NULL. */
  public static final int ABSENT = -1;

  private static final int MAX_BATCH_BYTES = 2 * Batch.MAX_STRING_BYTES;

  private final RecordReader records;
  private final ColumnLayout[] columns;
  private final int[] fieldIndexes;
  private final int fieldCount;
  private final FieldParser[] parsers;
  private final BatchBuilder builder;

  /**
   * Creates a converter for records of exactly {@code fieldCount} fields.
   *
   * @param fieldIndexes the field of each column, or {@link #ABSENT}
   */
  public RecordConverter(
      RecordReader records,
      List<ColumnLayout> columns,
      int[] fieldIndexes,
      int fieldCount,
      Function<DataType, FieldParser> parserFactory) {
    this(
        records,
        columns,
        fieldIndexes,
        fieldCount,
        columns.stream().map(ColumnLayout::type).map(parserFactory).toList());
  }

  /** Creates a converter with one of {@code parsers} for each column. */
  public RecordConverter(
      RecordReader records,
      List<ColumnLayout> columns,
      int[] fieldIndexes,
      int fieldCount,
      List<FieldParser> parsers) {
    this.records = records;
    this.columns = columns.toArray(ColumnLayout[]::new);
    this.fieldIndexes = fieldIndexes;
    this.fieldCount = fieldCount;
    List<DataType> types = columns.stream().map(ColumnLayout::type).toList();
    this.parsers = parsers.toArray(FieldParser[]::new);
    builder = new BatchBuilder(types);
  }

  @Override
  public @Nullable Batch read() {
    builder.clear();
    int batchBytes = 0;
    TextRecord record;
    while (builder.getRowCount() < Batch.DEFAULT_ROW_COUNT
        && batchBytes < MAX_BATCH_BYTES
        && (record = records.read()) != null) {
      if (record.getFieldCount() != fieldCount) {
        throw createFieldCountError(record);
      }
      for (int column = 0; column < columns.length; column++) {
        appendValue(record, column);
      }
      builder.endRow();
      batchBytes += record.getEnd(fieldCount - 1) + columns.length * Long.BYTES;
    }
    return builder.getRowCount() == 0 ? null : builder.build();
  }

  private void appendValue(TextRecord record, int column) {
    int field = fieldIndexes[column];
    if (field == ABSENT
        || record.isNull(field)
        || parsers[column].isNull(record.getData(), record.getStart(field), record.getEnd(field))) {
      if (columns[column].notNull()) {
        throw ValueErrors.createNullViolation(getLocation(record), columns[column].name());
      }
      builder.getColumn(column).appendNull();
      return;
    }
    try {
      parsers[column].parse(
          record.getData(),
          record.getStart(field),
          record.getEnd(field),
          builder.getColumn(column));
    } catch (TrivetException error) {
      throw ValueErrors.createInvalidValue(
          getLocation(record), columns[column].name(), record.getText(field), error);
    }
  }

  private TrivetException createFieldCountError(TextRecord record) {
    int missingColumn =
        Arrays.stream(fieldIndexes).boxed().toList().indexOf(record.getFieldCount());
    String problem =
        missingColumn < 0
            ? ""
            : ": missing data for column \"" + columns[missingColumn].name() + "\"";
    return new TrivetException(
        SqlState.BAD_COPY_FILE_FORMAT,
        "%s has %d fields, expected %d%s"
            .formatted(getLocation(record), record.getFieldCount(), fieldCount, problem));
  }

  private static String getLocation(TextRecord record) {
    return "line " + record.getLineNumber();
  }
}
