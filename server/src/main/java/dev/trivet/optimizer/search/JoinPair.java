package dev.trivet.optimizer.search;

import static java.util.Objects.requireNonNull;

import dev.trivet.expression.ExpressionPrinter;
import dev.trivet.optimizer.cost.CpuCosts;
import dev.trivet.optimizer.estimate.JoinEstimator;
import dev.trivet.optimizer.estimate.JoinGraph;
import dev.trivet.optimizer.estimate.RowSize;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.optimizer.rewrite.Predicates;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.JoinType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The join of two disjoint sets of inputs. If one is a dependent input, it is the right one. */
final class JoinPair {
  private final SearchContext context;
  private final JoinEstimator estimator;
  private final JoinColumns columns;
  private final JoinSet left;
  private final JoinSet right;
  private final JoinSet result;
  private final JoinGraph.@Nullable DependentJoin dependentJoin;
  private final List<KeyPair> keys = new ArrayList<>();
  private final List<Expression> residual = new ArrayList<>();

  /** Conditions that read a dependent input. They apply to the output of its join. */
  private final List<Expression> filters = new ArrayList<>();

  private final Map<Column, Expression> computedLeftKeys = new LinkedHashMap<>();
  private final Map<Column, Expression> computedRightKeys = new LinkedHashMap<>();

  /** One key, with the distinct values that each side has left. */
  private record KeyPair(
      JoinProblem.Operand left,
      JoinProblem.Operand right,
      boolean nullSafe,
      double leftCount,
      double rightCount) {
    JoinProblem.Key orient(boolean swapped) {
      double keySpaceSize =
          Math.max(left.estimate().keySpaceSize(), right.estimate().keySpaceSize());
      JoinProblem.Operand probe = swapped ? right : left;
      double matchFraction =
          Math.min(1, (swapped ? leftCount : rightCount) / keySpaceSize)
              * (1 - probe.estimate().nullFraction());
      return new JoinProblem.Key(probe, swapped ? left : right, nullSafe, matchFraction);
    }
  }

  JoinPair(
      SearchContext context,
      JoinEstimator estimator,
      JoinColumns columns,
      JoinSet left,
      JoinSet right,
      JoinSet result) {
    this.context = context;
    this.estimator = estimator;
    this.columns = columns;
    this.left = left;
    this.right = right;
    this.result = result;
    JoinGraph graph = estimator.getGraph();
    dependentJoin = graph.findDependentJoin(right.mask());
    addClassKeys(graph);
    if (dependentJoin != null) {
      dependentJoin.conditions().forEach(this::addCondition);
    }
    for (JoinGraph.Condition condition : graph.conditions()) {
      if (graph.isEvaluated(condition, result.mask())
          && !graph.isEvaluated(condition, left.mask())
          && !graph.isEvaluated(condition, right.mask())) {
        if (dependentJoin == null) {
          addCondition(condition);
        } else {
          filters.add(columns.projections.getPredicate(condition));
        }
      }
    }
  }

  /** Returns whether the left set can be the build side. */
  boolean canSwap() {
    return dependentJoin == null
        || (!keys.isEmpty() && PlanNodes.findSwappedType(dependentJoin.type()) != null);
  }

  /**
   * Adds the candidates that build on the right set, or on the left one if {@code swapped}, to the
   * result. Later operators can use a partitioning by one of {@code laterKeyIds}. A top-N threshold
   * leaves {@code passFraction} of the probe rows, unless the join tracks the matches of its build
   * rows.
   */
  void offerCandidates(boolean swapped, List<BitSet> laterKeyIds, double passFraction) {
    Frontier leftFrontier = addComputedKeys(left, computedLeftKeys);
    Frontier rightFrontier = addComputedKeys(right, computedRightKeys);
    JoinProblem problem = createProblem(swapped);
    Frontier probes = swapped ? rightFrontier : leftFrontier;
    if (passFraction < 1 && !problem.type().tracksRightMatches()) {
      probes = probes.map(probe -> probe.withSize(probe.size().multiplyRows(passFraction)));
    }
    new JoinMethods(
            context, problem, probes, swapped ? leftFrontier : rightFrontier, this::addResult)
        .offerAll(new SharedKeys(context).findKeySubsets(problem, laterKeyIds));
  }

