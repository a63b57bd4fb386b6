package dev.trivet.storage.format;

import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.columnar.encoding.ByteOutput;

/**
 * States that a chunk stores {@code value - multiplier * r}, where {@code r} is the row's value in
 * an earlier column that has no NULLs and no reference of its own.
 */
public record ColumnReference(int column, long multiplier) {
  public static final ColumnReference NONE = new ColumnReference(-1, 0);

  static ColumnReference read(ByteInput input) {
    long multiplier = input.readSignedVarLong();
    return multiplier == 0 ? NONE : new ColumnReference(input.readVarInt(), multiplier);
  }

  void write(ByteOutput output) {
    output.writeSignedVarLong(multiplier);
    if (isPresent()) {
      output.writeVarLong(column);
    }
  }

  public boolean isPresent() {
    return multiplier != 0;
  }

  /** Adds {@code factor * referenced[row]} to each value. Overflow wraps, and so is reversible. */
  public static void addMultiple(long[] values, long[] referenced, long factor, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      values[row] += factor * referenced[row];
    }
  }
}
