package dev.trivet.storage.write;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects many rows and groups them, by bucket or by key range. Every column is an array of longs:
 * a string is its code in a {@link StringPool}.
 */
final class StagingBuffer {
  /**
   * Rows in the order of their groups. {@code starts} has each group's first row, and then the row
   * count.
   */
  record GroupedRows(Batch rows, int[] starts) {}

  private final long[][] values;

  /** Empty for a column that has had no NULL flags since {@link #clear}. */
  private final boolean[][] nulls;

  private final @Nullable StringPool[] pools;
  private long[] spareValues = {};
  private int capacity;
  private int rowCount;

  StagingBuffer(List<DataType> types, int initialCapacity) {
    capacity = initialCapacity;
    values = new long[types.size()][capacity];
    nulls = new boolean[types.size()][0];
    pools =
        types.stream()
            .map(type -> type.isLong() ? null : new StringPool())
            .toArray(StringPool[]::new);
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns the memory of the rows, without the unused parts of the arrays. */
  long getUsedBytes() {
    long bytes = (long) rowCount * values.length * Long.BYTES;
    for (StringPool pool : pools) {
      bytes += pool == null ? 0 : pool.getUsedBytes();
    }
    return bytes;
  }

  void appendRows(Batch batch) {
    int count = batch.rowCount();
    if (rowCount + count > capacity) {
      capacity = Math.max(rowCount + count, 2 * capacity);
      Arrays.setAll(values, column -> Arrays.copyOf(values[column], capacity));
    }
    for (int column = 0; column < values.length; column++) {
      Vector vector = batch.getColumn(column);
      StringPool pool = pools[column];
      if (pool == null) {
        System.arraycopy(((LongVector) vector).values(), 0, values[column], rowCount, count);
      } else {
        pool.addStrings((ByteStringVector) vector, count, values[column], rowCount);
      }
      boolean[] flags = vector.nulls();
      if ((flags != null || nulls[column].length > 0) && nulls[column].length < capacity) {
        nulls[column] = Arrays.copyOf(nulls[column], capacity);
      }
      if (flags != null) {
        System.arraycopy(flags, 0, nulls[column], rowCount, count);
      }
    }
    rowCount += count;
  }

  /** Returns the rows, which are valid until the next change of this buffer. */
  Batch buildBatch() {
    Vector[] vectors = new Vector[values.length];
    for (int column = 0; column < vectors.length; column++) {
      boolean[] flags = nulls[column].length == 0 ? null : nulls[column];
      StringPool pool = pools[column];
      vectors[column] =
          pool == null
              ? new LongVector(values[column], flags)
              : new DictionaryVector(values[column], pool.buildDictionary(), flags);
    }
    return new Batch(rowCount, vectors);
  }

  /**
   * Sorts the rows stably by {@code groups[row]}, and overwrites that array. It reads each column
   * sequentially and writes to one position for each group, which stays in the CPU cache; gathering
   * each group's rows would miss the cache for nearly every value. The buffer must be cleared
   * before its next use.
   */
  GroupedRows groupRows(int[] groups, int groupCount) {
    int[] starts = new int[groupCount + 1];
    for (int group : groups) {
      starts[group + 1]++;
    }
    for (int group = 0; group < groupCount; group++) {
      starts[group + 1] += starts[group];
    }
    int[] positions = starts.clone();
    for (int row = 0; row < groups.length; row++) {
      groups[row] = positions[groups[row]]++;
    }
    Vector[] vectors = new Vector[values.length];
    Arrays.setAll(vectors, column -> scatterColumn(column, groups));
    return new GroupedRows(new Batch(rowCount, vectors), starts);
  }

  void clear() {
    rowCount = 0;
    Arrays.fill(nulls, new boolean[0]);
    for (StringPool pool : pools) {
      if (pool != null) {
        pool.clear();
      }
    }
  }

  private Vector scatterColumn(int column, int[] destinations) {
    boolean[] flags = nulls[column].length == 0 ? null : scatterFlags(nulls[column], destinations);
    StringPool pool = pools[column];
    if (pool != null && pool.isMostlyDistinct(values[column], rowCount)) {
      return pool.scatterStrings(values[column], destinations, flags);
    }
    long[] output = spareValues.length < capacity ? new long[capacity] : spareValues;
    spareValues = values[column];
    values[column] = output;
    scatterValues(spareValues, destinations, output);
    return pool == null
        ? new LongVector(output, flags)
        : new DictionaryVector(output, pool.buildDictionary(), flags);
  }

  private static void scatterValues(long[] input, int[] destinations, long[] output) {
    for (int row = 0; row < destinations.length; row++) {
      output[destinations[row]] = input[row];
    }
  }

  private static boolean[] scatterFlags(boolean[] input, int[] destinations) {
    boolean[] output = new boolean[input.length];
    for (int row = 0; row < destinations.length; row++) {
      output[destinations[row]] = input[row];
    }
    return output;
  }
}
