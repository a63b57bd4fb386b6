package dev.trivet.expression.kernel;

import java.util.Arrays;

/** A set of a batch's rows. Filtering by it has no branch and no dependent load, unlike a merge. */
public final class RowMarks {
  private byte[] marks = new byte[0];

  public void clear(int rowCount) {
    if (marks.length < rowCount) {
      marks = new byte[Math.max(rowCount, marks.length * 2)];
    }
    Arrays.fill(marks, 0, rowCount, (byte) 0);
  }

  public void mark(int[] selection, int count) {
    byte[] flags = marks;
    for (int i = 0; i < count; i++) {
      flags[selection[i]] = 1;
    }
  }

  /** Copies the rows of {@code selection} whose mark equals {@code marked} to {@code output}. */
  public int select(boolean marked, int[] selection, int count, int[] output) {
    byte[] flags = marks;
    int negation = marked ? 0 : 1;
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = selection[i];
      output[kept] = row;
      kept += flags[row] ^ negation;
    }
    return kept;
  }
}
