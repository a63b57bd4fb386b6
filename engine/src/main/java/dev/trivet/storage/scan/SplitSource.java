package dev.trivet.storage.scan;

import dev.trivet.plan.Split;
import java.util.List;

/**
 * The rows of one scan node in its query's snapshot. The executor reads stored rows only through
 * this interface, so it does not depend on their format or location.
 */
public interface SplitSource {
  /** Returns about the rows of all splits, before any filter. */
  long getStoredRowCount();

  /**
   * Divides the rows of {@code buckets} into disjoint splits of about {@code targetRowCount} stored
   * rows, in the order in which they are best read. Two workers may divide them differently.
   */
  List<Split> listSplits(int[] buckets, long targetRowCount);

  /**
   * Plans the reads of disjoint {@code splits}, which any worker's source of this scan may have
   * listed. Disks serve the fragment's lowest {@code readOrder} first.
   */
  SplitScan planScan(
      List<Split> splits, List<ScanFilter> filters, int readOrder, SplitAccess access);

  /** Returns whether planning another scan now would make reads longer, and fit their budget. */
  boolean acceptsEarlyScans();

  /**
   * Shows {@code filters} the bounds of the pages of {@code buckets}, and reads those that all of
   * them accept.
   */
  void visitPages(int[] buckets, List<ScanFilter> filters);

  /** Returns whether a filter on the scan's column {@code columnIndex} may exclude whole pages. */
  boolean isClustered(int[] buckets, int columnIndex);
}
