package dev.trivet.storage.scan;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.Dictionary;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.LongVectorBuilder;
import dev.trivet.columnar.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects the selected rows of several pages of one row group, and keeps dictionary encoding. */
final class ScanOutput {
  private static final class ColumnBuffer {
    final LongVectorBuilder longs = new LongVectorBuilder();
    final BytesVectorBuilder strings = new BytesVectorBuilder();
    @Nullable Dictionary dictionary;

    void appendRows(Vector vector, int[] rows, int start, int end) {
      switch (vector) {
        case LongVector _ -> longs.appendRows(vector, rows, start, end);
        case BytesVector _ -> strings.appendRows(vector, rows, start, end);
        case DictionaryVector coded -> {
          dictionary = coded.dictionary();
          longs.appendRows(new LongVector(coded.codes(), coded.nulls()), rows, start, end);
        }
      }
    }

    Vector build() {
      if (strings.getRowCount() > 0) {
        return strings.build();
      }
      LongVector values = longs.build();
      return dictionary == null
          ? values
          : new DictionaryVector(values.values(), dictionary, values.nulls());
    }
  }

  private final ColumnBuffer[] columns;
  private int rowCount;

  ScanOutput(int columnCount) {
    columns = new ColumnBuffer[columnCount];
    Arrays.setAll(columns, _ -> new ColumnBuffer());
  }

  int getRowCount() {
    return rowCount;
  }

  void appendRows(Batch page, int[] rows, int start, int end) {
    for (int i = 0; i < columns.length; i++) {
      columns[i].appendRows(page.getColumn(i), rows, start, end);
    }
    rowCount += end - start;
  }

  Batch build() {
    Vector[] vectors = new Vector[columns.length];
    for (int i = 0; i < columns.length; i++) {
      vectors[i] = columns[i].build();
    }
    return new Batch(rowCount, vectors);
  }

  void clear() {
    for (ColumnBuffer column : columns) {
      column.longs.clear();
      column.strings.clear();
    }
    rowCount = 0;
  }
}
