package dev.trivet.storage.statistics;

import org.apache.datasketches.common.Util;
import org.apache.datasketches.hash.MurmurHash3FFM;
import org.apache.datasketches.hll.HllSketch;
import org.jspecify.annotations.Nullable;

/**
 * Gives a HyperLogLog sketch only the values that can change it, because an update takes many times
 * as long as these tests. The sketch ends as if it had seen all values.
 */
final class DistinctFilter {
  private static final int MIN_RECENT_VALUE_COUNT = 1 << 10;
  private static final int MAX_RECENT_VALUE_COUNT = 1 << 12;
  private static final int BLOCK_ROW_COUNT = 256;

  /** A sketch keeps a set of hashes until it has about a tenth as many values as registers. */
  private static final int MIN_VALUES_PER_REGISTER = 2;

  private final HllSketch sketch;
  private final long[] misses = new long[BLOCK_ROW_COUNT];
  private final long[] hash = new long[2];

  /** At most the sketch's registers; empty while the sketch may still be a set. */
  private byte[] registers = {};

  /** A direct-mapped cache of values that the sketch has seen. */
  private long[] recentValues = createRecentValues(MIN_RECENT_VALUE_COUNT);

  DistinctFilter(HllSketch sketch) {
    this.sketch = sketch;
  }

  DistinctCount buildCount() {
    return DistinctCount.of(sketch);
  }

  void addValues(long[] values, boolean @Nullable [] nulls, int rowCount) {
    // Grows with the batch, so that a table with many columns needs little memory.
    int recentCount = Math.min(Integer.highestOneBit(rowCount / 4), MAX_RECENT_VALUE_COUNT);
    if (recentCount > recentValues.length) {
      recentValues = createRecentValues(recentCount);
    }
    for (int start = 0; start < rowCount; start += BLOCK_ROW_COUNT) {
      int count = Math.min(BLOCK_ROW_COUNT, rowCount - start);
      count =
          nulls == null
              ? selectMisses(values, start, count)
              : selectMisses(misses, 0, selectNonNull(values, nulls, start, count));
      if (registers.length > 0) {
        addFiltered(count);
      } else if (count > 0) {
        addAll(count);
      }
    }
  }

  private static long[] createRecentValues(int count) {
    long[] values = new long[count];
    values[0] = 1; // An empty slot must hold a value that belongs to another slot.
    return values;
  }

  private int selectNonNull(long[] values, boolean[] nulls, int start, int rowCount) {
    int count = 0;
    for (int row = start; row < start + rowCount; row++) {
      misses[count] = values[row];
      count += nulls[row] ? 0 : 1;
    }
    return count;
  }

  /** Has no branch, since hits are unpredictable. {@code values} may be {@link #misses}. */
  private int selectMisses(long[] values, int start, int rowCount) {
    long[] recent = recentValues;
    int count = 0;
    for (int row = start; row < start + rowCount; row++) {
      long value = values[row];
      int slot = (int) value & (recent.length - 1);
      long difference = recent[slot] ^ value;
      recent[slot] = value;
      misses[count] = value;
      count += (int) ((difference | -difference) >>> 63);
    }
    return count;
  }

  private void addAll(int count) {
    for (int i = 0; i < count; i++) {
      sketch.update(misses[i]);
    }
    int registerCount = 1 << sketch.getLgConfigK();
    if (sketch.getEstimate() > MIN_VALUES_PER_REGISTER * registerCount) {
      registers = new byte[registerCount];
    }
  }

  /**
   * The low bits of a hash's first half select a register, which keeps the most leading zeros of
   * the second halves. That is part of the sketches' stored format.
   */
  private void addFiltered(int count) {
    for (int i = 0; i < count; i++) {
      long[] halves = MurmurHash3FFM.hash(misses[i], Util.DEFAULT_UPDATE_SEED, hash);
      int register = (int) halves[0] & (registers.length - 1);
      int rank = Long.numberOfLeadingZeros(halves[1]) + 1;
      if (rank > registers[register]) {
        registers[register] = (byte) rank;
        sketch.update(misses[i]);
      }
    }
  }
}
