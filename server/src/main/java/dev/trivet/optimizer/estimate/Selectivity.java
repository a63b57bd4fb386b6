package dev.trivet.optimizer.estimate;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.function.SaturatingDateCasts;
import dev.trivet.optimizer.rewrite.Predicates;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.And;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Case;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expression.Coalesce;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expression.InList;
import dev.trivet.plan.Expression.Or;
import dev.trivet.plan.Expressions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Estimates the fraction of rows that satisfy a predicate, where there is no sample to test. */
final class Selectivity {
  private static final double RANGE_SELECTIVITY = 1.0 / 3;
  private static final double MIN_RANGE_SELECTIVITY = 0.05;
  private static final int INTEGRATION_STEP_COUNT = 16;
  private static final double PATTERN_SELECTIVITY = 0.1;
  private static final double MIN_CASE_ARM_FRACTION = 0.1;
  private static final double UNKNOWN_SELECTIVITY = 0.5;

  /**
   * Computed values such as counts and differences repeat far more than their distinct counts
   * suggest.
   */
  static final double MIN_GUESSED_SELECTIVITY = 0.1;

  /** Distinct counts are sketches; a key space is larger than another only beyond this ratio. */
  private static final double KEY_SPACE_TOLERANCE = 1.1;

  private final Function<Column, ColumnEstimate> columns;

  /** Gives the distinct values of an expression that a sample shows to have few; else infinity. */
  private final ToDoubleFunction<Expression> sampledCounts;

  Selectivity(
      Function<Column, ColumnEstimate> columns, ToDoubleFunction<Expression> sampledCounts) {
    this.columns = columns;
    this.sampledCounts = sampledCounts;
  }

  /**
   * Estimates a predicate that is no join key. Its conjuncts may be correlated, so only the most
   * selective one counts in full, and each further one with half the exponent of the previous.
   */
  double estimateFilter(Expression predicate) {
    double product = 1;
    double exponent = 1;
    for (double fraction :
        Expressions.splitConjuncts(predicate).stream()
            .mapToDouble(this::estimateConjunct)
            .sorted()
            .toArray()) {
      product *= Math.pow(fraction, exponent);
      exponent /= 2;
    }
    return product;
  }

  private double estimateConjunct(Expression conjunct) {
    Set<Column> read = Expressions.findColumns(conjunct);
    boolean isGuess =
        read.size() > 1
            || read.stream().map(columns).anyMatch(ColumnEstimate::isComputed)
            || (conjunct instanceof Call call
                && !call.arguments().stream()
                    .allMatch(operand -> operand instanceof Column || operand instanceof Constant));
    return Math.max(isGuess ? MIN_GUESSED_SELECTIVITY : 0, estimate(conjunct));
  }

  double estimate(Expression predicate) {
    return switch (predicate) {
      case Constant constant -> constant.equals(Constant.TRUE) ? 1 : 0;
      case And and ->
          and.arguments().stream()
              .mapToDouble(this::estimate)
              .reduce(1, (first, second) -> first * second);
      case Or or ->
          or.arguments().stream()
              .mapToDouble(this::estimate)
              .reduce(0, (first, second) -> first + second - first * second);
      case InList in -> Math.min(1, in.values().size() / describe(in.argument()).distinctCount());
      case Call call -> estimateCall(call);
      default -> UNKNOWN_SELECTIVITY;
    };
  }

  /** Returns the estimate of the values of {@code expression}. */
  ColumnEstimate describe(Expression expression) {
    return switch (expression) {
      case Column column -> columns.apply(column);
      case Cast cast when sampledCounts.applyAsDouble(cast) == Double.POSITIVE_INFINITY ->
          describe(cast.argument()).mapValues();
      case Call call
          when SaturatingDateCasts.isTimestampCall(call)
              && sampledCounts.applyAsDouble(call) == Double.POSITIVE_INFINITY ->
          describe(call.arguments().getFirst()).mapValues();
      case Coalesce coalesce ->
          ColumnEstimate.mergeAlternatives(
                  coalesce.arguments().stream().map(this::describe).toList())
              .withNullFraction(0);
      case Case choice -> describeCase(choice);
      default ->
          expression.type().equals(DataType.BOOLEAN)
              ? ColumnEstimate.ofDistinctCount(2)
              : describeFunction(expression);
    };
  }

  private ColumnEstimate describeCase(Case choice) {
    double resultCount =
        choice.results().stream().mapToDouble(result -> describe(result).distinctCount()).sum();
    return choice.otherwise() instanceof Constant constant && constant.isNull()
        ? ColumnEstimate.ofDistinctCount(resultCount)
            .withNullFraction(
                Math.clamp(
                    1 - estimate(new Or(choice.conditions())),
                    MIN_CASE_ARM_FRACTION,
                    1 - MIN_CASE_ARM_FRACTION))
        : ColumnEstimate.ofDistinctCount(
            resultCount + describe(choice.otherwise()).distinctCount());
  }

