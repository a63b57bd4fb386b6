package dev.trivet.optimizer.estimate;

/**
 * The estimated size of a set of packed rows.
 *
 * @param packedBits the bits of a row's packed words
 * @param stringBytes the bytes of a row's unpacked strings, with their lengths
 * @param stringCount the unpacked strings of a row
 */
public record RowSize(
    double rowCount, int columnCount, double packedBits, double stringBytes, int stringCount) {
  /**
   * A table with strings keeps a hash of each row's key, and an offset and a row index for each
   * string.
   */
  private static final double TABLE_HASH_BITS = 33;

  private static final double TABLE_OVERHEAD_BYTES_PER_STRING = 7;
  private static final double TABLE_OVERHEAD_BYTES_PER_ROW = 5;

  /** Returns the bytes of all rows in an exchange or a file. */
  public double getEncodedBytes() {
    return rowCount * (packedBits / Byte.SIZE + stringBytes);
  }

  /** Returns the bytes of a hash table of all rows. */
  public double getTableBytes() {
    double wordBits = packedBits + (stringCount > 0 ? TABLE_HASH_BITS : 0);
    return rowCount
        * (Math.ceil(wordBits / Long.SIZE) * Long.BYTES
            + stringBytes
            + stringCount * TABLE_OVERHEAD_BYTES_PER_STRING
            + TABLE_OVERHEAD_BYTES_PER_ROW);
  }

  /** Returns the bytes of that table and of the rows from which it is being built. */
  public double getBuildPeakBytes() {
    return 2 * getTableBytes() - rowCount * TABLE_OVERHEAD_BYTES_PER_ROW;
  }

  public RowSize withRowCount(double newRowCount) {
    return new RowSize(newRowCount, columnCount, packedBits, stringBytes, stringCount);
  }
}
