package dev.trivet.columnar.encoding;

import dev.trivet.columnar.encoding.PagedLongs.Runs;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The steps between a column and its bins, chosen from a sample.
 *
 * @param input the rows, or one value for each run
 * @param runLengths the length of each run, or null if {@code input} has the rows
 * @param bitCount the estimated size, without the NULL symbols
 */
record Cascade(
    PagedLongs input,
    long @Nullable [] runLengths,
    Transform transform,
    long[] pageBases,
    double bitCount) {
  /** A transform costs decoding time, so it must reach this share of the size. */
  private static final double TRANSFORM_SIZE_RATIO = 0.97;

  /** Runs decode about three times faster than rows, so they may be a little larger. */
  private static final double RUN_SIZE_RATIO = 1.1;

  private static final double RUN_TOLERANCE_BITS_PER_ROW = 0.05;
  private static final int MIN_AVERAGE_RUN_LENGTH = 4;

  static Cascade select(PagedLongs rows, RadixSorter sorter) {
    Cascade plain = selectTransform(rows, sorter);
    Runs runs = rows.findRuns(rows.getRowCount() / MIN_AVERAGE_RUN_LENGTH);
    if (runs == null || runs.lengths().length == rows.getPageCount()) {
      return plain;
    }
    Cascade values = selectTransform(runs.values(), sorter);
    PagedLongs lengths = new PagedLongs(runs.lengths(), null, runs.values().pageStarts());
    double bitCount =
        values.bitCount + estimate(lengths, lengths.sampleRows(), Transform.NONE, sorter).bitCount;
    double maxBitCount =
        plain.bitCount * RUN_SIZE_RATIO + rows.getRowCount() * RUN_TOLERANCE_BITS_PER_ROW;
    return bitCount > maxBitCount
        ? plain
        : new Cascade(values.input, runs.lengths(), values.transform, values.pageBases, bitCount);
  }

  private static Cascade selectTransform(PagedLongs input, RadixSorter sorter) {
    int[] sampleRows = input.sampleRows();
    Cascade best = estimate(input, sampleRows, Transform.NONE, sorter);
    for (Transform transform : new Transform[] {Transform.PAGE_OFFSET, Transform.DELTA}) {
      Cascade candidate = estimate(input, sampleRows, transform, sorter);
      best = candidate.bitCount < best.bitCount * TRANSFORM_SIZE_RATIO ? candidate : best;
    }
    return best;
  }

  private static Cascade estimate(
      PagedLongs input, int[] sampleRows, Transform transform, RadixSorter sorter) {
    long[] pageBases = new long[input.getPageCount()];
    Arrays.setAll(pageBases, page -> transform.computeBase(input, page));
    long[] sample = new long[sampleRows.length];
    int page = 0;
    for (int i = 0; i < sample.length; i++) {
      while (sampleRows[i] >= input.pageStarts()[page + 1]) {
        page++;
      }
      sample[i] =
          transform.computeResidual(
              input, sampleRows[i], input.pageStarts()[page], pageBases[page]);
    }
    double sampleBits =
        new BinSelector(new ValueHistogram(sample, null, sample.length, sorter)).getBitCount();
    double baseBits = (double) BitPacking.getWidth(Math.abs(pageBases[0])) * pageBases.length;
    return new Cascade(
        input, null, transform, pageBases, sampleBits * input.getSampleStride() + baseBits);
  }
}
