package dev.trivet.storage.scan;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.Dictionary;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.LongVectorBuilder;
import dev.trivet.columnar.PackedStrings;
import dev.trivet.columnar.PatternLayout;
import dev.trivet.columnar.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Collects the selected rows of several pages of one row group, and keeps dictionary encoding and
 * packing.
 */
final class ScanOutput {
  private static final class ColumnBuffer {
    /** The values, the dictionary codes, or each word of packed strings. */
    final List<LongVectorBuilder> words = new ArrayList<>();

    final BytesVectorBuilder strings = new BytesVectorBuilder();
    @Nullable Dictionary dictionary;
    @Nullable PatternLayout layout;

    void appendRows(Vector vector, int[] rows, int start, int end) {
      long[][] values =
          switch (vector) {
            case LongVector longs -> new long[][] {longs.values()};
            case DictionaryVector coded -> {
              dictionary = coded.dictionary();
              yield new long[][] {coded.codes()};
            }
            case BytesVector flat when flat.getPacked() != null -> {
              PackedStrings packed = Objects.requireNonNull(flat.getPacked());
              layout = packed.layout();
              yield packed.words();
            }
            case BytesVector _ -> {
              strings.appendRows(vector, rows, start, end);
              yield new long[0][];
            }
          };
      for (int word = 0; word < values.length; word++) {
        if (word == words.size()) {
          words.add(new LongVectorBuilder());
        }
        words.get(word).appendRows(new LongVector(values[word], vector.nulls()), rows, start, end);
      }
    }

    Vector build(int rowCount) {
      if (strings.getRowCount() > 0) {
        return strings.build();
      }
      LongVector first = words.getFirst().build();
      if (layout != null) {
        long[][] values = new long[layout.getWordCount()][];
        Arrays.setAll(values, word -> words.get(word).build().values());
        return new BytesVector(new PackedStrings(layout, values, rowCount), first.nulls());
      }
      return dictionary == null
          ? first
          : new DictionaryVector(first.values(), dictionary, first.nulls());
    }

    void clear() {
      words.forEach(LongVectorBuilder::clear);
      strings.clear();
      dictionary = null;
      layout = null;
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
      vectors[i] = columns[i].build(rowCount);
    }
    return new Batch(rowCount, vectors);
  }

  void clear() {
    for (ColumnBuffer column : columns) {
      column.clear();
    }
    rowCount = 0;
  }
}
