package dev.trivet.optimizer.estimate;

import dev.trivet.optimizer.rewrite.Predicates;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Shared;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the join of any set of a graph's inputs. The row count is a product of one factor per
 * input, key class and condition, so it does not depend on the join order.
 */
public final class JoinEstimator {
  /** An estimate of more output rows for each input row is among the least reliable. */
  public static final double MAX_TRUSTED_FAN_OUT = 2;

  private static final double PESSIMISTIC_FACTOR = 8;
  private static final Set<String> ORDER_COMPARISONS = Set.of("<", "<=", ">", ">=");
  private static final double MIN_ANTI_JOIN_FRACTION = 0.1;
  private static final double MAX_MATCHED_FRACTION = 0.999;

  private final JoinGraph graph;
  private final List<Estimate> inputs;
  private final JoinCorrections corrections;
  private final UniqueKeyJoins uniqueKeys;
  private final Map<Long, Double> rowCounts = new HashMap<>();
  private final Map<Column, Long> computedColumnMasks = new HashMap<>();
  private final Map<List<Expression>, Double> combinationCounts = new HashMap<>();
  private final JoinCycles cycles;
  private final KeyRanges keyRanges;
  private final Estimate allColumns;
  private final Selectivity selectivity;
  private final double[] inputFactors;
  private final double[] conditionFactors;

  /**
   * For two inputs that share several keys, how much more often they match than independent keys
   * would.
   */
  private final double[][] compositeKeyFactors;

  JoinEstimator(
      JoinGraph graph,
      List<Estimate> plainInputs,
      JoinCorrections corrections,
      UniqueKeyJoins uniqueKeys,
      ToDoubleFunction<Expression> sampledCounts) {
    this.corrections = corrections;
    this.uniqueKeys = uniqueKeys;
    this.graph = graph;
    inputs = corrections.correctInputs(plainInputs);
    Map<Column, ColumnEstimate> columns = new HashMap<>();
    Map<Column, Integer> packedBits = new HashMap<>();
    for (int index = 0; index < inputs.size(); index++) {
      columns.putAll(inputs.get(index).columns());
      packedBits.putAll(inputs.get(index).packedBits());
      JoinGraph.DependentJoin join = graph.inputs().get(index).dependentJoin();
      if (join != null && join.mark() != null) {
        columns.put(join.mark(), ColumnEstimate.ofDistinctCount(2));
        packedBits.put(join.mark(), 1);
      }
    }
    graph.keyClasses().forEach(keyClass -> restrictKeySpaces(keyClass, columns));
    allColumns =
        new Estimate(Estimator.MAX_ROW_COUNT, Estimator.MAX_ROW_COUNT, columns, packedBits);
    keyRanges = new KeyRanges(graph, allColumns);
    cycles = new JoinCycles(graph, uniqueKeys, allColumns);
    selectivity = new Selectivity(allColumns::getColumn, sampledCounts);
    inputFactors =
        IntStream.range(0, inputs.size()).mapToDouble(this::computeInputFactor).toArray();
    compositeKeyFactors = new double[inputs.size()][];
    Arrays.setAll(
        compositeKeyFactors,
        index ->
            IntStream.range(0, index)
                .mapToDouble(other -> computeCompositeKeyFactor(index, other))
                .toArray());
    markUnmatchedRows(columns);
    conditionFactors =
        graph.conditions().stream().mapToDouble(this::estimateConditionFactor).toArray();
    corrections.computeFactors(this::multiplyFactors, inputs);
  }

  public JoinGraph getGraph() {
    return graph;
  }

  /** Adds a column of {@code bitCount} packed bits, which one input computes before any join. */
  public void defineColumn(Column column, Expression definition, int bitCount) {
    computedColumnMasks.put(column, graph.getMask(Expressions.findColumns(definition)));
    allColumns.packedBits().put(column, bitCount);
    allColumns.columns().put(column, describe(definition));
  }

  /** Like {@link JoinGraph#getMask(Column)}, also for the columns of {@link #defineColumn}. */
  public long getInputMask(Column column) {
    Long mask = computedColumnMasks.get(column);
    return mask == null ? graph.getMask(column) : mask;
  }

  /** Returns the estimate of the values of {@code expression} in the inputs, before any join. */
  public ColumnEstimate describe(Expression expression) {
    return selectivity.describe(expression);
  }

