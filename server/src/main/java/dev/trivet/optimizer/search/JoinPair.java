package dev.trivet.optimizer.search;

import static java.util.Objects.requireNonNull;

import dev.trivet.expression.resolver.ExpressionPrinter;
import dev.trivet.optimizer.cost.CpuCosts;
import dev.trivet.optimizer.cost.PlannerSettings.Optimization;
import dev.trivet.optimizer.estimate.JoinEstimator;
import dev.trivet.optimizer.estimate.JoinGraph;
import dev.trivet.optimizer.estimate.RowSize;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.optimizer.rewrite.Predicates;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Or;
import dev.trivet.plan.JoinType;
import dev.trivet.sql.planner.LogicalPlans;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The join of two disjoint sets of inputs. If one is a dependent input, it is the right one. */
final class JoinPair {
  /** With fewer rows for each key on one side, comparing all pairs costs less than derived keys. */
  private static final double MIN_ROWS_PER_KEY = 8;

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
  private final @Nullable DerivedKeys derivedKeys;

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
          filters.add(condition.predicate());
        }
      }
    }
    derivedKeys =
        residual.isEmpty() || !context.settings().allows(Optimization.DERIVED_KEYS)
            ? null
            : deriveKeys();
    if (derivedKeys != null) {
      addDerivedKeys(derivedKeys);
    }
  }

  private @Nullable DerivedKeys deriveKeys() {
    if (dependentJoin != null && dependentJoin.type() == JoinType.FULL) {
      return null;
    }
    boolean canRepeatLeft = dependentJoin == null;
    double keyCount =
        keys.stream()
            .mapToDouble(
                key ->
                    Math.max(key.leftCount(), key.rightCount())
                        / key.left().estimate().getMatchSkew(key.right().estimate()))
            .reduce(1, (first, second) -> first * second);
    if (Math.min(left.size().rowCount(), right.size().rowCount()) < MIN_ROWS_PER_KEY * keyCount) {
      return null;
    }
    for (Expression conjunct : residual) {
      DerivedKeys found =
          conjunct instanceof Or disjunction
              ? new DisjunctionKeys(estimator, context.allocator(), disjunction)
                  .deriveKeys(left, right, canRepeatLeft)
              : null;
      if (found != null) {
        return found;
      }
    }
    return new BandKeys(estimator, context.allocator(), left, right)
        .deriveKeys(residual, keyCount, canRepeatLeft);
  }

  private void addDerivedKeys(DerivedKeys derived) {
    residual.addAll(derived.residual());
    for (int index = 0; index < derived.left().keys().size(); index++) {
      keys.add(
          new KeyPair(
              derived.left().keys().get(index),
              derived.right().keys().get(index),
              false,
              left.size().rowCount(),
              right.size().rowCount()));
    }
  }

  /** Returns whether the left set can be the build side. */
  boolean canSwap() {
    return dependentJoin == null
        || (!keys.isEmpty()
            && derivedKeys == null
            && PlanNodes.findSwappedType(dependentJoin.type()) != null);
  }

  /**
   * Adds the candidates that build on the right set, or on the left one if {@code swapped}, to the
   * result.
   */
  void offerCandidates(boolean swapped) {
    Frontier leftFrontier = addComputedKeys(left, computedLeftKeys);
    Frontier rightFrontier = addComputedKeys(right, computedRightKeys);
    if (derivedKeys != null) {
      leftFrontier = leftFrontier.map(derivedKeys.left()::addKeys);
      rightFrontier = rightFrontier.map(derivedKeys.right()::addKeys);
    }
    JoinProblem problem = createProblem(swapped);
    new JoinMethods(
            context,
            problem,
            swapped ? rightFrontier : leftFrontier,
            swapped ? leftFrontier : rightFrontier,
            this::addResult)
        .offerAll();
  }

  private void addResult(Candidate joined) {
    Candidate candidate = joined;
    if (!filters.isEmpty()) {
      candidate =
          joined.addOperator(
              input -> LogicalPlans.select(LogicalPlans.filter(input, filters), result.columns()),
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
      outputs = List.copyOf(PlanNodes.findColumns(LogicalPlans.concatenate(outputs, filters)));
      outputSize = outputSize.withRowCount(Math.max(outputSize.rowCount(), left.size().rowCount()));
    }
    return new JoinProblem(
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
        derivedKeys != null);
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
      residual.add(condition.predicate());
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
    return JoinProblem.Operand.ofComputed(key, expression, estimator.describe(expression));
  }

  private static Frontier addComputedKeys(JoinSet set, Map<Column, Expression> computedKeys) {
    if (computedKeys.isEmpty()) {
      return set.frontier();
    }
    List<Column> outputs = LogicalPlans.concatenate(set.columns(), computedKeys.keySet());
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
