package dev.trivet.optimizer.search;

import dev.trivet.columnar.Domain;
import dev.trivet.optimizer.PlannerSettings.Strategy;
import dev.trivet.optimizer.estimate.JoinEstimator;
import dev.trivet.optimizer.estimate.JoinGraph;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.SortKey;
import dev.trivet.plan.TopBounds;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the fraction of a join's probe rows that pass the threshold of a limited sort. The less
 * the remaining joins can change the sort key, the fewer pass (journal/lookup-thresholds.md).
 */
final class ThresholdSelectivity {
  /** Rows pass until the threshold has formed, and all ties pass. */
  private static final double MIN_PASS_FRACTION = 0.2;

  /** No row is expected to be dropped while this fraction of the key's range is undetermined. */
  private static final double MAX_UNDETERMINED_FRACTION = 0.25;

  private final JoinGraph graph;
  private final SortKey key;
  private final Expression definition;
  private final Map<Column, Domain> domains;
  private final long largestInputMask;
  private final Map<Long, Double> passFractions = new HashMap<>();

  private ThresholdSelectivity(
      JoinEstimator joins, SortKey key, Expression definition, Map<Column, Domain> domains) {
    this.key = key;
    this.definition = definition;
    this.domains = domains;
    graph = joins.getGraph();
    largestInputMask =
        IntStream.range(0, graph.inputs().size())
            .mapToObj(index -> 1L << index)
            .max(Comparator.comparingDouble(joins::estimateRowCount))
            .orElseThrow();
  }

  /**
   * Returns the pass fraction for each mask of probe inputs of the join graph at {@code root}.
   *
   * @param key the first key of a limited sort of {@code root}, or null if there is none
   */
  static LongToDoubleFunction createFunction(
      SearchContext context, PlanNode root, @Nullable SortKey key) {
    JoinEstimator joins = context.estimator().getJoinEstimator(root);
    JoinGraph graph = joins.getGraph();
    if (key == null || !context.usesTopThresholds() || !isOnePipeline(context, graph)) {
      return _ -> 1;
    }
    Expression definition = graph.outputExpressions().get(key.column().findIndex(root.outputs()));
    Map<Column, Domain> domains = new HashMap<>();
    for (Column column : Expressions.findColumns(definition)) {
      long mask = graph.getMask(column);
      if (graph.findDependentJoin(mask) != null) {
        return _ -> 1;
      }
      domains.put(
          column,
          context.estimator().deriveField(column, graph.getNodes(mask).getFirst()).domain());
    }
    return new ThresholdSelectivity(joins, key, definition, domains)::getPassFraction;
  }

  /** A threshold crosses no boundary, and no join that must see every probe row. */
  private static boolean isOnePipeline(SearchContext context, JoinGraph graph) {
    Strategy strategy = context.settings().strategy();
    return strategy != Strategy.LEFT_DEEP
        && strategy != Strategy.MATERIALIZE_ALL
        && graph.inputs().stream()
            .map(JoinGraph.Input::dependentJoin)
            .noneMatch(
                join ->
                    join != null
                        && (join.type() == JoinType.SINGLE || join.type().tracksRightMatches()));
  }

  /** A set without the largest input usually ends on a build side, which has no threshold. */
  private double getPassFraction(long probeMask) {
    return (probeMask & largestInputMask) == 0
        ? 1
        : passFractions.computeIfAbsent(
            probeMask & graph.getMask(domains.keySet()), this::estimatePassFraction);
  }

  private double estimatePassFraction(long mask) {
    List<Column> knownColumns =
        domains.keySet().stream().filter(column -> (graph.getMask(column) & mask) != 0).toList();
    double fraction =
        TopBounds.estimateUndeterminedFraction(key, definition, domains, knownColumns);
    return Math.clamp(fraction / MAX_UNDETERMINED_FRACTION, MIN_PASS_FRACTION, 1);
  }
}