  /** Returns the range of {@code column} in the join of {@code mask}, or null if it is unknown. */
  public ColumnEstimate.@Nullable Range findRange(Column column, long mask) {
    return keyRanges.findRange(column, mask);
  }

  public RowSize estimateSize(long mask, List<Column> columns) {
    return allColumns.getSize(columns).withRowCount(estimateRowCount(mask));
  }

  public double estimateRowCount(long mask) {
    Double rowCount = rowCounts.get(mask);
    if (rowCount == null) {
      rowCount =
          Math.clamp(multiplyFactors(mask) * corrections.getFactor(mask), 1, findMaxRowCount(mask));
      rowCounts.put(mask, rowCount);
    }
    return rowCount;
  }

  /**
   * A join by a unique key has at most the rows of its other side, unless a run has counted more.
   */
  private double findMaxRowCount(long mask) {
    long rest =
        mask & ~uniqueKeys.findLookupInput(mask, mask & ~corrections.findCorrectedInputs(mask));
    return rest != mask && graph.isComplete(rest)
        ? estimateRowCount(rest)
        : Estimator.MAX_ROW_COUNT;
  }

  /**
   * Returns the rows of a join that is estimated at {@code rowCount}, if the filters on its inputs
   * turn out to be correlated. Joins by key do not exceed their largest input, which bounds the
   * error.
   */
  public double estimatePessimisticRowCount(long mask, double rowCount) {
    if (corrections.isMeasured(mask)) {
      return rowCount;
    }
    double largestInput = 0;
    for (long rest = mask; rest != 0; rest &= rest - 1) {
      int index = Long.numberOfTrailingZeros(rest);
      Estimate input = inputs.get(index);
      boolean isGuessed =
          !corrections.isMeasured(1L << index) && endsInFilter(graph.inputs().get(index).node());
      largestInput =
          Math.max(largestInput, isGuessed ? input.unfilteredRowCount() : input.rowCount());
    }
    return Math.max(rowCount, Math.min(largestInput, PESSIMISTIC_FACTOR * rowCount));
  }

  /** No sample has tested a filter that is not part of a scan. */
  private static boolean endsInFilter(PlanNode node) {
    return node instanceof Project project ? endsInFilter(project.input()) : node instanceof Filter;
  }

  private double multiplyFactors(long mask) {
    if (Long.bitCount(mask) == 1) {
      return inputs.get(Long.numberOfTrailingZeros(mask)).rowCount();
    }
    // Logarithms, because the product of 64 row counts overflows before the keys divide it.
    double logRowCount = Math.log(cycles.getFactor(mask));
    for (long rest = mask; rest != 0; rest &= rest - 1) {
      int index = Long.numberOfTrailingZeros(rest);
      logRowCount += Math.log(inputFactors[index] * getCompositeKeyFactor(index, mask));
    }
    for (JoinGraph.KeyClass keyClass : graph.keyClasses()) {
      if (Long.bitCount(keyClass.mask() & mask) > 1) {
        logRowCount += getLogSelectivity(keyClass, mask);
      }
    }
    for (int index = 0; index < conditionFactors.length; index++) {
      logRowCount +=
          graph.isEvaluated(graph.conditions().get(index), mask)
              ? Math.log(conditionFactors[index])
              : 0;
    }
    return Math.clamp(Math.exp(logRowCount), 1 / Estimator.MAX_ROW_COUNT, Estimator.MAX_ROW_COUNT);
  }

  /**
   * Returns the distinct values of a key class that are left in the join of the inputs in {@code
   * mask}.
   */
  public double countDistinctKeys(JoinGraph.KeyClass keyClass, long mask) {
    double count = Double.POSITIVE_INFINITY;
    for (Column member : keyClass.members()) {
      if ((graph.getMask(member) & mask) != 0) {
        count = Math.min(count, describe(member).distinctCount());
      }
    }
    return count;
  }

  /**
   * Returns how many distinct combinations {@code keys} have in the join of the inputs in {@code
   * mask}.
   */
  public double countCombinations(List<Expression> keys, long mask) {
    return Math.min(
        combinationCounts.computeIfAbsent(keys, this::countPossibleCombinations),
        estimateRowCount(mask));
  }

  /** See {@link UniqueKeyJoins#hasRepeatedKeys}. */
  public boolean hasRepeatedKeys(List<Expression> keys, long mask) {
    return uniqueKeys.hasRepeatedKeys(keys, mask, allColumns);
  }

