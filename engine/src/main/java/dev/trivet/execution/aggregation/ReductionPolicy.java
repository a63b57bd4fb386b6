package dev.trivet.execution.aggregation;

/**
 * Decides when an operator that drops rows before an exchange flushes its groups, and when rows
 * bypass it because it gains little. If it gains only by hot keys or by runs of equal keys, it
 * flushes so early that its table stays in the cache.
 */
public final class ReductionPolicy {
  /** With more groups than this, nearly every lookup misses the processor's caches. */
  public static final int MAX_GROUP_COUNT = 1 << 18;

  /** Enough uniformly random keys to tell whether there are many more than the table can hold. */
  private static final int SAMPLE_GROUP_COUNT = 1 << 15;

  /** The sample's rows per group if the keys are about four times {@link #MAX_GROUP_COUNT}. */
  private static final double MIN_SAMPLE_REDUCTION = 1.015;

  static final double MIN_REDUCTION = 1.25;

  /** With one more batch, such a table fits in a core's cache. */
  private static final int SMALL_GROUP_COUNT = 6 << 10;

  /** A full table must have this many times a small one's rows per group. */
  private static final double MIN_FULL_TABLE_GAIN = 1.15;

  /** After a useless attempt, this many times its rows bypass the table, or use a small one. */
  static final int BYPASS_FACTOR = 32;

  private final HotKeySample sample = new HotKeySample();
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
    sample.addRows(groups, rowCount);
  }

  /** Returns whether a table that now has {@code groupCount} groups should not grow further. */
  public boolean shouldFlush(int groupCount) {
    if (groupCount < SMALL_GROUP_COUNT) {
      return false;
    }
    reduction = (double) sample.getRowCount() / groupCount;
    smallReduction = smallReduction == 0 ? reduction : smallReduction;
    return smallTableRowCount > 0
        || sample.isClustered(groupCount)
        || (groupCount >= SAMPLE_GROUP_COUNT && reduction < MIN_SAMPLE_REDUCTION);
  }

  /** Notes that the rows since the last flush have become {@code outputRowCount}. */
  public void recordFlush(int outputRowCount) {
    long inputRowCount = sample.getRowCount();
    if (smallTableRowCount > 0) {
      smallTableRowCount -= inputRowCount;
    } else if (inputRowCount < outputRowCount * MIN_REDUCTION && !sample.hasHotKey()) {
      bypassRowCount = inputRowCount * BYPASS_FACTOR;
    } else if (reduction < smallReduction * MIN_FULL_TABLE_GAIN) {
      smallTableRowCount = inputRowCount * BYPASS_FACTOR;
    }
    sample.clear();
    smallReduction = 0;
  }
}
