package dev.trivet.execution.aggregation;

import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Expression;
import java.util.List;

/**
 * An aggregate call split into two steps. All output columns are new, and the final calls can be
 * decomposed again.
 *
 * @param partialCalls calls over the original input, with the original filter
 * @param finalCalls one call over the output of each partial call
 * @param result the original call's value, over the outputs of the final calls
 */
public record Decomposition(
    List<AggregateCall> partialCalls, List<AggregateCall> finalCalls, Expression result) {}