  /** A function has at most as many values as its arguments have combinations. */
  private ColumnEstimate describeFunction(Expression expression) {
    Map<Column, ColumnEstimate> arguments = new HashMap<>();
    Expressions.findColumns(expression)
        .forEach(column -> arguments.put(column, columns.apply(column)));
    double combinationCount =
        new Estimate(Estimator.MAX_ROW_COUNT, Estimator.MAX_ROW_COUNT, arguments)
            .countKeyCombinations(List.copyOf(arguments.keySet()));
    ColumnEstimate result =
        ColumnEstimate.ofDistinctCount(
            Math.min(combinationCount, sampledCounts.applyAsDouble(expression)));
    return result.withAverageLength(
        arguments.values().stream()
            .mapToDouble(ColumnEstimate::averageLength)
            .reduce(result.averageLength(), Math::max));
  }

  private double estimateCall(Call call) {
    return switch (call.function()) {
      case "=", "is_not_distinct_from" -> estimateEquality(call);
      case "<>" -> Math.max(UNKNOWN_SELECTIVITY, 1 - estimateEquality(call));
      case "<", "<=" -> estimateLessThan(call.arguments().getFirst(), call.arguments().getLast());
      case ">", ">=" -> estimateLessThan(call.arguments().getLast(), call.arguments().getFirst());
      case "not" -> Math.max(PATTERN_SELECTIVITY, 1 - estimate(call.arguments().getFirst()));
      // Above an outer join, the NULL fraction is itself an estimate.
      case "is_null" ->
          Math.max(MIN_GUESSED_SELECTIVITY, describe(call.arguments().getFirst()).nullFraction());
      case "like", "ilike" -> PATTERN_SELECTIVITY;
      default -> UNKNOWN_SELECTIVITY;
    };
  }

  /** Assumes that both operands are independent and uniform within their ranges. */
  private double estimateLessThan(Expression smaller, Expression larger) {
    ColumnEstimate.Range low = findRange(smaller);
    ColumnEstimate.Range high = findRange(larger);
    if (low == null || high == null) {
      return RANGE_SELECTIVITY;
    }
    double sum = 0;
    for (int step = 0; step < INTEGRATION_STEP_COUNT; step++) {
      double value =
          low.minimum() + (low.maximum() - low.minimum()) * (step + 0.5) / INTEGRATION_STEP_COUNT;
      sum += high.getOverlapFraction(new ColumnEstimate.Range(value, high.maximum()));
    }
    return Math.max(MIN_RANGE_SELECTIVITY, sum / INTEGRATION_STEP_COUNT);
  }

  private ColumnEstimate.@Nullable Range findRange(Expression expression) {
    if (expression instanceof Constant constant
        && constant.type().isOrderedLong()
        && constant.longValue() != null) {
      return new ColumnEstimate.Range(
          constant.longValue().doubleValue(), constant.longValue().doubleValue());
    }
    if (expression instanceof Call call
        && (call.function().equals("+") || call.function().equals("-"))) {
      ColumnEstimate.Range left = findRange(call.arguments().getFirst());
      ColumnEstimate.Range right = findRange(call.arguments().getLast());
      if (left == null || right == null) {
        return null;
      }
      return call.function().equals("+")
          ? new ColumnEstimate.Range(
              left.minimum() + right.minimum(), left.maximum() + right.maximum())
          : new ColumnEstimate.Range(
              left.minimum() - right.maximum(), left.maximum() - right.minimum());
    }
    return expression instanceof Column column ? columns.apply(column).range() : null;
  }

  private double estimateEquality(Call call) {
    if (call.arguments().getFirst() instanceof Column column) {
      for (ColumnEstimate.FrequentValue frequent : describe(column).frequentValues()) {
        if (frequent.value().equals(call.arguments().getLast())) {
          return frequent.fraction();
        }
      }
    }
    return 1
        / Math.max(
            describe(call.arguments().getFirst()).keySpaceSize(),
            describe(call.arguments().getLast()).keySpaceSize());
  }

  /**
   * A composite key has no more values than the table that it references has rows. That table is
   * the one with the larger key space or, if the two are equal, the smaller one.
   */
  double computeCompositeKeyFactor(
      List<Predicates.Equality> keys, double leftRowCount, double rightRowCount) {
    if (keys.size() < 2) {
      return 1;
    }
    double leftKeySpace = 1;
    double rightKeySpace = 1;
    double independentKeySpace = 1;
    double largestKey = 1;
    for (Predicates.Equality key : keys) {
      double left = describe(key.left()).keySpaceSize();
      double right = describe(key.right()).keySpaceSize();
      leftKeySpace *= left;
      rightKeySpace *= right;
      independentKeySpace *= Math.max(left, right);
      largestKey = Math.max(largestKey, Math.max(left, right));
    }
    double referencedRowCount = Math.min(leftRowCount, rightRowCount);
    if (Math.max(leftKeySpace, rightKeySpace)
        > KEY_SPACE_TOLERANCE * Math.min(leftKeySpace, rightKeySpace)) {
      referencedRowCount = leftKeySpace > rightKeySpace ? leftRowCount : rightRowCount;
    }
    return Math.max(1, independentKeySpace / Math.max(referencedRowCount, largestKey));
  }
}
