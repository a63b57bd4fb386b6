package dev.trivet.optimizer.estimate;

import dev.trivet.columnar.DataType;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.And;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Case;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expression.InList;
import dev.trivet.plan.Expression.Or;
import dev.trivet.plan.Expressions;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Estimates the fraction of rows that satisfy a predicate, where there is no sample to test. */
final class Selectivity {
  private static final double RANGE_SELECTIVITY = 1.0 / 3;
  private static final double MIN_RANGE_SELECTIVITY = 0.05;
  private static final int INTEGRATION_STEP_COUNT = 16;
  private static final double PATTERN_SELECTIVITY = 0.1;
  private static final double UNKNOWN_SELECTIVITY = 0.5;

  private final Function<Column, ColumnEstimate> columns;

  /** Gives the distinct values of an expression that a sample shows to have few; else infinity. */
  private final ToDoubleFunction<Expression> sampledCounts;

  Selectivity(
      Function<Column, ColumnEstimate> columns, ToDoubleFunction<Expression> sampledCounts) {
    this.columns = columns;
    this.sampledCounts = sampledCounts;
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
      case Cast cast -> ColumnEstimate.ofDistinctCount(describe(cast.argument()).distinctCount());
      case Case choice ->
          ColumnEstimate.ofDistinctCount(
              describe(choice.otherwise()).distinctCount()
                  + choice.results().stream()
                      .mapToDouble(result -> describe(result).distinctCount())
                      .sum());
      default ->
          ColumnEstimate.ofDistinctCount(
              expression.type().equals(DataType.BOOLEAN) ? 2 : countInputCombinations(expression));
    };
  }

  private double countInputCombinations(Expression expression) {
    double count = 1;
    for (Column column : Expressions.findColumns(expression)) {
      count *= columns.apply(column).distinctCount();
    }
    return Math.min(
        Math.min(count, sampledCounts.applyAsDouble(expression)), Estimator.MAX_ROW_COUNT);
  }

  private double estimateCall(Call call) {
    return switch (call.function()) {
      case "=", "is_not_distinct_from" -> estimateEquality(call);
      case "<>" -> Math.max(UNKNOWN_SELECTIVITY, 1 - estimateEquality(call));
      case "<", "<=" -> estimateLessThan(call.arguments().getFirst(), call.arguments().getLast());
      case ">", ">=" -> estimateLessThan(call.arguments().getLast(), call.arguments().getFirst());
      case "not" -> Math.max(PATTERN_SELECTIVITY, 1 - estimate(call.arguments().getFirst()));
      case "is_null" -> describe(call.arguments().getFirst()).nullFraction();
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
    return 1
        / Math.max(
            describe(call.arguments().getFirst()).keySpaceSize(),
            describe(call.arguments().getLast()).keySpaceSize());
  }
}
