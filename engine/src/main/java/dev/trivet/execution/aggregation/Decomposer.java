package dev.trivet.execution.aggregation;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.DataType;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.AggregateKind;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expression.Coalesce;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Intrinsic;
import dev.trivet.plan.MomentStep;
import dev.trivet.plan.SetFunction;
import java.util.ArrayList;
import java.util.List;

/**
 * Builds the {@link Decomposition} of one call.
 *
 * <p>Statistical functions exchange their moments as an opaque TEXT value, through internal
 * functions named {@code FUNCTION:FORM:STEP}. The form is {@code exact} or {@code float}. Step
 * {@code partial} turns rows into moments, {@code merge} combines moments, and {@code final} turns
 * moments into the result.
 */
final class Decomposer {

  /** The sum of wider values could exceed 38 digits although their average does not. */
  private static final int MAX_SUMMED_PRECISION = 24;

  private final AggregateCall call;
  private final ColumnAllocator allocator;
  private final List<AggregateCall> partialCalls = new ArrayList<>();
  private final List<AggregateCall> finalCalls = new ArrayList<>();

  Decomposer(AggregateCall call, ColumnAllocator allocator) {
    this.call = call;
    this.allocator = allocator;
  }

  Decomposition decompose() {
    SetFunction function = call.function();
    DataType type = call.output().type();
    Expression result =
        switch (function) {
          case AggregateKind.COUNT ->
              new Coalesce(
                  List.of(
                      addSteps(AggregateKind.COUNT, type, AggregateKind.SUM, type),
                      Constant.ofLong(type, 0)));
          case AggregateKind.SUM,
              AggregateKind.MIN,
              AggregateKind.MAX,
              AggregateKind.ANY_VALUE,
              AggregateKind.BOOL_AND,
              AggregateKind.BOOL_OR ->
              addSteps(function, type, function, type);
          case AggregateKind.AVG -> decomposeAverage(type);
          default -> decomposeStatistic(function, type);
        };
    return new Decomposition(List.copyOf(partialCalls), List.copyOf(finalCalls), result);
  }

  private Expression decomposeAverage(DataType type) {
    DataType argumentType = call.arguments().getFirst().type();
    DataType sumType =
        argumentType.precision() > MAX_SUMMED_PRECISION
            ? DataType.NUMERIC
            : requireNonNull(AggregateFunctions.findSumType(argumentType));
    Column sum = addSteps(AggregateKind.SUM, sumType, AggregateKind.SUM, sumType);
    Column count =
        addSteps(AggregateKind.COUNT, DataType.BIGINT, AggregateKind.SUM, DataType.BIGINT);
    // The sum is NULL where the count is 0, so the division cannot fail.
    DataType divisorType = type.equals(DataType.NUMERIC) ? type : DataType.DOUBLE;
    Expression dividend = sumType.equals(type) ? sum : new Cast(sum, type);
    return new Call(Intrinsic.DIVIDE, List.of(dividend, new Cast(count, divisorType)), type);
  }

  private Expression decomposeStatistic(SetFunction function, DataType type) {
    MomentStep step = MomentStep.of(function, call.arguments().getFirst().type());
    return addSteps(step.getFirstPart(), DataType.TEXT, step.getSecondPart(), type);
  }

  private Column addSteps(
      SetFunction partialFunction,
      DataType partialType,
      SetFunction finalFunction,
      DataType finalType) {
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
