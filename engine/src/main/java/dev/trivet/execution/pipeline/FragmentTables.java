package dev.trivet.execution.pipeline;

import dev.trivet.columnar.BatchReader;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.ScanColumn;
import dev.trivet.storage.scan.ParallelScan;
import dev.trivet.storage.scan.ReadAhead;
import dev.trivet.storage.scan.ScanFilter;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A fragment's access to a worker's stored tables. */
public interface FragmentTables {
  ReadAhead createReadAhead(Scan scan);

  /** Plans the reads of {@code scan}. Disks serve the fragment's lowest {@code readOrder} first. */
  ParallelScan planScan(
      Scan scan, int[] buckets, List<ScanFilter> filters, ReadAhead readAhead, int readOrder);

  /**
   * Returns the scan's columns of all rows of its table, unfiltered, if the node can get a copy.
   */
  Optional<BatchReader> openTableCopy(Scan scan);

  /** Returns whether a filter on {@code column} is likely to exclude whole pages. */
  boolean isClustered(Scan scan, int[] buckets, ScanColumn column);

  /**
   * Returns a future that completes once the disks are about to become idle and the read-ahead
   * budget has room.
   */
  CompletableFuture<Void> getPrefetchSignal();

  /**
   * Shows {@code filters} the bounds of the scan's pages, and reads those that all of them accept.
   */
  void visitPages(Scan scan, int[] buckets, List<ScanFilter> filters);
}
