package dev.trivet.pgwire;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;

/** The formats in a Bind message: none for all text, one for all values, or one per value. */
record FormatCodes(boolean[] binary) {
  /** Returns whether each of {@code valueCount} values is binary. */
  boolean[] expand(int valueCount) {
    if (binary.length > 1 && binary.length != valueCount) {
      throw new TrivetException(
          SqlState.PROTOCOL_VIOLATION,
          "bind message has %d format codes for %d values".formatted(binary.length, valueCount));
    }
    boolean[] expanded = new boolean[valueCount];
    for (int i = 0; i < valueCount && binary.length > 0; i++) {
      expanded[i] = binary[binary.length == 1 ? 0 : i];
    }
    return expanded;
  }
}
