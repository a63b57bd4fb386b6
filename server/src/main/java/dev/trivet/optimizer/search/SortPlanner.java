package dev.trivet.optimizer.search;

import dev.trivet.optimizer.cost.CostModel;
import dev.trivet.optimizer.cost.CpuCosts;
import dev.trivet.optimizer.cost.Tasks;
import dev.trivet.optimizer.estimate.Estimator;
import dev.trivet.optimizer.estimate.RowSize;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.PlanNode.TopFilter;
import dev.trivet.plan.PlanNode.Window;
import dev.trivet.plan.SortKey;
import java.util.List;

/** Plans the operators that order rows: sorts, limits, windows and top-N filters. */
final class SortPlanner {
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
    RowSize rows = input.size();
    Candidate partitioned = input;
    if (keys.isEmpty()) {
      partitioned = input.gather(model);
    } else if (!input.distribution().keepsGroupsTogether(keys)) {
      Tasks tasks = model.chooseReceivers(rows.getEncodedBytes(), rows.rowCount());
      partitioned =
          input.repartition(
              keys,
              model.addSkew(
                  tasks, 1 / estimator.estimate(window.input()).countKeyCombinations(keys)),
              model);
    }
    if (partitioned.distribution().bucketLocal()) {
      return partitioned.addBucketOperator(
          node -> PlanNodes.replaceInput(window, node),
          estimator.estimateSize(window),
          CpuCosts.getSortNanos(rows.rowCount(), rows.rowCount() / model.getBucketCount()),
          rows.getTableBytes(),
          model);
    }
    return partitioned.addBlockingOperator(
        node -> PlanNodes.replaceInput(window, node),
        estimator.estimateSize(window),
        partitioned.distribution(),
        CpuCosts.getSortNanos(rows.rowCount(), rows.rowCount()),
        rows.getTableBytes(),
        model);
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
        keys.isEmpty() ? 0 : kept.getTableBytes(),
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
