package dev.trivet.columnar.encoding;

import org.jspecify.annotations.Nullable;

/**
 * Encodes a column of longs as one model and independently decodable pages: common divisor, then
 * runs if they are long, then a {@link Transform}, then bins or ranks.
 *
 * <p>Model: flags, the divisor if flagged, the model of the run lengths if flagged, and the model
 * of the residuals. Page: the run count and lengths if flagged, the transform's base, the
 * residuals.
 */
final class LongEncoder implements PageEncoder {
  static final int TRANSFORM_MASK = 3;
  static final int HAS_NULLS = 4;
  static final int HAS_DIVISOR = 8;
  static final int HAS_RUNS = 16;

  // From data format 4.
  static final int HAS_RANKED_RESIDUALS = 32;
  static final int HAS_RANKED_LENGTHS = 64;

  private final long divisor;
  private final Cascade cascade;
  private final @Nullable ValueEncoder lengthEncoder;
  private final ValueEncoder residualEncoder;

  /** Selects the model of {@code rows}, and overwrites their values. */
  LongEncoder(PagedLongs rows, RadixSorter sorter) {
    divisor = rows.removeDivisor();
    cascade = Cascade.select(rows, sorter);
    PagedLongs input = cascade.input();
    for (int page = 0; page < input.getPageCount(); page++) {
      cascade.transform().apply(input, page, cascade.pageBases()[page]);
    }
    long[] lengths = cascade.runLengths();
    lengthEncoder =
        lengths == null
            ? null
            : ValueEncoder.select(new PagedLongs(lengths, null, input.pageStarts()), sorter);
    residualEncoder = ValueEncoder.select(input, sorter);
  }

  @Override
  public double estimateBitCount() {
    return cascade.bitCount();
  }

  @Override
  public void writeModel(ByteOutput output) {
    output.writeByte(
        cascade.transform().ordinal()
            | (residualEncoder.hasNulls() ? HAS_NULLS : 0)
            | (divisor > 1 ? HAS_DIVISOR : 0)
            | (lengthEncoder != null ? HAS_RUNS : 0)
            | (residualEncoder instanceof RankEncoder ? HAS_RANKED_RESIDUALS : 0)
            | (lengthEncoder instanceof RankEncoder ? HAS_RANKED_LENGTHS : 0));
    if (divisor > 1) {
      output.writeVarLong(divisor);
    }
    if (lengthEncoder != null) {
      lengthEncoder.writeModel(output);
    }
    residualEncoder.writeModel(output);
  }

  @Override
  public void writePage(int page, ByteOutput output) {
    int start = cascade.input().pageStarts()[page];
    int end = cascade.input().pageStarts()[page + 1];
    if (lengthEncoder != null) {
      output.writeVarLong((long) end - start);
      lengthEncoder.writeValues(start, end, output);
    }
    if (cascade.transform() != Transform.NONE) {
      output.writeSignedVarLong(cascade.pageBases()[page]);
    }
    residualEncoder.writeValues(start, end, output);
  }
}
