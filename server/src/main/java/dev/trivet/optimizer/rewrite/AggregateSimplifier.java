package dev.trivet.optimizer.rewrite;

import dev.trivet.columnar.DataType;
import dev.trivet.execution.aggregation.AggregateFunctions;
import dev.trivet.execution.aggregation.Decomposition;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Domains;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.SortKey;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives an aggregate as few states as possible. An average becomes a sum and a count, a count of a
 * column without NULLs becomes {@code count(*)}, and equal calls are computed once.
 */
public final class AggregateSimplifier {
  private final ColumnAllocator allocator;
  private final Domains domains = new Domains();

  private record CallKey(
      String function,
      List<Column> arguments,
      @Nullable Column filter,
      List<SortKey> order,
      DataType type) {
    static CallKey of(AggregateCall call) {
      return new CallKey(
          call.function(), call.arguments(), call.filter(), call.order(), call.output().type());
    }
  }

  private AggregateSimplifier(ColumnAllocator allocator) {
    this.allocator = allocator;
  }

  /** The plan must have no DISTINCT call. */
  public static PlanNode simplifyAggregates(PlanNode root, RuleContext context) {
    return PlanNodes.transformBottomUp(
        root, new AggregateSimplifier(context.getAllocator())::rewriteNode);
  }

  private PlanNode rewriteNode(PlanNode node) {
    if (!(node instanceof Aggregate aggregate)) {
      return node;
    }
    Map<CallKey, AggregateCall> calls = new LinkedHashMap<>();
    Map<Column, Expression> definitions = new HashMap<>();
    for (AggregateCall call : aggregate.calls()) {
      definitions.put(
          call.output(),
          call.function().equals("avg")
              ? addAverage(call, aggregate.input(), calls)
              : addCall(call, aggregate.input(), calls));
    }
    Aggregate simplified =
        new Aggregate(
            aggregate.input(), aggregate.keys(), List.copyOf(calls.values()), aggregate.partial());
    return PlanNodes.defineColumns(simplified, aggregate.outputs(), definitions);
  }

  /** Over all rows of a group, the partial calls of an average are already its final values. */
  private Expression addAverage(
      AggregateCall call, PlanNode input, Map<CallKey, AggregateCall> calls) {
    Decomposition steps = AggregateFunctions.decompose(call, allocator).orElseThrow();
    List<Column> totals =
        steps.partialCalls().stream().map(part -> addCall(part, input, calls)).toList();
    return Expressions.substitute(
        steps.result(),
        PlanNodes.mapByIndex(
            steps.finalCalls().stream().map(AggregateCall::output).toList(), totals));
  }

  /** Returns the column that holds the result of {@code call}. */
  private Column addCall(AggregateCall call, PlanNode input, Map<CallKey, AggregateCall> calls) {
    boolean countsAllRows =
        call.function().equals("count")
            && call.arguments().stream().noneMatch(argument -> isNullable(argument, input));
    AggregateCall simplified =
        countsAllRows
            ? new AggregateCall(call.output(), "count", List.of(), false, call.filter(), List.of())
            : call;
    return calls.computeIfAbsent(CallKey.of(simplified), _ -> simplified).output();
  }

  private boolean isNullable(Column column, PlanNode input) {
    return domains.deriveFields(input).get(column.findIndex(input.outputs())).domain().nullable();
  }
}
