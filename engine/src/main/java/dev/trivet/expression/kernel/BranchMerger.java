package dev.trivet.expression.kernel;

import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Assembles a vector from the branches of a conditional. A later branch overwrites a row. */
public final class BranchMerger {
  private final boolean isLong;
  private final ResultBuffer buffer = new ResultBuffer();
  private final List<Vector> stringBranches = new ArrayList<>();
  private final BytesVectorBuilder strings = new BytesVectorBuilder();
  private int rowCount;
  private boolean hasNulls;

  public BranchMerger(DataType type) {
    isLong = type.isLong();
  }

  public void start(int newRowCount) {
    rowCount = newRowCount;
    hasNulls = false;
    stringBranches.clear();
  }

  /** Takes the selected rows of {@code branch}, which must stay valid until {@link #build}. */
  public void put(Vector branch, int[] selection, int count) {
    if (branch instanceof LongVector longs) {
      putValues(longs.values(), selection, count);
      putNulls(branch, selection, count);
      return;
    }
    int[] branchIndexes = buffer.getRows(rowCount);
    for (int i = 0; i < count; i++) {
      branchIndexes[selection[i]] = stringBranches.size();
    }
    stringBranches.add(branch);
  }

  public Vector build() {
    if (isLong) {
      return new LongVector(
          buffer.getValues(rowCount), hasNulls ? buffer.getNulls(rowCount) : null);
    }
    int[] branchIndexes = buffer.getRows(rowCount);
    strings.clear();
    int maxStringBytes = BufferLimits.getMaxStringBytes(rowCount);
    for (int row = 0; row < rowCount; row++) {
      strings.appendRow(stringBranches.get(branchIndexes[row]), row);
      if (strings.getStringBytes() > maxStringBytes) {
        throw new BufferLimits.OverflowException();
      }
    }
    return strings.build();
  }

  private void putValues(long[] values, int[] selection, int count) {
    long[] output = buffer.getValues(rowCount);
    if (count == rowCount) {
      System.arraycopy(values, 0, output, 0, count);
      return;
    }
    for (int i = 0; i < count; i++) {
      output[selection[i]] = values[selection[i]];
    }
  }

  private void putNulls(Vector branch, int[] selection, int count) {
    if (!hasNulls && branch.nulls() == null) {
      return;
    }
    boolean[] nulls = buffer.getNulls(rowCount);
    if (!hasNulls) {
      Arrays.fill(nulls, 0, rowCount, false);
      hasNulls = true;
    }
    for (int i = 0; i < count; i++) {
      nulls[selection[i]] = branch.isNull(selection[i]);
    }
  }
}