  private double countPossibleCombinations(List<Expression> keys) {
    List<Column> columns =
        keys.stream().filter(Column.class::isInstance).map(Column.class::cast).toList();
    double count = allColumns.countKeyCombinations(columns);
    for (Expression key : keys) {
      count *= key instanceof Column ? 1 : describe(key).distinctCount();
    }
    return count;
  }

  /** Returns the estimate of the join of all inputs, with all of their columns. */
  Estimate estimateResult() {
    Map<Column, ColumnEstimate> columns = new HashMap<>(allColumns.columns());
    for (JoinGraph.KeyClass keyClass : graph.keyClasses()) {
      double distinctCount = countDistinctKeys(keyClass, graph.getFullMask());
      keyClass
          .members()
          .forEach(
              member ->
                  columns.put(
                      member,
                      describe(member).limitDistinctCount(distinctCount).withNullFraction(0)));
    }
    for (int index = 0; index < inputs.size(); index++) {
      for (Predicates.Equality key : graph.findSemiJoinKeys(1L << index)) {
        if (key.left() instanceof Column column) {
          columns.computeIfPresent(
              column,
              (_, estimate) -> estimate.limitDistinctCount(describe(key.right()).distinctCount()));
        }
      }
    }
    uniqueKeys.recordDependencies(columns);
    double rowCount = estimateRowCount(graph.getFullMask());
    double largestInput =
        inputs.stream().mapToDouble(Estimate::unfilteredRowCount).max().orElseThrow();
    return new Estimate(rowCount, Math.max(rowCount, largestInput), columns);
  }

  /**
   * Joined rows often agree in time or price, which their ranges cannot show, so a comparison of
   * two inputs may pass nearly all of them. Too low an estimate costs more than too high a one.
   */
  private double estimateConditionFactor(JoinGraph.Condition condition) {
    Double keylessFraction =
        new KeylessJoins(graph, selectivity).estimateCondition(condition, graph.conditions());
    if (keylessFraction != null) {
      return keylessFraction;
    }
    boolean isKey = condition.operands() != null && Long.bitCount(condition.mask()) > 1;
    double fraction =
        isKey
            ? selectivity.estimate(condition.predicate())
            : selectivity.estimateFilter(condition.predicate());
    boolean comparesInputs =
        Long.bitCount(condition.mask()) > 1
            && condition.predicate() instanceof Expression.Call call
            && ORDER_COMPARISONS.contains(call.function());
    return comparesInputs ? Math.sqrt(fraction) : fraction;
  }

  /** The largest table of a key class is taken to reference the others. */
  private void restrictKeySpaces(JoinGraph.KeyClass keyClass, Map<Column, ColumnEstimate> columns) {
    Column referencing =
        Collections.max(
            keyClass.members(),
            Comparator.comparingDouble(member -> getInput(member).unfilteredRowCount()));
    ColumnEstimate.Range range = getInput(referencing).getColumn(referencing).range();
    for (Column member : keyClass.members()) {
      if (range != null && !member.equals(referencing)) {
        columns.put(member, getInput(member).getColumn(member).restrictKeySpace(range));
      }
      Integer sharedId = findSharedId(graph.getNodes(graph.getMask(member)).getFirst());
      if (sharedId != null
          && graph.getNodes(keyClass.mask()).stream()
                  .filter(node -> sharedId.equals(findSharedId(node)))
                  .count()
              > 1) {
        columns.put(member, getInput(member).getColumn(member).withRemainingKeys());
      }
    }
  }

  private static @Nullable Integer findSharedId(PlanNode node) {
    return switch (node) {
      case Shared shared -> shared.id();
      case Filter _, Project _ -> findSharedId(node.children().getFirst());
      default -> null;
    };
  }

  private Estimate getInput(Column column) {
    return inputs.get(Long.numberOfTrailingZeros(graph.getMask(column)));
  }

  /** The smallest key space is contained in the others, so each of those divides the row count. */
  private double getLogSelectivity(JoinGraph.KeyClass keyClass, long mask) {
    double logSelectivity = 0;
    double smallestKeySpace = Double.POSITIVE_INFINITY;
    for (Column member : keyClass.members()) {
      if ((graph.getMask(member) & mask) != 0) {
        ColumnEstimate column = describe(member);
        logSelectivity += Math.log((1 - column.nullFraction()) / column.countKeysInRange());
        smallestKeySpace = Math.min(smallestKeySpace, column.countKeysInRange());
      }
    }
    return logSelectivity + Math.log(smallestKeySpace);
  }

