package dev.trivet.execution.slice;

/** The size and the number of a region's slices. */
public final class SliceSizes {
  /** Tests reach every path with this many slices of any size. */
  static final int FORCED_SLICE_COUNT = 5;

  /** With fewer, too large a part of each table is open at once. */
  static final int MIN_SLICE_COUNT = 6;

  /** The rows of a slice on one worker. Each slice plans its scans and creates its operators. */
  private static final long MIN_ROW_COUNT = 2 << 20;

  /** A join costs a slice three messages to each worker, which is then 7 ns a row. */
  private static final long ROW_COUNT_PER_WORKER = 16 << 10;

  private SliceSizes() {}

  /** Returns the slices that a worker runs at once. Those beyond its lanes hide the waits. */
  public static int getOpenSliceCount(int laneCount) {
    return 2 * laneCount;
  }

  static long countSlices(long rowCount, int taskCount) {
    return rowCount / taskCount / Math.max(MIN_ROW_COUNT, ROW_COUNT_PER_WORKER * taskCount);
  }

  static boolean hasEnoughRows(long rowCount, int taskCount) {
    return countSlices(rowCount, taskCount) >= MIN_SLICE_COUNT;
  }
}
