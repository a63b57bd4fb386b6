package dev.trivet.columnar.encoding;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes each value as its rank by frequency: the selector of one of a few {@link RankClasses},
 * and a fixed-width offset in that class. NULL is class 0. Rows are coded in groups of four, which
 * {@link RankDecoder} expands at once.
 *
 * <p>Model: the classes' widths, the symbol weights if the selectors are entropy-coded, and the
 * class and the distance from its predecessor of each distinct value, in ascending order. Page: all
 * groups' selectors, then their offsets. The last group is filled with copies of the last row.
 */
final class RankEncoder implements ValueEncoder {
  static final int GROUP_ROW_COUNT = 4;

  /** Four offsets of 13 bits fit one load. */
  private static final int MAX_DISTINCT_COUNT = 1 << 13;

  /** With fewer rows, in all or for each value, reading the model outweighs the faster pages. */
  private static final int MIN_ROW_COUNT = 4096;

  private static final int MIN_ROWS_PER_VALUE = 8;

  /** The faster of two encodings may be larger by this ratio, and these bits a row. */
  private static final double SIZE_TOLERANCE = 1.005;

  private static final double TOLERANCE_BITS_PER_ROW = 0.1;

  /** About the entropy of a distinct value's class, and of its distance beside that one's width. */
  private static final int MODEL_BITS_PER_VALUE = 3;

  /** The distinct values in ascending order, as distances, and the class of each. */
  private final long[] distances;

  private final long[] valueClasses;

  /** Each row's index among the distinct values; NULL follows them. */
  private final short[] valueIndexes;

  private final int[] valueOffsets;
  private final int[] classWidths;
  private final boolean hasNulls;
  private final @Nullable SymbolWeights weights;
  private final @Nullable SymbolEncoder symbolEncoder;

  private RankEncoder(
      PagedLongs input,
      short[] valueIndexes,
      long[] distances,
      int[] indexesByRank,
      RankClasses classes) {
    this.valueIndexes = valueIndexes;
    this.distances = distances;
    hasNulls = assignNullIndex(input);
    int firstClass = hasNulls ? 1 : 0;
    classWidths =
        IntStream.concat(IntStream.of(new int[firstClass]), IntStream.of(classes.listWidths()))
            .toArray();
    valueClasses = new long[distances.length + 1];
    valueOffsets = new int[distances.length + 1];
    for (int rank = 0, classIndex = firstClass; rank < distances.length; classIndex++) {
      int endRank = Math.min(distances.length, rank + (1 << classWidths[classIndex]));
      while (rank < endRank) {
        valueClasses[indexesByRank[rank++]] = classIndex;
      }
    }
    // Values ascend within a class, so the model need not store their order.
    int[] nextOffsets = new int[classWidths.length];
    for (int index = 0; index < distances.length; index++) {
      valueOffsets[index] = nextOffsets[(int) valueClasses[index]]++;
    }
    weights =
        classes.isEntropyCoded ? SymbolWeights.fromCounts(countGroups(input.pageStarts())) : null;
    symbolEncoder = weights == null ? null : new SymbolEncoder(weights);
  }

  /** Returns null unless ranks decode faster than {@code bins} and are about as small. */
  static @Nullable RankEncoder tryCreate(PagedLongs input, SortedValues sorted, BinSelector bins) {
    int rowCount = input.getRowCount();
    int nullCount = rowCount - sorted.getValueCount();
    if (rowCount < MIN_ROW_COUNT || bins.getBinCount() + Integer.signum(nullCount) < 2) {
      return null;
    }
    int[] starts =
        sorted.findDistinctStarts(Math.min(MAX_DISTINCT_COUNT, rowCount / MIN_ROWS_PER_VALUE));
    if (starts == null) {
      return null;
    }
    int[] indexesByRank = sortByFrequency(starts);
    RankClasses classes = selectClasses(starts, indexesByRank, nullCount);
    if (classes.isEntropyCoded
        && classes.listWidths().length < indexesByRank.length
        && bins.getBinCount() == indexesByRank.length) {
      return null; // Symbols and offsets take longer than one bin for each value.
    }
    long[] distances = new long[indexesByRank.length];
    double rankBits = classes.getBitCount();
    for (int index = 0; index < distances.length; index++) {
      distances[index] =
          sorted.getValue(starts[index]) - (index == 0 ? 0 : sorted.getValue(starts[index - 1]));
      rankBits += MODEL_BITS_PER_VALUE + BitPacking.getWidth(distances[index] - 1);
    }
    double binBits =
        bins.getBitCount()
            + RankClasses.computeEntropyBits(nullCount, rowCount)
            + RankClasses.computeEntropyBits(rowCount - nullCount, rowCount);
    return isTolerable(rankBits, binBits, rowCount)
        ? new RankEncoder(input, sorted.assignSymbols(starts), distances, indexesByRank, classes)
        : null;
  }

