package dev.trivet.sql.planner;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.ErrorCalls;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.PlanNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The part of {@link ErrorDeferral} for an aggregate. An error in any row or operand of a group
 * makes the group uncertain and is the value of all its calls, so only its keys can remove it. Rows
 * whose key fails form groups of their own, which stand for all groups that they might belong to.
 */
record AggregateDeferral(PlanContext context) {
  /**
   * The deferred predicates of {@code input} must be true on each row on which they do not fail.
   */
  Decorrelated deferAggregate(PlanNode.Aggregate aggregate, Decorrelated input) {
    List<Column> operands = List.copyOf(PredicatePullUp.findInputColumns(aggregate));
    List<Column> fallible =
        operands.stream()
            .filter(column -> ErrorDeferral.isDeferrable(input.rewrite(column)))
            .toList();
    List<Column> infallible =
        operands.stream().filter(column -> !fallible.contains(column)).toList();
    PlanNode plan = ErrorDeferral.computeColumns(input, infallible).plan();
    if (fallible.isEmpty() && input.predicates().isEmpty()) {
      return Decorrelated.of(
          new PlanNode.Aggregate(plan, aggregate.keys(), aggregate.calls(), false));
    }
    PlanBuilder builder = new PlanBuilder(context, plan);
    Map<Column, Column> renamed = new HashMap<>();
    Map<Column, Expression> definitions = new HashMap<>();
    List<Column> keys = new ArrayList<>(aggregate.keys());
    for (Column column : fallible) {
      Column value = builder.addColumn(ErrorValues.replaceWithNull(input.rewrite(column)));
      renamed.put(column, value);
      if (keys.remove(column)) {
        Column keyError = builder.addColumn(ErrorCalls.catchError(input.rewrite(column)));
        keys.addAll(List.of(value, keyError));
        definitions.put(column, ErrorCalls.raiseError(keyError, value));
      }
    }
    List<Expression> values =
        Plans.concatenate(input.predicates(), fallible.stream().map(input::rewrite).toList());
    Column rowError = builder.addColumn(ErrorValues.catchFirstError(values));
    Column groupError = context.allocate("group_error", DataType.TEXT);
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      Column output = context.allocateLike(call.output());
      renamed.put(call.output(), output);
      definitions.put(call.output(), ErrorCalls.raiseError(groupError, output));
      calls.add(ColumnRenamer.renameCall(call, column -> renamed.getOrDefault(column, column)));
    }
    calls.add(Plans.createAggregateCall(groupError, "min", List.of(rowError)));
    return new Decorrelated(
        new PlanNode.Aggregate(builder.getPlan(), keys, calls, false),
        keys.isEmpty() ? List.of() : ErrorValues.createRowCheck(groupError),
        definitions);
  }
}
