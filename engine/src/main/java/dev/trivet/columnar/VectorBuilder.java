package dev.trivet.columnar;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A growable flat vector. {@link #build} returns a view that {@link #clear} invalidates. */
public abstract sealed class VectorBuilder permits LongVectorBuilder, BytesVectorBuilder {
  int rowCount;
  private boolean[] nulls = new boolean[0];
  private boolean hasNulls;

  public static VectorBuilder create(DataType type) {
    return switch (type.getPhysicalType()) {
      case LONG -> new LongVectorBuilder();
      case BYTES -> new BytesVectorBuilder();
    };
  }

  /** Appends one row of {@code source}, which may be NULL. */
  public abstract void appendRow(Vector source, int row);

  /** Appends the rows of {@code source} from {@code start} up to {@code end}. */
  public void appendRange(Vector source, int start, int end) {
    for (int row = start; row < end; row++) {
      appendRow(source, row);
    }
  }

  /** Appends the rows of {@code source} at {@code rows[start]} up to {@code rows[end]}. */
  public void appendRows(Vector source, int[] rows, int start, int end) {
    for (int i = start; i < end; i++) {
      appendRow(source, rows[i]);
    }
  }

  public abstract void appendNull();

  public abstract Vector build();

  public abstract long getRetainedBytes();

  public int getRowCount() {
    return rowCount;
  }

  /** Removes all rows and keeps the capacity. */
  public void clear() {
    if (hasNulls) {
      Arrays.fill(nulls, false);
    }
    hasNulls = false;
    rowCount = 0;
  }

  void markNull(int row) {
    if (row >= nulls.length) {
      nulls = Arrays.copyOf(nulls, Math.max(row + 1, nulls.length * 2));
    }
    nulls[row] = true;
    hasNulls = true;
  }

  /**
   * Copies the flags of {@code rows} to the rows from {@link #rowCount}, without a branch on them.
   */
  void gatherNulls(boolean[] input, int[] rows, int start, int end) {
    int offset = rowCount - start;
    if (offset + end > nulls.length) {
      nulls =
          Arrays.copyOf(nulls, Math.max(offset + end, Integer.highestOneBit(offset + end - 1) * 2));
    }
    boolean[] output = nulls;
    boolean hasAnyNull = hasNulls;
    for (int i = start; i < end; i++) {
      boolean isNull = input[rows[i]];
      output[offset + i] = isNull;
      hasAnyNull |= isNull;
    }
    hasNulls = hasAnyNull;
  }

  boolean @Nullable [] buildNulls() {
    if (!hasNulls) {
      return null;
    }
    if (nulls.length < rowCount) {
      nulls = Arrays.copyOf(nulls, rowCount);
    }
    return nulls;
  }
}
