package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.copy.FieldParser;
import dev.trivet.copy.ValueErrors;
import dev.trivet.storage.table.TableLayout.ColumnLayout;

/** A pandas index of evenly spaced integers, for which a Parquet file has no column. */
record RangeIndex(String name, long start, long stop, long step) implements ParquetFile.Field {
  long getRowCount() {
    return Math.max(0, Math.ceilDiv(stop - start, step));
  }

  /** Returns the values of the file's rows from {@code firstRow}, in the type of {@code column}. */
  Vector convertRows(ColumnLayout column, FieldParsers parsers, long firstRow, int rowCount) {
    FieldParser parser = parsers.create(column);
    VectorBuilder builder = VectorBuilder.create(column.type());
    for (long row = firstRow; row < firstRow + rowCount; row++) {
      String text = Long.toString(start + row * step);
      try {
        parser.parse(text.getBytes(UTF_8), 0, text.length(), builder);
      } catch (TrivetException error) {
        throw ValueErrors.createInvalidValue("row " + (row + 1), column.name(), text, error);
      }
    }
    return builder.build();
  }
}
