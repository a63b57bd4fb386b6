package dev.trivet.expression.kernel;

import dev.trivet.columnar.Vector;

/** Operations on selections: arrays of ascending row indexes. */
public final class Selections {
  private Selections() {}

  public static int[] selectAll(int[] selection, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      selection[row] = row;
    }
    return selection;
  }

  /** Keeps the rows of {@code vector} whose NULL flag equals {@code isNull}. */
  public static int retainByNull(Vector vector, boolean isNull, int[] selection, int count) {
    boolean[] nulls = vector.nulls();
    if (nulls == null) {
      return isNull ? 0 : count;
    }
    int kept = 0;
    int negation = isNull ? 0 : 1;
    for (int i = 0; i < count; i++) {
      int row = selection[i];
      selection[kept] = row;
      kept += (nulls[row] ? 1 : 0) ^ negation;
    }
    return kept;
  }
}