  private double getCompositeKeyFactor(int index, long mask) {
    double factor = 1;
    for (int other = 0; other < index; other++) {
      factor =
          (mask & (1L << other)) == 0
              ? factor
              : Math.max(factor, compositeKeyFactors[index][other]);
    }
    return factor;
  }

  private double computeCompositeKeyFactor(int first, int second) {
    return selectivity.computeCompositeKeyFactor(
        graph.findInnerKeys(1L << first, 1L << second),
        inputs.get(first).unfilteredRowCount(),
        inputs.get(second).unfilteredRowCount());
  }

  /** Returns what joining an input multiplies the row count by, before keys and conditions. */
  private double computeInputFactor(int index) {
    JoinGraph.DependentJoin join = graph.inputs().get(index).dependentJoin();
    if (join == null) {
      return inputs.get(index).rowCount();
    }
    Matches matches = estimateMatches(index, join);
    return switch (join.type()) {
      case SEMI -> matches.matchedFraction();
      case ANTI -> Math.max(MIN_ANTI_JOIN_FRACTION, 1 - matches.matchedFraction());
      case LEFT -> matches.countPerRow() + 1 - matches.matchedFraction();
      case FULL ->
          Math.max(
              matches.countPerRow(),
              1 + inputs.get(index).rowCount() / inputs.getFirst().rowCount());
      default -> 1;
    };
  }

  /** How many rows of a dependent input match a left row, and how many left rows have a match. */
  private record Matches(double countPerRow, double matchedFraction) {}

  private Matches estimateMatches(int index, JoinGraph.DependentJoin join) {
    Estimate input = inputs.get(index);
    List<Predicates.Equality> keys = new ArrayList<>();
    double countPerRow = input.rowCount();
    double coveredFraction = 1;
    for (JoinGraph.Condition condition : join.conditions()) {
      countPerRow *=
          Objects.requireNonNullElseGet(
              new KeylessJoins(graph, selectivity).estimateCondition(condition, join.conditions()),
              () -> selectivity.estimate(condition.predicate()));
      Predicates.Equality key = condition.findKey(join.requiredMask(), 1L << index);
      if (key != null) {
        keys.add(key);
        ColumnEstimate left = describe(key.left());
        ColumnEstimate right = describe(key.right());
        countPerRow *= 1 - left.nullFraction();
        coveredFraction *=
            (1 - left.nullFraction())
                * right.distinctCount()
                / Math.max(left.keySpaceSize(), right.keySpaceSize());
      }
    }
    double leftRowCount =
        IntStream.range(0, index)
            .filter(other -> JoinGraph.contains(join.requiredMask(), 1L << other))
            .mapToDouble(other -> inputs.get(other).unfilteredRowCount())
            .reduce(1, (first, second) -> first * second);
    double keyFactor =
        selectivity.computeCompositeKeyFactor(keys, leftRowCount, input.unfilteredRowCount());
    return new Matches(
        keyFactor * countPerRow, Math.min(1, keyFactor * Math.min(coveredFraction, countPerRow)));
  }

  private void markUnmatchedRows(Map<Column, ColumnEstimate> columns) {
    for (int index = 0; index < inputs.size(); index++) {
      JoinGraph.DependentJoin join = graph.inputs().get(index).dependentJoin();
      if (join != null && join.type() == JoinType.FULL) {
        inputs
            .getFirst()
            .columns()
            .forEach(
                (column, estimate) ->
                    columns.put(
                        column,
                        estimate.withNullFraction(
                            Math.max(1 - MAX_MATCHED_FRACTION, estimate.nullFraction()))));
      }
      if (join != null) {
        // Only a key that is expected to have NULLs keeps them from meeting on one task.
        double matchedFraction =
            Math.min(MAX_MATCHED_FRACTION, estimateMatches(index, join).matchedFraction());
        inputs
            .get(index)
            .columns()
            .forEach(
                (column, estimate) ->
                    columns.put(
                        column,
                        estimate.withNullFraction(
                            1 - matchedFraction * (1 - estimate.nullFraction()))));
      }
    }
  }
}
