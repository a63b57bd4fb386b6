package dev.trivet.storage.format;

import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.columnar.encoding.ChunkEncoder;
import dev.trivet.columnar.encoding.LongRange;

/** The range of each page's non-NULL values; empty arrays for a type that is not ordered longs. */
public record PageBounds(long[] minimums, long[] maximums) {
  public static final PageBounds UNKNOWN = new PageBounds(new long[0], new long[0]);

  static PageBounds compute(LongVector longs, int rowCount) {
    int pageCount = ChunkEncoder.getPageCount(rowCount);
    PageBounds bounds = new PageBounds(new long[pageCount], new long[pageCount]);
    for (int page = 0; page < pageCount; page++) {
      int start = page * ChunkEncoder.PAGE_ROW_COUNT;
      int end = Math.min(start + ChunkEncoder.PAGE_ROW_COUNT, rowCount);
      LongRange range = LongRange.compute(longs.values(), longs.nulls(), start, end);
      bounds.minimums[page] = range.isEmpty() ? 0 : range.minimum();
      bounds.maximums[page] = range.isEmpty() ? 0 : range.maximum();
    }
    return bounds;
  }

  static PageBounds read(ByteInput input) {
    int pageCount = input.readVarInt();
    PageBounds bounds = new PageBounds(new long[pageCount], new long[pageCount]);
    long minimum = 0;
    for (int page = 0; page < pageCount; page++) {
      minimum += input.readSignedVarLong();
      bounds.minimums[page] = minimum;
      bounds.maximums[page] = minimum + input.readVarLong();
    }
    return bounds;
  }

  void write(ByteOutput output) {
    output.writeVarLong(minimums.length);
    for (int page = 0; page < minimums.length; page++) {
      output.writeSignedVarLong(minimums[page] - (page == 0 ? 0 : minimums[page - 1]));
      output.writeVarLong(maximums[page] - minimums[page]);
    }
  }

  public long getMinimum(int page) {
    return minimums.length == 0 ? Long.MIN_VALUE : minimums[page];
  }

  public long getMaximum(int page) {
    return maximums.length == 0 ? Long.MAX_VALUE : maximums[page];
  }
}
