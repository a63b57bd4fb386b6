package dev.trivet.execution.join;

/**
 * The operands of a {@link JoinIndex} for some rows of one input, as longs. A build row is a
 * candidate for a probe row if their hashes are equal, and neither of its two coordinates exceeds
 * that of the probe row. Ranges, bands and overlaps all have this form.
 */
final class IndexPoints {
  /** The state of a row that is in no candidate pair. */
  static final byte EXCLUDED = 0;

  static final byte VALID = 1;

  /**
   * The state of a row on which an operand raised an error. It is paired with all rows that are not
   * excluded, so that the join's condition decides whether the error is reached.
   */
  static final byte FAILED = 2;

  static final int BYTES_PER_ROW = 1 + Integer.BYTES + 2 * Long.BYTES;

  final byte[] states;
  final int[] hashes;

  /** The coordinates of the first and second bound. Those of an absent bound are 0. */
  final long[] primary;

  final long[] secondary;

  IndexPoints(int rowCount) {
    states = new byte[rowCount];
    hashes = new int[rowCount];
    primary = new long[rowCount];
    secondary = new long[rowCount];
  }
}
