package dev.trivet.execution.pipeline;

import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.storage.scan.SplitSource;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The scans of one plan node over a task's successive ranges and buckets. They share a source, so
 * that a disk run continues into the splits of later scans. This object is the lock of all of them.
 */
final class ScanSeries {
  /** In the order of need. */
  final Deque<ScanPipeline> unplannedScans = new ArrayDeque<>();

  private final Scan scan;
  private @Nullable SplitSource source;

  ScanSeries(Scan scan) {
    this.scan = scan;
  }

  SplitSource getSource(FragmentTables tables) {
    if (source == null) {
      source = tables.openSource(scan);
    }
    return source;
  }
}
