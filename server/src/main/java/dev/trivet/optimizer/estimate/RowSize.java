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
  /** A row with strings also has a word for its key's hash, and a reference to the strings. */
  private static final double STRING_ROW_OVERHEAD_BITS = Long.SIZE + 44;

  private static final double TABLE_OVERHEAD_BYTES_PER_ROW = 5;
  private static final double SORT_OVERHEAD_BYTES_PER_ROW = 24;

  /** Returns the bytes of all rows in an exchange or a file. */
  public double getEncodedBytes() {
    return rowCount * (packedBits / Byte.SIZE + stringBytes);
  }

  /** Returns the bytes of a hash table of all rows. */
  public double getTableBytes() {
    return getTableWordCount() * Long.BYTES
        + rowCount * (stringBytes + TABLE_OVERHEAD_BYTES_PER_ROW);
  }

  /** Returns the fixed-size part of that table, which a build has to rearrange. */
  public double getTableWordCount() {
    return rowCount
        * Math.ceil((packedBits + (stringCount > 0 ? STRING_ROW_OVERHEAD_BITS : 0)) / Long.SIZE);
  }

  /** Returns the bytes of all rows in a sort, which keeps their columns unpacked. */
  public double getSortBytes() {
    return rowCount * (columnCount * Long.BYTES + stringBytes + SORT_OVERHEAD_BYTES_PER_ROW);
  }

  public RowSize multiplyRows(double factor) {
    return withRowCount(rowCount * factor);
  }

  public RowSize withRowCount(double newRowCount) {
    return new RowSize(newRowCount, columnCount, packedBits, stringBytes, stringCount);
  }
}
