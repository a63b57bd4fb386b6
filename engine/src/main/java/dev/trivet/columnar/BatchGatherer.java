package dev.trivet.columnar;

import java.util.Arrays;
import java.util.stream.IntStream;

/** A {@link VectorGatherer} for each column of a batch. */
public final class BatchGatherer {
  private final VectorGatherer[] gatherers;

  public BatchGatherer(int columnCount) {
    gatherers = new VectorGatherer[columnCount];
    Arrays.setAll(gatherers, _ -> new VectorGatherer());
  }

  /** Returns the first {@code count} of {@code rows}. The result is valid until the next call. */
  public Batch gather(Batch source, int[] rows, int count) {
    Vector[] columns = new Vector[gatherers.length];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = gatherers[i].gather(source.getColumn(i), rows, count);
    }
    return new Batch(count, columns);
  }

  /** Like {@link #filter} for the rows from {@code start} up to {@code end}. */
  public Batch slice(Batch source, int start, int end) {
    return end - start == source.rowCount()
        ? source
        : gather(source, IntStream.range(start, end).toArray(), end - start);
  }

  /** Like {@link #gather} for strictly ascending rows; copies nothing if all are selected. */
  public Batch filter(Batch source, int[] rows, int count) {
    return count == source.rowCount() ? source : gather(source, rows, count);
  }
}
