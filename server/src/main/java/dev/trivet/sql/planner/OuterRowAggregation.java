package dev.trivet.sql.planner;

import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.SortKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Computes a correlated aggregate without a domain, by grouping the join on the outer row. */
final class OuterRowAggregation {
  private OuterRowAggregation() {}

  /**
   * Adds the outputs of {@code calls} on {@code input}, which reads {@code correlated}, to {@code
   * outer}.
   */
  static void addAggregates(
      PlanBuilder outer, List<Column> correlated, Decorrelated input, List<AggregateCall> calls) {
    PlanContext context = outer.getContext();
    // The number keeps duplicate outer rows in separate groups.
    PlanNode numbered = Plans.rank(context, outer.getPlan(), "row_number", correlated, List.of());
    Column matched = context.allocate("matched", Constant.TRUE.type());
    PlanNode joined =
        Plans.join(
            JoinType.LEFT,
            numbered,
            Plans.extend(input.plan(), List.of(matched), List.of(Constant.TRUE)),
            input.getConditionWith(Constant.TRUE));

    // Every operand is NULL without a match, so a call's own filter rejects that row too.
    Map<Column, Expression> definitions = new HashMap<>(input.definitions());
    definitions.replaceAll((_, value) -> Conditions.nullUnless(matched, value));
    List<Column> operands = new ArrayList<>();
    List<AggregateCall> filteredCalls = new ArrayList<>();
    for (AggregateCall call : calls) {
      Column filter = Objects.requireNonNullElse(call.filter(), matched);
      operands.addAll(call.arguments());
      operands.add(filter);
      call.order().stream().map(SortKey::column).forEach(operands::add);
      filteredCalls.add(
          new AggregateCall(
              call.output(),
              call.function(),
              call.arguments(),
              call.distinct(),
              filter,
              call.order()));
    }
    PlanNode rows =
        ErrorDeferral.computeColumns(new Decorrelated(joined, List.of(), definitions), operands)
            .plan();
    outer.setPlan(new PlanNode.Aggregate(rows, numbered.outputs(), filteredCalls, false));
  }
}
