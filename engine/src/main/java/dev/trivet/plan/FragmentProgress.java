package dev.trivet.plan;

import dev.trivet.plan.PlanNode.Scan;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Counters of a running fragment, on one worker or summed over all.
 *
 * @param rowCounts the output rows so far of each plan node, in the order of {@link
 *     Plans#findNodes}
 * @param finishCounts the tasks or buckets that have delivered all rows of each
 * @param plannedRowCounts for each scan in plan order, the stored rows whose pages it has examined
 * @param selectedRowCounts the part of those whose pages it cannot skip
 * @param readRowCounts the part of those that it has read
 */
public record FragmentProgress(
    long[] rowCounts,
    long[] finishCounts,
    long[] plannedRowCounts,
    long[] selectedRowCounts,
    long[] readRowCounts) {
  public FragmentProgress add(FragmentProgress other) {
    return new FragmentProgress(
        addCounts(rowCounts, other.rowCounts),
        addCounts(finishCounts, other.finishCounts),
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

  /** Returns the part of the examined rows that a scan cannot skip, or 1 before it has any. */
  public double getSelectedFraction(int scanIndex) {
    return plannedRowCounts[scanIndex] == 0
        ? 1
        : (double) selectedRowCounts[scanIndex] / plannedRowCounts[scanIndex];
  }

  /** Returns the part of all values of the fragment's {@code scans} that they have read. */
  public double getScannedFraction(List<Scan> scans, ToLongFunction<Scan> tableRowCounts) {
    double readValueCount = 0;
    double totalValueCount = 1;
    for (int index = 0; index < scans.size(); index++) {
      Scan scan = scans.get(index);
      double tableRowCount = (double) tableRowCounts.applyAsLong(scan);
      readValueCount += (double) readRowCounts[index] * scan.columns().size();
      totalValueCount += tableRowCount * getSelectedFraction(index) * scan.columns().size();
    }
    return readValueCount / totalValueCount;
  }

  private static long[] addCounts(long[] first, long[] second) {
    long[] sums = new long[first.length];
    Arrays.setAll(sums, index -> first[index] + second[index]);
    return sums;
  }
}
