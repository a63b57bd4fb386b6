package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.copy.TextRecord;

/** Recognizes a row of totals under any label: each of its numbers is the sum of those above it. */
final class ColumnSums {
  /** Fewer terms, or a smaller sum, are too likely in data: 1, 2 and 3 begin many columns. */
  private static final int MIN_TERM_COUNT = 3;

  private static final int MIN_SUM = 10;

  /** Covers the rounding errors of a million additions. */
  private static final double RELATIVE_TOLERANCE = 1e-11;

  private final char decimalSeparator;
  private final double[] sums;
  private final int[] termCounts;

  ColumnSums(int fieldCount, char decimalSeparator) {
    this.decimalSeparator = decimalSeparator;
    sums = new double[fieldCount];
    termCounts = new int[fieldCount];
  }

  /** Adds the record, and returns whether it is the total of the earlier ones. */
  boolean addRecord(TextRecord record) {
    boolean hasLabel = false;
    boolean hasSum = false;
    boolean hasOtherNumber = false;
    for (int field = 0; field < Math.min(sums.length, record.getFieldCount()); field++) {
      double value = parseNumber(record.getData(), record.getStart(field), record.getEnd(field));
      if (!Double.isFinite(value)) {
        hasLabel = true;
        continue;
      }
      if (Math.abs(value - sums[field]) <= RELATIVE_TOLERANCE * Math.abs(value)) {
        hasSum |= termCounts[field] >= MIN_TERM_COUNT && Math.abs(value) >= MIN_SUM;
      } else {
        hasOtherNumber = true;
      }
      sums[field] += value;
      termCounts[field] += value == 0 ? 0 : 1;
    }
    return hasLabel && hasSum && !hasOtherNumber;
  }

  /** Returns NaN for a blank or a text. Common numbers need no allocation. */
  private double parseNumber(byte[] data, int start, int end) {
    boolean isNegative = start < end && data[start] == '-';
    boolean hasDigit = false;
    boolean isFraction = false;
    double digits = 0;
    double divisor = isNegative ? -1 : 1;
    for (int index = isNegative ? start + 1 : start; index < end; index++) {
      byte next = data[index];
      if (next >= '0' && next <= '9') {
        hasDigit = true;
        digits = 10 * digits + (next - '0');
        divisor *= isFraction ? 10 : 1;
      } else if (next == decimalSeparator) {
        isFraction = true;
      } else if (".,' ".indexOf(next) < 0) {
        boolean mayBeNumber = next < 0 || (hasDigit ? "eE" : "+-").indexOf(next) >= 0;
        return mayBeNumber
            ? parseRareNumber(new String(data, start, end - start, UTF_8))
            : Double.NaN;
      }
    }
    return hasDigit ? digits / divisor : Double.NaN;
  }

  private double parseRareNumber(String text) {
    String plain = NumberNormalizer.removeGrouping(text, decimalSeparator);
    return NumberNormalizer.isFinite(plain) ? Double.parseDouble(plain) : Double.NaN;
  }
}
