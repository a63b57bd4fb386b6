package dev.trivet.execution.aggregation;

import dev.trivet.columnar.DataType;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import java.util.List;

/** Chooses the accumulator of a call. */
public final class Accumulators {
  private Accumulators() {}

  /** Creates an accumulator, without groups yet, over batches of {@code columns}. */
  public static Accumulator create(AggregateCall call, List<Column> columns) {
    if (call.distinct()) {
      throw new IllegalArgumentException("DISTINCT was not rewritten into grouping: " + call);
    }
    CallInput input = new CallInput(call, columns);
    if (call.function().equals("count")) {
      return new CountAccumulator(input);
    }
    DataType type = call.arguments().getFirst().type();
    DataType resultType = call.output().type();
    return switch (call.function()) {
      case "sum" -> createSum(input, type, resultType);
      case "min", "bool_and", "any_value" -> createExtreme(input, type, false);
      case "max", "bool_or" -> createExtreme(input, type, true);
      case "avg" -> new AverageAccumulator(input, call, columns);
      case "string_agg", "array_agg" ->
          new ReducingAccumulator<>(input, resultType, new Reducers.Concatenation(call));
      default -> createStatistic(input, call.function(), type, resultType);
    };
  }

  private static Accumulator createSum(CallInput input, DataType type, DataType resultType) {
    return switch (type.kind()) {
      case REAL, DOUBLE -> new FloatSumAccumulator(input, resultType);
      case NUMERIC -> new NumericSumAccumulator(input, resultType);
      case INTERVAL -> new ReducingAccumulator<>(input, resultType, new Reducers.IntervalSum());
      default -> new ExactSumAccumulator(input, type, resultType);
    };
  }

  private static Accumulator createExtreme(CallInput input, DataType type, boolean isMaximum) {
    return type.isLong()
        ? new LongExtremeAccumulator(input, type, isMaximum)
        : new BytesExtremeAccumulator(input, type, isMaximum);
  }

  private static Accumulator createStatistic(
      CallInput input, String function, DataType type, DataType resultType) {
    if (Decomposer.usesSketch(function)) {
      return new DistinctSketchAccumulator(input, function, type, resultType);
    }
    if (!Decomposer.hasExactMoments(function, type)) {
      return new FloatMomentsAccumulator(input, function, resultType);
    }
    return type.isLong()
        ? new ExactMomentsAccumulator(input, function, type, resultType)
        : new ReducingAccumulator<>(
            input, resultType, new ExactMoments.MomentReducer(function, type));
  }
}
