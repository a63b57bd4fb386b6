package dev.trivet.columnar.encoding;

/**
 * The rows of a page that a reader needs. A decoder may leave arbitrary values in the others.
 *
 * @param selection its first {@code selectedCount} elements are the rows in ascending order, unless
 *     that is all rows
 */
public record PageRows(int rowCount, int[] selection, int selectedCount) {
  private static final int[] NO_SELECTION = new int[0];

  public static PageRows ofAll(int rowCount) {
    return new PageRows(rowCount, NO_SELECTION, rowCount);
  }

  /** Returns whether decoding the selected rows one by one is faster than decoding all. */
  boolean isSparse() {
    return selectedCount * 2 < rowCount;
  }

  /** Like {@link #isSparse}, for a decoder that has to step over the other rows. */
  boolean isVerySparse() {
    return selectedCount * 4 < rowCount;
  }
}
