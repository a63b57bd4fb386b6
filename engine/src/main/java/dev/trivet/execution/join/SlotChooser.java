package dev.trivet.execution.join;

import dev.trivet.columnar.KeyHasher;
import java.util.Arrays;
import java.util.List;

/** Chooses a table's {@link SlotFunction} from the number and the range of its key codes. */
record SlotChooser(JoinSpec spec, int rowCount, long minimumCode, long codeRange) {
  /** About 12% of distinct codes then share their slot. */
  private static final long HASH_SLOTS_PER_ROW = 8;

  private static final long DIRECT_SLOTS_PER_ROW = 16;
  private static final int MIN_DIRECT_SLOT_COUNT = 1 << 17;
  private static final int MIN_HASH_SLOT_COUNT = 1 << 14;

  /** A smaller table stays cached as a whole. */
  private static final int MIN_RANGED_ROW_COUNT = 1 << 18;

  private static final int MIN_ROWS_PER_RANGE = 1 << 11;
  private static final int MAX_RANGE_COUNT = 1 << 11;
  private static final int SAMPLES_PER_RANGE = 64;

  /** Returns a function that suits codes which are mostly distinct, if they can be. */
  SlotFunction chooseFunction(List<RowChunk> chunks) {
    if (codeRange < rowCount / 2 || codeRange > getMaxDirectSlotCount()) {
      return chooseFunctionForDuplicates(chunks);
    }
    return new SlotFunction.Direct(minimumCode, roundToEntries(codeRange), 0);
  }

  /** Returns a function that puts few codes into a directory entry, however many rows each has. */
  SlotFunction chooseFunctionForDuplicates(List<RowChunk> chunks) {
    int shift = RankDirectory.ENTRY_SHIFT;
    if (codeRange <= getMaxDirectSlotCount() >>> shift) {
      return new SlotFunction.Direct(minimumCode, codeRange << shift, shift);
    }
    long slotCount =
        Math.clamp(rowCount * HASH_SLOTS_PER_ROW, MIN_HASH_SLOT_COUNT, SlotFunction.MAX_SLOT_COUNT);
    return rowCount < MIN_RANGED_ROW_COUNT || spec.keyFormat.exactKeys.length == 0
        ? new SlotFunction.Hashed(roundToEntries(slotCount))
        : divideAmongRanges(slotCount, chunks);
  }

  private long getMaxDirectSlotCount() {
    return Math.clamp(
        rowCount * DIRECT_SLOTS_PER_ROW, MIN_DIRECT_SLOT_COUNT, SlotFunction.MAX_SLOT_COUNT);
  }

  /** Gives each range of codes slots in proportion to its rows in a sample. */
  private SlotFunction divideAmongRanges(long slotCount, List<RowChunk> chunks) {
    int maxRangeCount = Math.min(MAX_RANGE_COUNT, rowCount / MIN_ROWS_PER_RANGE);
    int shift = Long.SIZE - Long.numberOfLeadingZeros(codeRange / maxRangeCount);
    long[] weights = new long[(int) (codeRange >>> shift) + 1];
    Arrays.fill(weights, 1);
    for (int sample = 0; sample < weights.length * SAMPLES_PER_RANGE; sample++) {
      long random = KeyHasher.mix(sample);
      RowChunk chunk = chunks.get(KeyHasher.getBucket(random, chunks.size()));
      long code = chunk.getCode(KeyHasher.getBucket(random << 32, chunk.rowCount), spec.codeMask);
      if (code >= 0) {
        weights[(int) ((code - minimumCode) >>> shift)]++;
      }
    }
    long totalWeight = Arrays.stream(weights).sum();
    Arrays.setAll(weights, range -> roundToEntries(slotCount * weights[range] / totalWeight + 1));
    return new SlotFunction.Ranged(minimumCode, shift, weights);
  }

  private static long roundToEntries(long slotCount) {
    return Math.ceilDiv(slotCount, 1 << RankDirectory.ENTRY_SHIFT) << RankDirectory.ENTRY_SHIFT;
  }
}
