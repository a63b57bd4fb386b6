package dev.trivet.execution.aggregation;

import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Aggregate calls as two steps.
 *
 * @param results the value of each original output, over the outputs of {@code finalCalls}
 */
public record SplitAggregates(
    List<AggregateCall> partialCalls,
    List<AggregateCall> finalCalls,
    Map<Column, Expression> results) {
  /** Returns null if one of {@code calls} needs all rows of a group at once. */
  public static @Nullable SplitAggregates split(
      List<AggregateCall> calls, ColumnAllocator allocator) {
    List<AggregateCall> partialCalls = new ArrayList<>();
    List<AggregateCall> finalCalls = new ArrayList<>();
    Map<Column, Expression> results = new HashMap<>();
    for (AggregateCall call : calls) {
      Decomposition steps = AggregateFunctions.decompose(call, allocator).orElse(null);
      if (steps == null) {
        return null;
      }
      partialCalls.addAll(steps.partialCalls());
      finalCalls.addAll(steps.finalCalls());
      results.put(call.output(), steps.result());
    }
    return new SplitAggregates(partialCalls, finalCalls, results);
  }
}
