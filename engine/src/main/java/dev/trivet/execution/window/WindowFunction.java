package dev.trivet.execution.window;

import dev.trivet.columnar.Vector;
import dev.trivet.plan.WindowCall;

/** Evaluates one call on every sorted row, in order. */
interface WindowFunction {
  static WindowFunction create(WindowCall call, SortedInput input) {
    return switch (call.function()) {
      case "lag", "lead", "first_value", "last_value", "nth_value" ->
          new ValueFunction(call, input);
      default ->
          WindowFunctions.isWindowFunction(call.function())
              ? new RankingFunction(call, input)
              : RunningTotal.tryCreate(call, input)
                  .orElseGet(() -> new SlidingAggregate(call, input));
    };
  }

  /** Computes the result at {@code current.row}. Row 0 starts a new batch. */
  void evaluateRow(CurrentRow current);

  /** Returns about the length of the result at {@code row} if it is a byte string, or else 0. */
  default long getResultBytes(int row) {
    return 0;
  }

  /** Returns the results of the batch, valid until the next one starts. */
  Vector getResults(int rowCount);
}
