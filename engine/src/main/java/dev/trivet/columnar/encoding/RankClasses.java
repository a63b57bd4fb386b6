package dev.trivet.columnar.encoding;

import java.util.Arrays;

/**
 * Divides the ranks of a column's non-NULL values, most frequent first, into classes of {@code
 * 2^width} consecutive ranks. The last class may be incomplete.
 */
final class RankClasses {
  /** A class selector of this width is stored as it is. */
  static final int PLAIN_SELECTOR_BITS = 4;

  /** Four selectors of this width are the label of one entropy-coded symbol. */
  static final int CODED_SELECTOR_BITS = 3;

  /** The model has a weight for each combination of four classes. */
  private static final int MAX_CODED_CLASS_COUNT = 5;

  private static final int BITS_PER_WEIGHT = 6;
  private static final double BITS_PER_NAT = 1 / StrictMath.log(2);

  final boolean isEntropyCoded;

  /** Element {@code rank} is the count of the rows that have a lower rank. */
  private final int[] precedingCounts;

  private final int rankCount;
  private final int nullCount;

  /** The widths that the search varies. The last class takes all remaining ranks. */
  private final int[] widths;

  private double bitCount;

  RankClasses(int[] precedingCounts, int nullCount, boolean isEntropyCoded) {
    this.precedingCounts = precedingCounts;
    this.nullCount = nullCount;
    this.isEntropyCoded = isEntropyCoded;
    rankCount = precedingCounts.length - 1;
    int classCount = isEntropyCoded ? MAX_CODED_CLASS_COUNT : 1 << PLAIN_SELECTOR_BITS;
    widths = new int[classCount - Integer.signum(nullCount)];
    // A class for each value decodes fastest.
    boolean needsOffsets = rankCount > widths.length;
    if (needsOffsets) {
      divideRowsEqually();
    }
    bitCount = estimateBits();
    for (double previousBits = Double.MAX_VALUE; needsOffsets && bitCount < previousBits; ) {
      previousBits = bitCount;
      improveWidths();
    }
  }

  /** Returns the size of {@code count} equal symbols among {@code totalCount}. */
  static double computeEntropyBits(int count, int totalCount) {
    return count == 0 ? 0 : count * StrictMath.log((double) totalCount / count) * BITS_PER_NAT;
  }

  /** Returns the estimated size of all selectors and offsets, with the selectors' model. */
  double getBitCount() {
    return bitCount;
  }

  /** Returns the width of each class that has a rank. */
  int[] listWidths() {
    int[] usedWidths = new int[widths.length];
    int classCount = 0;
    for (int start = 0; start < rankCount; start += 1 << usedWidths[classCount++]) {
      int remainderWidth = BitPacking.getWidth(rankCount - start - 1L);
      usedWidths[classCount] =
          classCount == widths.length - 1
              ? remainderWidth
              : Math.clamp(widths[classCount], 0, remainderWidth);
    }
    return Arrays.copyOf(usedWidths, classCount);
  }

  private void divideRowsEqually() {
    for (int index = 0, start = 0; index < widths.length && start < rankCount; index++) {
      double minRowCount = Math.sqrt(0.5) * countRows(start, rankCount) / (widths.length - index);
      while (countRows(start, 1 << widths[index]) < minRowCount) {
        widths[index]++;
      }
      start += 1 << widths[index];
    }
  }

  /** Keeps each change by one, of a width and the next, that lowers the size. */
  private void improveWidths() {
    for (int index = 0; index + 1 < widths.length; index++) {
      for (int step = -1; step <= 1; step += 2) {
        for (int nextStep = -1; nextStep <= 1; nextStep++) {
          widths[index] += step;
          widths[index + 1] += nextStep;
          double changedBits = estimateBits();
          if (changedBits < bitCount) {
            bitCount = changedBits;
          } else {
            widths[index] -= step;
            widths[index + 1] -= nextStep;
          }
        }
      }
    }
  }

  private double estimateBits() {
    int[] usedWidths = listWidths();
    double bits = estimateSelectorBits(nullCount);
    int start = 0;
    for (int width : usedWidths) {
      int rowCount = countRows(start, 1 << width);
      bits += estimateSelectorBits(rowCount) + (double) rowCount * width;
      start += 1 << width;
    }
    int classCount = usedWidths.length + Integer.signum(nullCount);
    return bits + (isEntropyCoded ? BITS_PER_WEIGHT * RankEncoder.countSymbols(classCount) : 0);
  }

  private double estimateSelectorBits(int rowCount) {
    return isEntropyCoded
        ? computeEntropyBits(rowCount, precedingCounts[rankCount] + nullCount)
        : (double) rowCount * PLAIN_SELECTOR_BITS;
  }

  private int countRows(int firstRank, int maxRankCount) {
    return precedingCounts[Math.min(rankCount, firstRank + maxRankCount)]
        - precedingCounts[firstRank];
  }
}