  /** Returns the count of the combinations of a group's classes. */
  static int countSymbols(int classCount) {
    return Math.powExact(classCount, GROUP_ROW_COUNT);
  }

  @Override
  public boolean hasNulls() {
    return hasNulls;
  }

  @Override
  public void writeModel(ByteOutput output) {
    output.writeByte(classWidths.length);
    Arrays.stream(classWidths).forEach(output::writeByte);
    output.writeByte(
        weights == null ? RankClasses.PLAIN_SELECTOR_BITS : RankClasses.CODED_SELECTOR_BITS);
    if (weights != null) {
      weights.write(output);
    }
    output.writeVarLong(distances.length);
    BinEncoder.writeList(valueClasses, distances.length, output);
    BinEncoder.writeList(distances, distances.length, output);
  }

  @Override
  public void writeValues(int start, int end, ByteOutput output) {
    short[] groups =
        combineSelectors(
            start,
            end,
            symbolEncoder == null ? 1 << RankClasses.PLAIN_SELECTOR_BITS : classWidths.length);
    if (symbolEncoder == null) {
      for (short selectors : groups) {
        output.writeBits(Short.toUnsignedLong(selectors), Short.SIZE);
      }
    } else {
      symbolEncoder.encode(groups, 0, groups.length, output);
    }
    int count = groups.length * GROUP_ROW_COUNT;
    long[] fields = output.getFieldBuffer(count);
    for (int i = 0; i < count; i++) {
      int index = valueIndexes[Math.min(start + i, end - 1)];
      fields[i] =
          ((long) valueOffsets[index] << ByteOutput.TAG_BITS)
              | classWidths[(int) valueClasses[index]];
    }
    output.writeTaggedFields(fields, count);
    output.flushBits();
  }

  /**
   * Returns the indexes of the distinct values, most frequent first, and ascending among equals.
   */
  private static int[] sortByFrequency(int[] starts) {
    long[] keys = new long[starts.length - 1];
    Arrays.setAll(
        keys, index -> ((long) (starts[index] - starts[index + 1]) << Integer.SIZE) | index);
    Arrays.sort(keys);
    int[] indexes = new int[keys.length];
    Arrays.setAll(indexes, rank -> (int) keys[rank]);
    return indexes;
  }

  private static RankClasses selectClasses(int[] starts, int[] indexesByRank, int nullCount) {
    int[] precedingCounts = new int[starts.length];
    for (int rank = 0; rank < indexesByRank.length; rank++) {
      int index = indexesByRank[rank];
      precedingCounts[rank + 1] = precedingCounts[rank] + starts[index + 1] - starts[index];
    }
    RankClasses plain = new RankClasses(precedingCounts, nullCount, /* isEntropyCoded= */ false);
    RankClasses coded = new RankClasses(precedingCounts, nullCount, /* isEntropyCoded= */ true);
    return isTolerable(
            plain.getBitCount(),
            coded.getBitCount(),
            precedingCounts[indexesByRank.length] + nullCount)
        ? plain
        : coded;
  }

  private static boolean isTolerable(double fasterBits, double slowerBits, int rowCount) {
    return fasterBits <= slowerBits * SIZE_TOLERANCE + TOLERANCE_BITS_PER_ROW * rowCount;
  }

  /** Returns whether a row is NULL. */
  private boolean assignNullIndex(PagedLongs input) {
    boolean[] nulls = input.nulls();
    boolean isAnyNull = false;
    for (int row = 0; nulls != null && row < valueIndexes.length; row++) {
      valueIndexes[row] = nulls[row] ? (short) distances.length : valueIndexes[row];
      isAnyNull |= nulls[row];
    }
    return isAnyNull;
  }

  private int[] countGroups(int[] pageStarts) {
    int[] counts = new int[countSymbols(classWidths.length)];
    for (int page = 0; page + 1 < pageStarts.length; page++) {
      for (short symbol :
          combineSelectors(pageStarts[page], pageStarts[page + 1], classWidths.length)) {
        counts[symbol]++;
      }
    }
    return counts;
  }

  /** Returns each group's classes as the digits of a number, the first row's lowest. */
  private short[] combineSelectors(int start, int end, int radix) {
    short[] groups = new short[Math.ceilDiv(end - start, GROUP_ROW_COUNT)];
    for (int group = 0; group < groups.length; group++) {
      long number = 0;
      for (int i = GROUP_ROW_COUNT - 1; i >= 0; i--) {
        int row = Math.min(start + group * GROUP_ROW_COUNT + i, end - 1);
        number = number * radix + valueClasses[valueIndexes[row]];
      }
      groups[group] = (short) number;
    }
    return groups;
  }
}
