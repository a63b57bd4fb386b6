package dev.trivet.optimizer.search;

import dev.trivet.io.control.CacheRatios;
import dev.trivet.optimizer.cost.Cost;
import dev.trivet.optimizer.cost.CpuCosts;
import dev.trivet.optimizer.cost.Tasks;
import dev.trivet.optimizer.estimate.JoinGraph;
import dev.trivet.optimizer.estimate.ScanEstimator;
import dev.trivet.optimizer.rewrite.ColumnClasses;
import dev.trivet.optimizer.rewrite.Predicates;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode.Scan;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Plans scans, and finds what their neighbors in a join graph let them skip or reuse. */
final class ScanPlanner {
  /** Pages at the ends of a range are read whole, in every bucket. */
  private static final double PAGE_FRACTION_SLACK = 0.05;

  private final SearchContext context;

  ScanPlanner(SearchContext context) {
    this.context = context;
  }

  /** Plans a scan of which runtime filters leave {@code joinPageFraction} of the pages. */
  Candidate planScan(Scan scan, double joinPageFraction) {
    ScanEstimator estimator = context.estimator().getScanEstimator(scan);
    Tasks tasks = context.model().getScanTasks();
    double pageFraction =
        Math.min(1, Math.min(estimator.getPageFraction(), joinPageFraction) + PAGE_FRACTION_SLACK);
    double storedBytes = estimator.getStoredBytes() * pageFraction;
    double readRowCount = estimator.getTable().statistics().rowCount() * pageFraction;
    CacheRatios cache = context.model().getBufferCache();
    double decodedBytes = storedBytes * cache.estimateDecodedFraction(storedBytes);
    double cpuNanos =
        CpuCosts.getScanNanos(readRowCount * scan.columns().size(), decodedBytes)
            + CpuCosts.getExpressionNanos(
                readRowCount, Expressions.splitConjuncts(scan.filter()).size());
    double seekBytes =
        context
            .model()
            .getScanSeekBytes(
                estimator.getTable().loads(),
                scan.columns().size(),
                estimator.getStoredBytes(),
                storedBytes);
    double diskBytes = (storedBytes + seekBytes) * cache.estimateReadFraction(storedBytes);
    List<Column> keys = findDistributionKeys(scan);
    return new Candidate(
        new Step.Source(scan),
        context.estimator().estimateSize(scan),
        new Distribution(
            tasks, Distribution.createKeys(keys), false, !keys.isEmpty() && !tasks.isSingle()),
        Cost.ofSource(context.model().getScanDiskWork(diskBytes).add(tasks.getCpuWork(cpuNanos))),
        Distribution.getIds(scan.outputs()));
  }

  /**
   * Returns the outputs by which the table is hashed to buckets, or none unless the scan emits all
   * of them.
   */
  List<Column> findDistributionKeys(Scan scan) {
    ScanEstimator estimator = context.estimator().getScanEstimator(scan);
    List<Column> keys = new ArrayList<>();
    for (int storageIndex : estimator.getTable().layout().keyIndexes()) {
      Column key = estimator.findColumn(storageIndex);
      if (key == null || !scan.outputs().contains(key)) {
        return List.of();
      }
      keys.add(key);
    }
    return keys;
  }

  /**
   * Returns the lists of an input's columns that equal another input's distribution keys. An input
   * that has to repartition anyway can choose one of them, and then joins that table locally.
   */
  List<List<Column>> findColocatingKeys(JoinGraph graph, int inputIndex) {
    ColumnClasses classes = new ColumnClasses();
    for (JoinGraph.KeyClass keyClass : graph.keyClasses()) {
      keyClass
          .members()
          .forEach(member -> classes.addEquality(keyClass.members().getFirst(), member));
    }
    graph.inputs().stream()
        .map(JoinGraph.Input::dependentJoin)
        .filter(Objects::nonNull)
        .flatMap(join -> join.conditions().stream())
        .map(condition -> Predicates.findEqualColumns(condition.predicate()))
        .filter(columns -> !columns.isEmpty())
        .forEach(columns -> classes.addEquality(columns.getFirst(), columns.getLast()));
    Set<List<Column>> keyLists = new LinkedHashSet<>();
    for (JoinGraph.Input other : graph.inputs()) {
      List<Column> tableKeys =
          other.node() instanceof Scan scan ? findDistributionKeys(scan) : List.of();
      List<Column> keys =
          tableKeys.stream()
              .flatMap(
                  key ->
                      classes.getEqualColumns(key).stream()
                          .filter(column -> graph.getMask(column) == 1L << inputIndex)
                          .limit(1))
              .toList();
      if (!keys.isEmpty() && keys.size() == tableKeys.size()) {
        keyLists.add(keys);
      }
    }
    return List.copyOf(keyLists);
  }
}
