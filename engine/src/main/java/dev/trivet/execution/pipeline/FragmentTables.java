package dev.trivet.execution.pipeline;

import dev.trivet.columnar.BatchReader;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.storage.scan.SplitSource;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A fragment's access to a worker's stored tables. */
public interface FragmentTables {
  /** Opens a source of one task's rows of {@code scan}, whose successive scans share reads. */
  SplitSource openSource(Scan scan);

  /**
   * Returns the scan's columns of all rows of its table, unfiltered, if the node can get a copy.
   */
  Optional<BatchReader> openTableCopy(Scan scan);

  /**
   * Returns a future that completes once the disks are about to become idle and the read-ahead
   * budget has room.
   */
  CompletableFuture<Void> getPrefetchSignal();

  /** Returns the tables for scans that have one lane, and share no reads with other scans. */
  FragmentTables getSliceTables();
}
