package dev.trivet.execution.join;

import dev.trivet.columnar.KeyHasher;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses a table's {@link SlotFunction} from the number and the range of its key codes. */
record SlotChooser(JoinSpec spec, int rowCount, long minimumCode, long codeRange) {
  /** About 12% of distinct codes then share their slot. */
  private static final long HASH_SLOTS_PER_ROW = 8;

  private static final long DIRECT_SLOTS_PER_ROW = 16;
  private static final int MIN_ROWS_PER_SCALED_ENTRY = 2;
  private static final int MIN_DIRECT_SLOT_COUNT = 1 << 17;
  private static final int MIN_HASH_SLOT_COUNT = 1 << 14;

  /** A smaller table stays cached as a whole. */
  private static final int MIN_RANGED_ROW_COUNT = 1 << 18;

  private static final int MIN_ROWS_PER_RANGE = 1 << 11;
  private static final int MAX_RANGE_COUNT = 1 << 11;
  private static final int SAMPLES_PER_RANGE = 64;
  private static final int ORDER_SAMPLE_ROW_COUNT = 256;

  /** Returns a function that suits codes which are mostly distinct, if they can be. */
  SlotFunction chooseFunction(List<RowChunk> chunks) {
    SlotFunction ordered = codeRange < rowCount / 2 ? null : chooseOrderedFunction(chunks);
    return ordered == null ? chooseFunctionForDuplicates(chunks) : ordered;
  }

  /** Returns a direct or a scaled function, or null if the codes seem too clustered for both. */
  @Nullable SlotFunction chooseOrderedFunction(List<RowChunk> chunks) {
    if (codeRange <= getMaxDirectSlotCount()) {
      return new SlotFunction.Direct(minimumCode, roundToEntries(codeRange), 0);
    }
    long maxEntryCount =
        Math.clamp(
            rowCount / MIN_ROWS_PER_SCALED_ENTRY,
            MIN_HASH_SLOT_COUNT >>> RankDirectory.ENTRY_SHIFT,
            SlotFunction.MAX_SLOT_COUNT >>> RankDirectory.ENTRY_SHIFT);
    int shift = Long.SIZE - Long.numberOfLeadingZeros((codeRange - 1) / maxEntryCount);
    long entryCount = ((codeRange - 1) >>> shift) + 1;
    SlotFunction scaled =
        new SlotFunction.Scaled(minimumCode, entryCount << RankDirectory.ENTRY_SHIFT, shift);
    return rowCount <= RowChunk.WORD_CAPACITY || isWorthTrying(scaled, chunks.getFirst())
        ? scaled
        : null;
  }

  /**
   * Returns whether few of the first rows collide. Since skewed codes make the build start over, a
   * large table must also have ordered rows or an ordered probe.
   */
  private boolean isWorthTrying(SlotFunction scaled, RowChunk chunk) {
    long[] codes = new long[Math.min(chunk.rowCount, ORDER_SAMPLE_ROW_COUNT)];
    int descentCount = 0;
    for (int row = 0; row < codes.length; row++) {
      codes[row] = chunk.getCode(row, spec.codeMask);
      descentCount += row > 0 && codes[row] < codes[row - 1] ? 1 : 0;
    }
    int[] slots = new int[codes.length];
    scaled.findSlots(codes, codes.length, slots);
    Arrays.sort(slots);
    int collisionCount = 0;
    for (int i = 1; i < slots.length; i++) {
      collisionCount += slots[i] == slots[i - 1] ? 1 : 0;
    }
    boolean isOrdered = descentCount <= codes.length / 4 || spec.keyFormat.hasTemporalKey();
    return collisionCount <= codes.length / 8 && (isOrdered || rowCount < MIN_RANGED_ROW_COUNT);
  }

  /** Returns a function that puts few codes into a directory entry, however many rows each has. */
  SlotFunction chooseFunctionForDuplicates(List<RowChunk> chunks) {
    int shift = RankDirectory.ENTRY_SHIFT;
    if (codeRange <= getMaxDirectSlotCount() >>> shift) {
      return new SlotFunction.Direct(minimumCode, codeRange << shift, shift);
    }
    // Twice the slots halve the collisions, and a small directory stays cached.
    long slotsPerRow =
        rowCount < MIN_RANGED_ROW_COUNT / 2 ? 2 * HASH_SLOTS_PER_ROW : HASH_SLOTS_PER_ROW;
    long slotCount =
        Math.clamp(rowCount * slotsPerRow, MIN_HASH_SLOT_COUNT, SlotFunction.MAX_SLOT_COUNT);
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
