package dev.trivet.execution.slice;

import dev.trivet.columnar.BatchReader;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.storage.scan.ScanFilter;
import java.util.List;

/** A task's access to its buckets while it plans slices. */
public interface SliceScans {
  /** Shows {@code filter} the pages of {@code scan} that the scan's predicate accepts. */
  void visitPages(Scan scan, ScanFilter filter);

  /** Returns {@code outputs} of the rows that pass {@code filters}, whatever the scan's own do. */
  BatchReader openReader(Scan scan, List<Column> outputs, List<ScanFilter> filters);
}
