package dev.trivet.optimizer.search;

import dev.trivet.optimizer.cost.CostModel;
import dev.trivet.optimizer.cost.CpuCosts;
import dev.trivet.optimizer.cost.Tasks;
import dev.trivet.optimizer.estimate.Estimate;
import dev.trivet.optimizer.estimate.Estimator;
import dev.trivet.optimizer.estimate.RowSize;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.RankFilter;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.PlanNode.TopFilter;
import dev.trivet.plan.PlanNode.Window;
import dev.trivet.plan.RankLimit;
import dev.trivet.plan.SortKey;
import java.util.List;
import java.util.function.UnaryOperator;

/** Plans the operators that order rows: sorts, limits, windows and top-N filters. */
final class SortPlanner {
  /** Buffering a window's row, gathering it in sorted order and evaluating its frames. */
  private static final double WINDOW_NANOS_PER_ROW = 150;

  private final Estimator estimator;
  private final CostModel model;

  SortPlanner(SearchContext context) {
    estimator = context.estimator();
    model = context.model();
  }

  /** Adds {@code sort} on each task, which keeps the rows that the offset and limit could need. */
  Candidate sortEachTask(Candidate input, Sort sort) {
    if (input.distribution().isSingle()) {
      return addSort(input, sort.keys(), sort.offset(), sort.limit());
    }
    long limit =
        sort.limit() > Sort.NO_LIMIT - sort.offset() ? Sort.NO_LIMIT : sort.offset() + sort.limit();
    return addSort(input, sort.keys(), 0, limit);
  }

  /**
   * Plans {@code window} on rows that are partitioned by {@code keys}, some or all of its partition
   * keys.
   */
  Candidate planWindow(Window window, Candidate input, List<Column> keys) {
    Estimate estimate = estimator.estimate(window.input());
    boolean isLocal = input.distribution().keepsGroupsTogether(keys);
    RankLimit limit = window.rankLimit();
    Candidate partitioned = input;
    double maxFraction = 1;
    if (limit != null && (!isLocal || model.getLaneCount() > 1)) {
      partitioned = addRankFilter(window, limit, input);
      maxFraction = 1 / estimate.countKeyCombinations(keys);
    }
    RowSize rows = partitioned.size();
    if (keys.isEmpty()) {
      partitioned = partitioned.gather(model);
    } else if (!isLocal) {
      Tasks tasks = model.chooseReceivers(rows.getEncodedBytes(), rows.rowCount());
      partitioned =
          partitioned.repartition(
              keys,
              model.addSkew(tasks, Math.min(maxFraction, estimate.findLargestFraction(keys))),
              model);
    }
    RowSize sorted =
        limit == null
            ? rows
            : rows.withRowCount(Math.min(rows.rowCount(), countRankedRows(window, limit, 1)));
    boolean isPerBucket = partitioned.distribution().bucketLocal();
    double cpuNanos =
        model.addLaneSkew(
            CpuCosts.getSortNanos(
                    rows.rowCount(), sorted.rowCount() / (isPerBucket ? model.getBucketCount() : 1))
                + sorted.rowCount() * WINDOW_NANOS_PER_ROW,
            Math.min(maxFraction, estimate.findLargestFraction(window.partitionKeys())),
            partitioned.getTasks());
    UnaryOperator<PlanNode> factory = node -> PlanNodes.replaceInput(window, node);
    RowSize outputSize = estimator.estimateSize(window);
    return isPerBucket
        ? partitioned.addBucketOperator(factory, outputSize, cpuNanos, sorted.getSortBytes(), model)
        : partitioned.addBlockingOperator(
            factory,
            outputSize,
            partitioned.distribution(),
            cpuNanos,
            sorted.getSortBytes(),
            model);
  }

  /** The filter is planned whatever the estimates, since rows bypass it if it drops few. */
  private Candidate addRankFilter(Window window, RankLimit limit, Candidate input) {
    int laneCount = input.getTasks().taskCount() * model.getLaneCount();
    RowSize rows = input.size();
    RowSize kept =
        rows.withRowCount(Math.min(rows.rowCount(), countRankedRows(window, limit, laneCount)));
    return input.addOperator(
        node -> new RankFilter(node, window.partitionKeys(), window.order(), limit),
        kept,
        input.distribution(),
        CpuCosts.getLookupNanos(
                rows.rowCount(), window.partitionKeys().size(), kept.getTableBytes() / laneCount)
            + CpuCosts.getCopyNanos(kept));
  }

  /** Returns the most rows that {@code filterCount} filters keep of equal parts of the input. */
  private double countRankedRows(Window window, RankLimit limit, int filterCount) {
    return (double) limit.maxRank()
        * filterCount
        * Estimate.countDistinctDraws(
            estimator.countKeyCombinations(window.input(), window.partitionKeys()),
            estimator.estimate(window.input()).rowCount() / filterCount);
  }

  /**
   * SQL guarantees no order for a subquery, so a sort that drops no rows is kept only where it is
   * exact.
   */
  Candidate planInnerSort(Sort sort, Candidate input) {
    if (input.distribution().isSingle()) {
      return sortEachTask(input, sort);
    }
    if (!PlanNodes.dropsRows(sort)) {
      return input;
    }
    Candidate reduced = sort.limit() == Sort.NO_LIMIT ? input : sortEachTask(input, sort);
    return sortEachTask(reduced.gather(model), sort);
  }

  private Candidate addSort(Candidate input, List<SortKey> keys, long offset, long limit) {
    double rowCount = input.size().rowCount();
    RowSize kept =
        input
            .size()
            .withRowCount(Math.min(rowCount, (double) limit * input.getTasks().taskCount()));
    return input.addBlockingOperator(
        node ->
            keys.isEmpty() && offset == 0 && limit == Sort.NO_LIMIT
                ? node
                : new Sort(node, keys, offset, limit),
        kept,
        input.distribution(),
        keys.isEmpty() ? 0 : CpuCosts.getSortNanos(rowCount, kept.rowCount()),
        keys.isEmpty() ? 0 : kept.getSortBytes(),
        model);
  }

  /**
   * Filters on every task, then on fewer tasks if one could not receive all that is left, then on
   * one.
   */
  Candidate planTopFilter(TopFilter top, Candidate input) {
    Candidate filtered = addTopFilter(top, input);
    if (filtered.distribution().isSingle()) {
      return filtered;
    }
    Candidate direct = addTopFilter(top, filtered.gather(model));
    Tasks tasks =
        model.chooseReceivers(filtered.size().getEncodedBytes(), filtered.size().rowCount());
    Candidate refiltered =
        addTopFilter(top, filtered.repartition(List.of(top.key().column()), tasks, model));
    Candidate staged = addTopFilter(top, refiltered.gather(model));
    return staged.cost().getSeconds() < direct.cost().getSeconds() ? staged : direct;
  }

  private Candidate addTopFilter(TopFilter top, Candidate input) {
    double rowCount = input.size().rowCount();
    double keptRowCount =
        estimator.estimate(top).rowCount()
            + (double) top.limit() * (input.getTasks().taskCount() - 1);
    RowSize kept = input.size().withRowCount(Math.min(rowCount, keptRowCount));
    return input.addBlockingOperator(
        node -> PlanNodes.replaceInput(top, node),
        kept,
        input.distribution(),
        CpuCosts.getSortNanos(rowCount, kept.rowCount()),
        kept.getTableBytes(),
        model);
  }
}
