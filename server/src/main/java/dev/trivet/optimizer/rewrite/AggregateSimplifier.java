package dev.trivet.optimizer.rewrite;

import dev.trivet.columnar.DataType;
import dev.trivet.execution.aggregation.AggregateFunctions;
import dev.trivet.execution.aggregation.Decomposition;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.AggregateKind;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Domains;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.SetFunction;
import dev.trivet.plan.SortKey;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives an aggregate as few states as possible. An average becomes a sum and a count, a count of a
 * column without NULLs or errors becomes {@code count(*)}, and equal calls are computed once.
 */
final class AggregateSimplifier {
  private final ColumnAllocator allocator;
  private final Domains domains = new Domains();

  private record CallKey(
      SetFunction function,
      List<Column> arguments,
      @Nullable Column filter,
      List<SortKey> order,
      DataType type) {
    static CallKey of(AggregateCall call) {
      return new CallKey(
          call.function(), call.arguments(), call.filter(), call.order(), call.output().type());
    }
  }

  AggregateSimplifier(ColumnAllocator allocator) {
    this.allocator = allocator;
  }

  /** The aggregate must have no DISTINCT call. */
  PlanNode rewrite(PlanNode node) {
    if (!(node instanceof Aggregate aggregate)) {
      return node;
    }
    Map<CallKey, AggregateCall> calls = new LinkedHashMap<>();
    Map<Column, Expression> definitions = new HashMap<>();
    Predicate<Column> isNeeded =
        column -> isNullable(column, aggregate.input()) || canFail(column, aggregate.input());
    for (AggregateCall call : aggregate.calls()) {
      definitions.put(
          call.output(),
          call.function() == AggregateKind.AVG
              ? addAverage(call, aggregate.input(), calls)
              : addCall(simplifyCount(call, isNeeded), calls));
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
        steps.partialCalls().stream()
            .map(part -> addCall(simplifyCount(part, column -> isNullable(column, input)), calls))
            .toList();
    return Expressions.substitute(
        steps.result(),
        PlanNodes.mapByIndex(
            steps.finalCalls().stream().map(AggregateCall::output).toList(), totals));
  }

  /** Returns the column that holds the result of {@code call}. */
  private static Column addCall(AggregateCall call, Map<CallKey, AggregateCall> calls) {
    return calls.computeIfAbsent(CallKey.of(call), _ -> call).output();
  }

  /** Arguments after the first are the fields of a row, which only DISTINCT has needed. */
  private static AggregateCall simplifyCount(AggregateCall call, Predicate<Column> isNeeded) {
    if (call.function() != AggregateKind.COUNT) {
      return call;
    }
    List<Column> arguments = call.arguments().stream().limit(1).filter(isNeeded).toList();
    return new AggregateCall(
        call.output(), AggregateKind.COUNT, arguments, false, call.filter(), List.of());
  }

  /**
   * Returns whether a projection in {@code plan} can raise an error while computing {@code column}.
   */
  private static boolean canFail(Column column, PlanNode plan) {
    if (plan instanceof PlanNode.Project project) {
      Expression value = project.expressions().get(column.findIndex(project.outputs()));
      return ExpressionErrors.canFail(value, plan.children())
          || Expressions.findColumns(value).stream()
              .anyMatch(operand -> canFail(operand, project.input()));
    }
    return plan.children().stream()
        .anyMatch(child -> child.outputs().contains(column) && canFail(column, child));
  }

  private boolean isNullable(Column column, PlanNode input) {
    return domains.deriveFields(input).get(column.findIndex(input.outputs())).domain().nullable();
  }
}
