package dev.trivet.storage.format;

import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.encoding.ChunkEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Finds a linear relation between a column and an earlier one, such as an identifier that embeds
 * another. It accepts one only if both columns together are about as small as the column alone, so
 * that a query which does not need the earlier column loses little.
 */
final class ReferenceFinder {
  private static final int SAMPLE_ROW_COUNT = 128;
  private static final int MAX_CANDIDATE_COUNT = 32;
  private static final double MIN_SAVED_BITS = 2;
  private static final double MAX_COMBINED_SIZE_RATIO = 1.1;

  private record Candidate(int column, long[] firstValues, double bitsPerValue) {}

  private final List<Candidate> candidates = new ArrayList<>();
  private final ChunkEncoder encoder;
  private final int rowCount;

  ReferenceFinder(ChunkEncoder encoder, int rowCount) {
    this.encoder = encoder;
    this.rowCount = rowCount;
  }

  /** Returns the part of a column that {@link #addCandidate} needs. */
  static long[] copyFirstValues(LongVector longs) {
    return Arrays.copyOf(longs.values(), SAMPLE_ROW_COUNT);
  }

  /** Offers a column without NULLs and without a reference to the columns that follow it. */
  void addCandidate(int column, long[] firstValues, int chunkLength) {
    if (rowCount >= ChunkEncoder.PAGE_ROW_COUNT && candidates.size() < MAX_CANDIDATE_COUNT) {
      candidates.add(new Candidate(column, firstValues, 8.0 * chunkLength / rowCount));
    }
  }

  /**
   * Returns the first acceptable reference, and subtracts it from {@code longs}.
   *
   * @param columnReader returns a copy of a column's values
   */
  ColumnReference subtractReference(LongVector longs, IntFunction<long[]> columnReader) {
    for (Candidate candidate : candidates) {
      long slope = findSlope(candidate.firstValues, longs);
      if (slope == 0) {
        continue;
      }
      long[] referenced = columnReader.apply(candidate.column);
      double originalBits = estimateBits(longs);
      ColumnReference.addMultiple(longs.values(), referenced, -slope, rowCount);
      double residualBits = estimateBits(longs);
      if (residualBits + MIN_SAVED_BITS <= originalBits
          && residualBits + candidate.bitsPerValue <= originalBits * MAX_COMBINED_SIZE_RATIO) {
        return new ColumnReference(candidate.column, slope);
      }
      ColumnReference.addMultiple(longs.values(), referenced, slope, rowCount);
    }
    return ColumnReference.NONE;
  }

  private double estimateBits(LongVector longs) {
    return encoder.estimateBitsPerValue(
        new LongVector(Arrays.copyOf(longs.values(), rowCount), longs.nulls()), rowCount);
  }

  /** Returns the slope on which most pairs of adjacent rows agree, or 0. */
  private static long findSlope(long[] referenced, LongVector longs) {
    long[] slopes = new long[SAMPLE_ROW_COUNT];
    int count = 0;
    for (int row = 1; row < SAMPLE_ROW_COUNT; row++) {
      long step = referenced[row] - referenced[row - 1];
      if (step != 0 && !longs.isNull(row) && !longs.isNull(row - 1)) {
        slopes[count++] =
            Math.round((double) (longs.values()[row] - longs.values()[row - 1]) / step);
      }
    }
    Arrays.sort(slopes, 0, count);
    long median = slopes[count / 2];
    long agreeingCount = Arrays.stream(slopes, 0, count).filter(slope -> slope == median).count();
    return agreeingCount > SAMPLE_ROW_COUNT / 2 ? median : 0;
  }
}
