package dev.trivet.execution.aggregation;

import java.util.Arrays;

/** Counts the rows of a table, and samples the groups of the latest ones. */
final class HotKeySample {
  /** Fewer rows for each cluster or run of a key leave too many for the next operators. */
  static final int MIN_CLUSTER_ROW_COUNT = 4;

  private static final int LATEST_ROW_COUNT = 256;

  /** A key is hot if it has this many of the {@link #RECENT_ROW_COUNT} sampled rows. */
  private static final int HOT_ROW_COUNT = 6;

  private static final int RECENT_ROW_COUNT = 1024;

  /** Sampled rows are this far apart, so that a run of equal keys does not look hot. */
  private static final int SAMPLE_STRIDE = 31;

  private final int[] recentGroups = new int[RECENT_ROW_COUNT];
  private long sampledRowCount;
  private long inputRowCount;

  long getRowCount() {
    return inputRowCount;
  }

  /** Counts rows that entered the table, each with its entry of {@code groups}. */
  void addRows(int[] groups, int rowCount) {
    for (int row = Math.floorMod(-inputRowCount, SAMPLE_STRIDE);
        row < rowCount;
        row += SAMPLE_STRIDE) {
      recentGroups[(int) (sampledRowCount++ % RECENT_ROW_COUNT)] = groups[row];
    }
    inputRowCount += rowCount;
  }

  /** All rows of a hot key would reach one lane, however few they are among all rows. */
  boolean hasHotKey() {
    int count = (int) Math.min(sampledRowCount, RECENT_ROW_COUNT);
    Arrays.sort(recentGroups, 0, count);
    for (int index = HOT_ROW_COUNT - 1; index < count; index++) {
      if (recentGroups[index] == recentGroups[index - HOT_ROW_COUNT + 1]) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether groups have several rows, but the older half of them no longer gets any. */
  boolean isClustered(int groupCount) {
    if (inputRowCount < (long) MIN_CLUSTER_ROW_COUNT * groupCount) {
      return false;
    }
    // The latest rows must all have arrived after the older half of the groups.
    long latestCount = Math.min(LATEST_ROW_COUNT, sampledRowCount / 4);
    for (long index = sampledRowCount - latestCount; index < sampledRowCount; index++) {
      if (recentGroups[(int) (index % RECENT_ROW_COUNT)] < groupCount / 2) {
        return false;
      }
    }
    return true;
  }

  void clear() {
    inputRowCount = 0;
    sampledRowCount = 0;
  }
}
