package dev.trivet.optimizer.skew;

import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.optimizer.rewrite.SharedInputs;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Shared;
import dev.trivet.plan.WindowCall;
import java.util.List;

/** A further use of the rows of {@code original}, with new columns. */
record SharedCopy(PlanNode original, PlanNode node) {
  /**
   * Returns two uses of {@code input}, which each scan a table themselves if that is all it does.
   */
  static SharedCopy createPair(PlanNode input, ColumnAllocator allocator) {
    return SharedInputs.isCheapAndDeterministic(input)
        ? new SharedCopy(input, PlanNodes.copyPlan(input, allocator))
        : create(PlanNodes.createShared(input, allocator), allocator);
  }

  static SharedCopy create(Shared original, ColumnAllocator allocator) {
    return new SharedCopy(original, PlanNodes.copyReference(original, allocator));
  }

  Column renameColumn(Column column) {
    return node.outputs().get(column.findIndex(original.outputs()));
  }

  List<Column> renameColumns(List<Column> columns) {
    return columns.stream().map(this::renameColumn).toList();
  }

  /** Returns the rows that satisfy {@code predicate}, which reads the original columns. */
  PlanNode filterRows(Expression predicate) {
    return new Filter(
        node,
        Expressions.substitute(
            predicate, PlanNodes.mapByIndex(original.outputs(), node.outputs())));
  }

  /** Returns {@code call} over the new columns. */
  WindowCall renameCall(WindowCall call, Column output) {
    return new WindowCall(
        output,
        call.function(),
        renameColumns(call.arguments()),
        call.filter() == null ? null : renameColumn(call.filter()),
        call.frame());
  }

  /** Returns the aggregate of {@code call} over the new columns, without its frame. */
  AggregateCall createTotal(WindowCall call, Column output) {
    WindowCall renamed = renameCall(call, output);
    return new AggregateCall(
        output, call.function(), renamed.arguments(), false, renamed.filter(), List.of());
  }
}
