package dev.trivet.plan;

import java.util.Arrays;

/**
 * Counters of a running fragment, on one worker or summed over all.
 *
 * @param inputRowCounts the rows so far of each of {@link JoinInput#findAll}
 * @param inputFinishCounts the lanes or buckets that have delivered all rows of each
 * @param plannedRowCounts for each scan in plan order, the stored rows whose pages it has examined
 * @param selectedRowCounts the part of those whose pages it cannot skip
 * @param readRowCounts the part of those that it has read
 */
public record FragmentProgress(
    long[] inputRowCounts,
    long[] inputFinishCounts,
    long[] plannedRowCounts,
    long[] selectedRowCounts,
    long[] readRowCounts) {
  public FragmentProgress add(FragmentProgress other) {
    return new FragmentProgress(
        addCounts(inputRowCounts, other.inputRowCounts),
        addCounts(inputFinishCounts, other.inputFinishCounts),
        addCounts(plannedRowCounts, other.plannedRowCounts),
        addCounts(selectedRowCounts, other.selectedRowCounts),
        addCounts(readRowCounts, other.readRowCounts));
  }

  /**
   * Returns the part of its work that a scan of a table with {@code tableRowCount} rows has done.
   */
  public double getScanFraction(int scanIndex, long tableRowCount) {
    double plannedFraction = (double) plannedRowCounts[scanIndex] / Math.max(1, tableRowCount);
    return selectedRowCounts[scanIndex] == 0
        ? 0
        : plannedFraction * readRowCounts[scanIndex] / selectedRowCounts[scanIndex];
  }

  private static long[] addCounts(long[] first, long[] second) {
    long[] sums = new long[first.length];
    Arrays.setAll(sums, index -> first[index] + second[index]);
    return sums;
  }
}
