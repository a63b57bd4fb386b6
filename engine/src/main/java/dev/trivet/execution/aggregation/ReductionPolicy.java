package dev.trivet.execution.aggregation;

import java.util.Arrays;

/**
 * Decides when an operator that drops or combines rows before an exchange flushes its groups, and
 * when rows bypass it because it gains little. If it gains only by hot keys or by runs of equal
 * keys, it flushes so early that its table stays in the cache.
 */
public final class ReductionPolicy {
  /** With more groups than this, nearly every lookup misses the processor's caches. */
  public static final int MAX_GROUP_COUNT = 1 << 18;

  /** Enough uniformly random keys to tell whether there are many more than the table can hold. */
  private static final int SAMPLE_GROUP_COUNT = 1 << 15;

  /** The sample's rows per group if the keys are about four times {@link #MAX_GROUP_COUNT}. */
  private static final double MIN_SAMPLE_REDUCTION = 1.015;

  private static final double MIN_REDUCTION = 1.25;

  /** With one more batch, such a table fits in a core's cache. */
  private static final int SMALL_GROUP_COUNT = 6 << 10;

  /** A full table must have this many times a small one's rows per group. */
  private static final double MIN_FULL_TABLE_GAIN = 1.15;

  /** After a useless attempt, this many times its rows bypass the table, or use a small one. */
  private static final int BYPASS_FACTOR = 32;

  /** A key is hot if it has this many of the {@link #RECENT_ROW_COUNT} sampled rows. */
  private static final int HOT_ROW_COUNT = 6;

  private static final int RECENT_ROW_COUNT = 1024;

  /** Sampled rows are this far apart, so that a run of equal keys does not look hot. */
  private static final int SAMPLE_STRIDE = 31;

  private final int[] recentGroups = new int[RECENT_ROW_COUNT];
  private long sampledRowCount;
  private long inputRowCount;
  private long bypassRowCount;
  private long smallTableRowCount;

  /** The rows per group when the table outgrew {@link #SMALL_GROUP_COUNT}, or 0 before. */
  private double smallReduction;

  private double reduction;

  /** Returns whether the next {@code rowCount} rows skip the table, and counts them if so. */
  public boolean tryBypass(int rowCount) {
    if (bypassRowCount <= 0) {
      return false;
    }
    bypassRowCount -= rowCount;
    return true;
  }

  /** Counts rows that entered the table, each with its entry of {@code groups}. */
  public void recordRows(int[] groups, int rowCount) {
    for (int row = Math.floorMod(-inputRowCount, SAMPLE_STRIDE);
        row < rowCount;
        row += SAMPLE_STRIDE) {
      recentGroups[(int) (sampledRowCount++ % RECENT_ROW_COUNT)] = groups[row];
    }
    inputRowCount += rowCount;
  }

  /** Returns whether a table that now has {@code groupCount} groups should not grow further. */
  public boolean shouldFlush(int groupCount) {
    if (groupCount < SMALL_GROUP_COUNT) {
      return false;
    }
    reduction = (double) inputRowCount / groupCount;
    smallReduction = smallReduction == 0 ? reduction : smallReduction;
    return smallTableRowCount > 0
        || (groupCount >= SAMPLE_GROUP_COUNT && reduction < MIN_SAMPLE_REDUCTION);
  }

  /**
   * Notes that the rows since the last flush have become {@code outputRowCount}.
   *
   * @return whether the next tables are smaller than this one
   */
  public boolean recordFlush(int outputRowCount) {
    boolean shrinks = false;
    if (smallTableRowCount > 0) {
      smallTableRowCount -= inputRowCount;
    } else if (inputRowCount < outputRowCount * MIN_REDUCTION && !hasHotKey()) {
      bypassRowCount = inputRowCount * BYPASS_FACTOR;
    } else if (reduction < smallReduction * MIN_FULL_TABLE_GAIN) {
      smallTableRowCount = inputRowCount * BYPASS_FACTOR;
      shrinks = true;
    }
    inputRowCount = 0;
    sampledRowCount = 0;
    smallReduction = 0;
    return shrinks;
  }

  /** All rows of a hot key would reach one lane, however few they are among all rows. */
  private boolean hasHotKey() {
    int count = (int) Math.min(sampledRowCount, RECENT_ROW_COUNT);
    Arrays.sort(recentGroups, 0, count);
    for (int index = HOT_ROW_COUNT - 1; index < count; index++) {
      if (recentGroups[index] == recentGroups[index - HOT_ROW_COUNT + 1]) {
        return true;
      }
    }
    return false;
  }
}
