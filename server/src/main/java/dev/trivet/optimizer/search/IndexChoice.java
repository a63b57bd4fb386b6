package dev.trivet.optimizer.search;

import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.optimizer.cost.CpuCosts;
import dev.trivet.optimizer.cost.ExpressionCosts;
import dev.trivet.optimizer.estimate.JoinEstimator;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expression.Or;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinIndex;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * The indexes through which a join finds the pairs on which it evaluates its residual.
 *
 * @param candidateFraction the part of the pairs with equal keys that the indexes list
 */
record IndexChoice(List<JoinIndex> indexes, double candidateFraction) {
  static final IndexChoice NONE = new IndexChoice(List.of(), 1);

  private static final int MAX_INDEX_COUNT = 16;
  private static final double FILTER_FRACTION = 0.25;
  private static final double BOUND_FRACTION = 0.5;
  private static final double RANGE_FRACTION = 0.01;

  /**
   * Returns the cheapest of no index, one index for the residual's conjuncts, and one for each arm
   * of one of its disjunctions.
   */
  static IndexChoice chooseIndexes(SearchContext context, JoinProblem problem) {
    if (problem.residual().isEmpty() || !context.settings().allows(Optimization.JOIN_INDEXES)) {
      return NONE;
    }
    List<IndexChoice> choices = new ArrayList<>();
    choices.add(createChoice(problem, List.of(problem.residual())));
    for (Expression conjunct : problem.residual()) {
      if (conjunct instanceof Or or && or.arguments().size() <= MAX_INDEX_COUNT) {
        choices.add(
            createChoice(
                problem,
                or.arguments().stream()
                    .map(
                        arm ->
                            PlanNodes.<Expression>concat(
                                problem.residual(), Expressions.splitConjuncts(arm)))
                    .toList()));
      }
    }
    choices.removeIf(
        choice ->
            choice.indexes.stream()
                .allMatch(index -> index.keys().isEmpty() && index.bounds().isEmpty()));
    if (choices.isEmpty()) {
      return NONE;
    }
    if (!context.settings().forces(Optimization.JOIN_INDEXES)) {
      choices.addFirst(NONE);
    }
    JoinEstimator estimator = problem.estimator();
    double probeCount = estimatePessimisticRowCount(estimator, problem.probeMask());
    double buildCount = estimatePessimisticRowCount(estimator, problem.buildMask());
    double pairCount = probeCount * buildCount * estimateEqualKeyFraction(problem);
    // Without keys, each worker indexes all build rows.
    double indexedCount =
        buildCount
            * (problem.keys().isEmpty() && !problem.type().tracksRightMatches()
                ? context.model().getEveryWorker().taskCount()
                : 1);
    return Collections.min(
        choices,
        Comparator.comparingDouble(
            choice ->
                choice.getBuildNanos(indexedCount)
                    + choice.getProbeNanos(problem, probeCount, pairCount)));
  }

  double getBuildNanos(double rowCount) {
    return CpuCosts.getIndexBuildNanos(rowCount * indexes.size());
  }

  /**
   * Returns the time to find and test the candidates among {@code pairCount} pairs with equal keys.
   */
  double getProbeNanos(JoinProblem problem, double probeRowCount, double pairCount) {
    long operationCount = 1;
    for (Expression conjunct : problem.residual()) {
      // Each pair's operands are gathered from both sides first.
      operationCount += 2 + ExpressionCosts.countOperations(conjunct);
    }
    double searchCount = probeRowCount * indexes.size();
    double candidateCount = pairCount * candidateFraction;
    if (!indexes.isEmpty() && problem.type().testsExistence()) {
      candidateCount = Math.min(candidateCount, searchCount);
    }
    return CpuCosts.getIndexSearchNanos(searchCount)
        + CpuCosts.getExpressionNanos(candidateCount, operationCount);
  }

  /**
   * A needless index costs time in proportion to the inputs, and a missing one to their product.
   */
  private static double estimatePessimisticRowCount(JoinEstimator estimator, long mask) {
    return estimator.estimatePessimisticRowCount(mask, estimator.estimateRowCount(mask));
  }

  /** Returns the part of all pairs that have equal keys, with those of the most frequent key. */
  private static double estimateEqualKeyFraction(JoinProblem problem) {
    double hotFraction = 1;
    for (JoinProblem.Key key : problem.keys()) {
      hotFraction *=
          key.probe().estimate().getLargestFraction() * key.build().estimate().getLargestFraction();
    }
    return Math.max(hotFraction, problem.matchFraction() / problem.countBuildKeys());
  }

  private static IndexChoice createChoice(
      JoinProblem problem, List<List<Expression>> conjunctions) {
    List<JoinIndex> indexes =
        conjunctions.stream()
            .map(conjuncts -> IndexTerms.deriveIndex(problem, conjuncts))
            .distinct()
            .toList();
    return new IndexChoice(
        indexes,
        indexes.stream().mapToDouble(index -> estimateFraction(problem.estimator(), index)).sum());
  }

  private static double estimateFraction(JoinEstimator estimator, JoinIndex index) {
    List<JoinIndex.Bound> bounds = index.bounds();
    double fraction =
        bounds.size() == 2 && bounds.getFirst().lower() != bounds.getLast().lower()
            ? RANGE_FRACTION
            : Math.pow(BOUND_FRACTION, bounds.size());
    for (JoinIndex.Key key : index.keys()) {
      fraction /=
          Math.max(
              estimator.describe(key.probe()).keySpaceSize(),
              estimator.describe(key.build()).keySpaceSize());
    }
    for (Expression filter : List.of(index.probeFilter(), index.buildFilter())) {
      fraction *= filter.equals(Constant.TRUE) ? 1 : FILTER_FRACTION;
    }
    return fraction;
  }
}
