package dev.trivet.optimizer.search;

import dev.trivet.columnar.encoding.ChunkEncoder;
import dev.trivet.execution.join.KeyFilter;
import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.optimizer.estimate.ColumnEstimate;
import dev.trivet.optimizer.estimate.JoinEstimator;
import dev.trivet.optimizer.estimate.JoinGraph;
import dev.trivet.optimizer.estimate.ScanEstimator;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.optimizer.rewrite.Predicates;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.storage.table.TableLayout;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Predicts which part of a scan's pages the runtime filters of its join graph leave. */
final class PageSkipping {
  /**
   * A key rises with the sort column if the lower half of its range lies in at most this part of
   * the pages.
   */
  private static final double MAX_CLUSTERED_PAGE_FRACTION = 0.6;

  private final SearchContext context;
  private final JoinEstimator joins;
  private final ScanEstimator estimator;
  private final List<Column> distributionKeys;

  PageSkipping(SearchContext context, Scan scan, JoinEstimator joins) {
    this.context = context;
    this.joins = joins;
    estimator = context.estimator().getScanEstimator(scan);
    distributionKeys = new ScanPlanner(context).findDistributionKeys(scan);
  }

  /**
   * Considers the inner and semi joins of the scan, the input {@code scanMask}, with smaller
   * inputs.
   */
  double estimateReadFraction(long scanMask) {
    JoinGraph graph = joins.getGraph();
    double fraction = 1;
    for (long rest = context.usesRuntimeFilters() ? graph.getFullMask() : 0;
        rest != 0;
        rest &= rest - 1) {
      long other = Long.lowestOneBit(rest);
      double rowCount = joins.estimateRowCount(other);
      if (rowCount >= joins.estimateRowCount(scanMask)) {
        continue;
      }
      for (Predicates.Equality key :
          PlanNodes.concat(graph.findInnerKeys(scanMask, other), graph.findSemiJoinKeys(other))) {
        if (key.left() instanceof Column column
            && graph.getMask(column) == scanMask
            && !key.nullSafe()
            && (context.settings().allows(Optimization.RANGE_FILTERS)
                || rowCount <= context.model().getMaxFilterKeyCount()
                || distributionKeys.contains(column))) {
          fraction =
              Math.min(
                  fraction,
                  estimateKeyFraction(column, joins.describe(key.right()).range(), rowCount));
        }
      }
    }
    return fraction;
  }

  private double estimateKeyFraction(
      Column column, ColumnEstimate.@Nullable Range keyRange, double keyCount) {
    double rangeFraction = keyRange == null ? 1 : estimator.estimatePageFraction(column, keyRange);
    if (keyCount > KeyFilter.MAX_LISTED_KEY_COUNT || !isClustered(column)) {
      return rangeFraction;
    }
    double pageFraction = (double) ChunkEncoder.PAGE_ROW_COUNT / estimator.getTable().getRowCount();
    return Math.min(
        rangeFraction, keyCount * (pageFraction + 1 / joins.describe(column).keySpaceSize()));
  }

  /** Rows are sorted by the table's sort column, and then by its distribution key. */
  private boolean isClustered(Column column) {
    ColumnEstimate.Range range = joins.describe(column).range();
    return range != null
        && distributionKeys.indexOf(column) == 0
        && (estimator.getTable().layout().sortIndex() == TableLayout.UNSORTED
            || estimator.estimatePageFraction(
                    column,
                    new ColumnEstimate.Range(
                        range.minimum(), (range.minimum() + range.maximum()) / 2))
                <= MAX_CLUSTERED_PAGE_FRACTION);
  }
}
