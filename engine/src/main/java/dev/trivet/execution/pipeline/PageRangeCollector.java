package dev.trivet.execution.pipeline;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.LongVector;
import dev.trivet.io.Futures;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.ScanColumn;
import dev.trivet.plan.RuntimeFilter;
import dev.trivet.storage.scan.ScanFilter;
import java.util.List;

/** As a scan's last filter, finds the range of one column in the pages that the others accept. */
final class PageRangeCollector implements ScanFilter {
  private final int[] columnIndexes;
  private final long[] bounds = {Long.MAX_VALUE, Long.MIN_VALUE};

  private PageRangeCollector(int columnIndex) {
    columnIndexes = new int[] {columnIndex};
  }

  /**
   * Returns the minimum and the maximum of {@code key} in the scope's pages, or no row if they have
   * no value. It reads only page indexes.
   */
  static Batch findRange(FragmentExecutor executor, Scan scan, Column key, Scope scope) {
    for (RuntimeFilter.Target target : scan.runtimeFilters()) {
      Scope.Level level = executor.analysis.getFilterLevel(target.id());
      // The bucket's own filters may wait for this range.
      if (level != Scope.Level.BUCKET) {
        Futures.await(scope.findFilter(level, target.id()));
      }
    }
    List<Column> columns = scan.columns().stream().map(ScanColumn::column).toList();
    List<ScanFilter> filters = ScanPipeline.createFilters(executor.analysis, scan, columns, scope);
    filters.removeIf(PendingKeyFilter.class::isInstance);
    var collector = new PageRangeCollector(key.findIndex(columns));
    filters.add(collector);
    executor.inputs.getTables().openSource(scan).visitPages(scope.buckets, filters);
    return new Batch(
        collector.bounds[0] <= collector.bounds[1] ? 2 : 0, new LongVector(collector.bounds, null));
  }

  @Override
  public int[] getColumnIndexes() {
    return columnIndexes;
  }

  @Override
  public boolean mayMatch(long[] minimums, long[] maximums) {
    bounds[0] = Math.min(bounds[0], minimums[0]);
    bounds[1] = Math.max(bounds[1], maximums[0]);
    return false;
  }

  @Override
  public int select(Batch columns, int[] selection) {
    throw new IllegalStateException("a scan read a page that its last filter excluded");
  }
}
