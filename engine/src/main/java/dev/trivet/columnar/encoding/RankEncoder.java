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
  static final int MIN_ROW_COUNT = 4096;

  private static final int MIN_ROWS_PER_VALUE = 8;

  /** The faster of two encodings may be larger by this ratio, and these bits a row. */
  private static final double SIZE_TOLERANCE = 1.005;

  private static final double TOLERANCE_BITS_PER_ROW = 0.1;

  /** About the entropy of a distinct value's class, and of its distance beside that one's width. */
  private static final int MODEL_BITS_PER_VALUE = 3;

  /** A value's code holds its offset, then its class's width, then its class. */
  private static final int CODE_FIELD_BITS = 4;

  private static final int CODE_FIELD_MASK = (1 << CODE_FIELD_BITS) - 1;

  /** The distinct values in ascending order, as distances, and the class of each. */
  private final long[] distances;

  private final long[] valueClasses;

  private final int[] pageStarts;

  /** The first group of each page, and then the group count. */
  private final int[] pageGroupStarts;

  /** Each group's classes as the digits of a number, the first row's lowest. */
  private final short[] groupSelectors;

  /** Each group's offsets as one tagged field. */
  private final long[] groupFields;

  private final int[] classWidths;
  private final boolean hasNulls;
  private final @Nullable SymbolWeights weights;
  private final @Nullable SymbolEncoder symbolEncoder;

  private RankEncoder(
      PagedLongs input,
      ValueHistogram histogram,
      long[] distances,
      int[] indexesByRank,
      RankClasses classes) {
    this.distances = distances;
    hasNulls = histogram.getValueCount() < input.getRowCount();
    int firstClass = hasNulls ? 1 : 0;
    classWidths =
        IntStream.concat(IntStream.of(new int[firstClass]), IntStream.of(classes.listWidths()))
            .toArray();
    valueClasses = new long[distances.length + 1];
    for (int rank = 0, classIndex = firstClass; rank < distances.length; classIndex++) {
      int endRank = Math.min(distances.length, rank + (1 << classWidths[classIndex]));
      while (rank < endRank) {
        valueClasses[indexesByRank[rank++]] = classIndex;
      }
    }
    // Values ascend within a class, so the model need not store their order.
    int[] nextOffsets = new int[classWidths.length];
    int[] valueCodes = new int[distances.length + 1];
    for (int index = 0; index < distances.length; index++) {
      int classIndex = (int) valueClasses[index];
      valueCodes[index] =
          (((nextOffsets[classIndex]++ << CODE_FIELD_BITS) | classWidths[classIndex])
                  << CODE_FIELD_BITS)
              | classIndex;
    }
    pageStarts = input.pageStarts();
    pageGroupStarts = new int[pageStarts.length];
    for (int page = 0; page < input.getPageCount(); page++) {
      pageGroupStarts[page + 1] =
          pageGroupStarts[page]
              + Math.ceilDiv(pageStarts[page + 1] - pageStarts[page], GROUP_ROW_COUNT);
    }
    groupSelectors = new short[pageGroupStarts[input.getPageCount()]];
    groupFields = new long[groupSelectors.length];
    short[] valueIndexes =
        histogram.assignSymbols(IntStream.rangeClosed(0, distances.length).toArray());
    int radix = classes.isEntropyCoded ? classWidths.length : 1 << RankClasses.PLAIN_SELECTOR_BITS;
    for (int page = 0; page < input.getPageCount(); page++) {
      encodeGroups(page, valueIndexes, valueCodes, radix);
    }
    weights = classes.isEntropyCoded ? SymbolWeights.fromCounts(countGroups()) : null;
    symbolEncoder = weights == null ? null : new SymbolEncoder(weights);
  }

  /** Returns null unless ranks decode faster than {@code bins} and are about as small. */
  static @Nullable RankEncoder tryCreate(
      PagedLongs input, ValueHistogram histogram, BinSelector bins) {
    int rowCount = input.getRowCount();
    int nullCount = rowCount - histogram.getValueCount();
    if (rowCount < MIN_ROW_COUNT || bins.getBinCount() + Integer.signum(nullCount) < 2) {
      return null;
    }
    if (!histogram.isExact() || histogram.getCellCount() > getMaxDistinctCount(rowCount)) {
      return null;
    }
    int[] indexesByRank = sortByFrequency(histogram);
    RankClasses classes = selectClasses(histogram, indexesByRank, nullCount);
    if (classes.isEntropyCoded
        && classes.listWidths().length < indexesByRank.length
        && bins.getBinCount() == indexesByRank.length) {
      return null; // Symbols and offsets take longer than one bin for each value.
    }
    long[] distances = new long[indexesByRank.length];
    double rankBits = classes.getBitCount();
    for (int index = 0; index < distances.length; index++) {
      distances[index] =
          histogram.getMinimum(index) - (index == 0 ? 0 : histogram.getMinimum(index - 1));
      rankBits += MODEL_BITS_PER_VALUE + BitPacking.getWidth(distances[index] - 1);
    }
    double binBits =
        bins.getBitCount()
            + RankClasses.computeEntropyBits(nullCount, rowCount)
            + RankClasses.computeEntropyBits(rowCount - nullCount, rowCount);
    return isTolerable(rankBits, binBits, rowCount)
        ? new RankEncoder(input, histogram, distances, indexesByRank, classes)
        : null;
  }

  static int getMaxDistinctCount(int rowCount) {
    return Math.min(MAX_DISTINCT_COUNT, rowCount / MIN_ROWS_PER_VALUE);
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
    int page = Arrays.binarySearch(pageStarts, start);
    int firstGroup = pageGroupStarts[page];
    int endGroup = pageGroupStarts[page + 1];
    if (symbolEncoder == null) {
      output.writeShorts(groupSelectors, firstGroup, endGroup);
    } else {
      symbolEncoder.encode(groupSelectors, firstGroup, endGroup, output);
    }
    output.writeTaggedFields(groupFields, firstGroup, endGroup);
    output.flushBits();
  }

  /**
   * Returns the indexes of the distinct values, most frequent first, and ascending among equals.
   */
  private static int[] sortByFrequency(ValueHistogram histogram) {
    long[] keys = new long[histogram.getCellCount()];
    Arrays.setAll(
        keys, index -> ((long) -histogram.countRows(index, index + 1) << Integer.SIZE) | index);
    Arrays.sort(keys);
    int[] indexes = new int[keys.length];
    Arrays.setAll(indexes, rank -> (int) keys[rank]);
    return indexes;
  }

  private static RankClasses selectClasses(
      ValueHistogram histogram, int[] indexesByRank, int nullCount) {
    int[] precedingCounts = new int[indexesByRank.length + 1];
    for (int rank = 0; rank < indexesByRank.length; rank++) {
      int index = indexesByRank[rank];
      precedingCounts[rank + 1] = precedingCounts[rank] + histogram.countRows(index, index + 1);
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

  private int[] countGroups() {
    int[] counts = new int[countSymbols(classWidths.length)];
    for (short selectors : groupSelectors) {
      counts[selectors]++;
    }
    return counts;
  }

  private void encodeGroups(int page, short[] valueIndexes, int[] valueCodes, int radix) {
    int lastRow = pageStarts[page + 1] - 1;
    int row = pageStarts[page];
    int endGroup = pageGroupStarts[page + 1];
    for (int group = pageGroupStarts[page]; group < endGroup; group++, row += GROUP_ROW_COUNT) {
      int selectors = 0;
      long offsets = 0;
      int totalWidth = 0;
      for (int i = GROUP_ROW_COUNT - 1; i >= 0; i--) {
        int code = valueCodes[valueIndexes[Math.min(row + i, lastRow)]];
        int width = (code >>> CODE_FIELD_BITS) & CODE_FIELD_MASK;
        selectors = selectors * radix + (code & CODE_FIELD_MASK);
        offsets = (offsets << width) | (code >>> (2 * CODE_FIELD_BITS));
        totalWidth += width;
      }
      groupSelectors[group] = (short) selectors;
      groupFields[group] = (offsets << ByteOutput.TAG_BITS) | totalWidth;
    }
  }
}
