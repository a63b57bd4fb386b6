package dev.trivet.execution.aggregation;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.value.Constants;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expression.Coalesce;
import dev.trivet.plan.Expression.Constant;
import java.util.ArrayList;
import java.util.List;

/**
 * Builds the {@link Decomposition} of one call.
 *
 * <p>Statistical functions exchange their state, moments or a sketch, as an opaque TEXT value,
 * through internal functions named {@code FUNCTION:FORM:STEP}. The form is {@code exact}, {@code
 * float} or {@code sketch}. Step {@code partial} turns rows into a state, {@code merge} combines
 * states, and {@code final} turns states into the result.
 */
final class Decomposer {
  private static final String EXACT_FORM = ":exact:";
  private static final String FLOAT_FORM = ":float:";
  private static final String SKETCH_FORM = ":sketch:";
  private static final String PARTIAL_STEP = "partial";
  private static final String MERGE_STEP = "merge";
  private static final String FINAL_STEP = "final";

  private final AggregateCall call;
  private final ColumnAllocator allocator;
  private final List<AggregateCall> partialCalls = new ArrayList<>();
  private final List<AggregateCall> finalCalls = new ArrayList<>();

  Decomposer(AggregateCall call, ColumnAllocator allocator) {
    this.call = call;
    this.allocator = allocator;
  }

  static String getBaseFunction(String function) {
    int separator = function.indexOf(':');
    return separator < 0 ? function : function.substring(0, separator);
  }

  /** Returns whether the argument of {@code function} is an encoded state. */
  static boolean readsState(String function) {
    return function.endsWith(":" + MERGE_STEP) || function.endsWith(":" + FINAL_STEP);
  }

  /** Returns whether the result of {@code function} is an encoded state. */
  static boolean writesState(String function) {
    return function.endsWith(":" + PARTIAL_STEP) || function.endsWith(":" + MERGE_STEP);
  }

  static boolean usesSketch(String function) {
    return getBaseFunction(function).equals("approx_count_distinct");
  }

  static boolean hasExactMoments(String function, DataType argumentType) {
    return readsState(function) ? function.contains(EXACT_FORM) : !argumentType.isFloatingPoint();
  }

  Decomposition decompose() {
    String function = call.function();
    DataType type = call.output().type();
    Expression result =
        switch (function) {
          case "count" ->
              new Coalesce(List.of(addSteps("count", type, "sum", type), Constant.ofLong(type, 0)));
          // A sum of reals is rounded once, however many steps it has.
          case "sum" ->
              addSteps("sum", type.equals(DataType.REAL) ? DataType.DOUBLE : type, "sum", type);
          case "min", "max", "any_value", "bool_and", "bool_or" ->
              addSteps(function, type, function, type);
          case "avg" -> decomposeAverage(type);
          default -> decomposeStatistic(function, type);
        };
    return new Decomposition(List.copyOf(partialCalls), List.copyOf(finalCalls), result);
  }

  private Expression decomposeAverage(DataType type) {
    DataType argumentType = call.arguments().getFirst().type();
    DataType sumType =
        argumentType.precision() > AggregateFunctions.MAX_SUMMED_PRECISION
            ? DataType.NUMERIC
            : requireNonNull(AggregateFunctions.findSumType(argumentType));
    Column sum = addSteps("sum", sumType, "sum", sumType);
    Column count = addSteps("count", DataType.BIGINT, "sum", DataType.BIGINT);
    // The sum is NULL where the count is 0, so the division cannot fail.
    DataType divisorType = type.equals(DataType.NUMERIC) ? type : DataType.DOUBLE;
    Expression dividend = sumType.equals(type) ? sum : new Cast(sum, type);
    if (type.isFloatingPoint()) {
      // The sum of negative zeros is negative, but their average is not.
      dividend = new Call("+", List.of(dividend, Constants.ofDouble(0)), type);
    }
    return new Call("/", List.of(dividend, new Cast(count, divisorType)), type);
  }

  private Expression decomposeStatistic(String function, DataType type) {
    String prefix = getBaseFunction(function) + getForm(function);
    return addSteps(
        prefix + (readsState(function) ? MERGE_STEP : PARTIAL_STEP),
        DataType.TEXT,
        prefix + (writesState(function) ? MERGE_STEP : FINAL_STEP),
        type);
  }

  private String getForm(String function) {
    if (usesSketch(function)) {
      return SKETCH_FORM;
    }
    return hasExactMoments(function, call.arguments().getFirst().type()) ? EXACT_FORM : FLOAT_FORM;
  }

  private Column addSteps(
      String partialFunction, DataType partialType, String finalFunction, DataType finalType) {
    Column partial = allocator.allocate(call.output().name(), partialType);
    Column result = allocator.allocate(call.output().name(), finalType);
    partialCalls.add(
        new AggregateCall(
            partial, partialFunction, call.arguments(), false, call.filter(), List.of()));
    finalCalls.add(
        new AggregateCall(result, finalFunction, List.of(partial), false, null, List.of()));
    return result;
  }
}
