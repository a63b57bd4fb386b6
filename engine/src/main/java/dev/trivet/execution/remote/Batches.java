package dev.trivet.execution.remote;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import java.util.Arrays;

/** Views of the columns of batches. Nothing here copies a row. */
final class Batches {
  private Batches() {}

  static Batch wrapWords(int rowCount, long[]... words) {
    Vector[] columns = new Vector[words.length];
    for (int word = 0; word < words.length; word++) {
      columns[word] = new LongVector(words[word], null);
    }
    return new Batch(rowCount, columns);
  }

  static long[] getWords(Batch batch, int column) {
    return ((LongVector) batch.getColumn(column)).values();
  }

  static Batch appendColumns(Batch first, Batch second) {
    int firstCount = first.columns().length;
    Vector[] columns = new Vector[firstCount + second.columns().length];
    System.arraycopy(first.columns(), 0, columns, 0, firstCount);
    System.arraycopy(second.columns(), 0, columns, firstCount, second.columns().length);
    return new Batch(first.rowCount(), columns);
  }

  static Batch skipColumns(Batch batch, int skippedCount) {
    return new Batch(
        batch.rowCount(),
        Arrays.copyOfRange(batch.columns(), skippedCount, batch.columns().length));
  }
}
