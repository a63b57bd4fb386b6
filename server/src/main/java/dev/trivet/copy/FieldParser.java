package dev.trivet.copy;

import dev.trivet.columnar.VectorBuilder;

/** Parses the text of one column's values. */
public interface FieldParser {
  /** Appends the value of the UTF-8 text from {@code start} up to {@code end}. */
  void parse(byte[] data, int start, int end, VectorBuilder builder);

  /** Returns whether a text other than the format's NULL text stands for NULL too. */
  default boolean isNull(byte[] data, int start, int end) {
    return false;
  }
}