  private void addResult(Candidate joined) {
    Candidate candidate = joined;
    if (!filters.isEmpty()) {
      candidate =
          joined.addOperator(
              input ->
                  PlanNodes.selectColumns(PlanNodes.createFilter(input, filters), result.columns()),
              result.size(),
              joined.distribution(),
              CpuCosts.getExpressionNanos(joined.size().rowCount(), filters.size())
                  + CpuCosts.getCopyNanos(result.size()));
    }
    result
        .frontier()
        .add(
            candidate.withDistribution(
                candidate.distribution().retainIfUseful(result.columnIds())));
  }

  private JoinProblem createProblem(boolean swapped) {
    JoinType type = dependentJoin == null ? JoinType.INNER : dependentJoin.type();
    List<JoinProblem.Key> orientedKeys = new ArrayList<>(keys.size());
    double matchFraction = 1;
    for (KeyPair key : keys) {
      orientedKeys.add(key.orient(swapped));
      matchFraction *= orientedKeys.getLast().matchFraction();
    }
    if (dependentJoin == null && residual.isEmpty()) {
      matchFraction =
          Math.min(
              matchFraction, result.size().rowCount() / (swapped ? right : left).size().rowCount());
    }
    List<Column> outputs = result.columns();
    RowSize outputSize = result.size();
    if (!filters.isEmpty()) {
      outputs = List.copyOf(PlanNodes.findColumns(PlanNodes.concat(outputs, filters)));
      outputSize = outputSize.withRowCount(Math.max(outputSize.rowCount(), left.size().rowCount()));
    }
    JoinProblem problem =
        new JoinProblem(
            swapped ? requireNonNull(PlanNodes.findSwappedType(type)) : type,
            orientedKeys,
            residual,
            outputs,
            dependentJoin == null ? null : dependentJoin.mark(),
            outputSize,
            matchFraction,
            estimator,
            (swapped ? right : left).mask(),
            (swapped ? left : right).mask(),
            IndexChoice.NONE);
    return problem.withIndexChoice(IndexChoice.chooseIndexes(context, problem));
  }

  private void addClassKeys(JoinGraph graph) {
    for (int index = 0; index < graph.keyClasses().size(); index++) {
      JoinGraph.KeyClass keyClass = graph.keyClasses().get(index);
      if ((keyClass.mask() & left.mask()) != 0 && (keyClass.mask() & right.mask()) != 0) {
        keys.add(
            new KeyPair(
                createOperand(columns.getMember(index, left.mask()), computedLeftKeys),
                createOperand(columns.getMember(index, right.mask()), computedRightKeys),
                false,
                Math.min(
                    left.size().rowCount(), estimator.countDistinctKeys(keyClass, left.mask())),
                Math.min(
                    right.size().rowCount(), estimator.countDistinctKeys(keyClass, right.mask()))));
      }
    }
  }

  private void addCondition(JoinGraph.Condition condition) {
    Predicates.Equality equality = condition.findKey(left.mask(), right.mask());
    if (equality == null) {
      residual.add(columns.projections.getPredicate(condition));
      return;
    }
    JoinProblem.Operand leftOperand = createOperand(equality.left(), computedLeftKeys);
    JoinProblem.Operand rightOperand = createOperand(equality.right(), computedRightKeys);
    keys.add(
        new KeyPair(
            leftOperand,
            rightOperand,
            equality.nullSafe(),
            Math.min(left.size().rowCount(), leftOperand.estimate().distinctCount()),
            Math.min(right.size().rowCount(), rightOperand.estimate().distinctCount())));
  }

  private JoinProblem.Operand createOperand(
      Expression expression, Map<Column, Expression> computedKeys) {
    if (expression instanceof Column column) {
      return new JoinProblem.Operand(
          column, column, columns.getEqualIds(column), estimator.describe(column));
    }
    Column key =
        context.allocator().allocate(ExpressionPrinter.print(expression), expression.type());
    computedKeys.put(key, expression);
    return new JoinProblem.Operand(
        key, expression, Distribution.getIds(List.of(key)), estimator.describe(expression));
  }

  private static Frontier addComputedKeys(JoinSet set, Map<Column, Expression> computedKeys) {
    if (computedKeys.isEmpty()) {
      return set.frontier();
    }
    List<Column> outputs = PlanNodes.concat(set.columns(), computedKeys.keySet());
    double cpuNanos = CpuCosts.getExpressionNanos(set.size().rowCount(), computedKeys.size());
    return set.frontier()
        .map(
            candidate ->
                candidate.addOperator(
                    input -> PlanNodes.defineColumns(input, outputs, computedKeys),
                    set.size(),
                    candidate.distribution(),
                    cpuNanos));
  }
}
