package dev.trivet.optimizer.rewrite;

import static java.util.Objects.requireNonNull;

import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Shared;
import dev.trivet.plan.Plans;
import dev.trivet.plan.WindowCall;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A further use of the rows of {@code original}, with new columns. */
public record SharedCopy(PlanNode original, PlanNode node) {
  /** {@code original} must be repeatable. Its shared inputs keep their estimates. */
  public static SharedCopy create(PlanNode original, ColumnAllocator allocator) {
    Map<Integer, PlanNode> inputs = new HashMap<>();
    Plans.findNodes(original, Shared.class)
        .forEach(use -> inputs.putIfAbsent(use.id(), use.input()));
    return new SharedCopy(original, restoreInputs(PlanNodes.copyPlan(original, allocator), inputs));
  }

  private static PlanNode restoreInputs(PlanNode copy, Map<Integer, PlanNode> inputs) {
    if (!(copy instanceof Shared use)) {
      return PlanNodes.mapChildren(copy, child -> restoreInputs(child, inputs));
    }
    PlanNode input = requireNonNull(inputs.get(use.id()));
    return new Shared(use.id(), new Project(input, use.outputs(), List.copyOf(input.outputs())));
  }

  public Column renameColumn(Column column) {
    return node.outputs().get(column.findIndex(original.outputs()));
  }

  public List<Column> renameColumns(List<Column> columns) {
    return columns.stream().map(this::renameColumn).toList();
  }

  /** Returns the rows that satisfy {@code predicate}, which reads the original columns. */
  public PlanNode filterRows(Expression predicate) {
    return new Filter(node, renameExpression(predicate));
  }

  public Expression renameExpression(Expression expression) {
    return Expressions.substitute(
        expression, PlanNodes.mapByIndex(original.outputs(), node.outputs()));
  }

  /** Returns {@code call} over the new columns. */
  public WindowCall renameCall(WindowCall call, Column output) {
    return new WindowCall(
        output,
        call.function(),
        renameColumns(call.arguments()),
        call.filter() == null ? null : renameColumn(call.filter()),
        call.frame());
  }

  /** Returns the aggregate of {@code call} over the new columns, without its frame. */
  public AggregateCall createTotal(WindowCall call, Column output) {
    WindowCall renamed = renameCall(call, output);
    return new AggregateCall(
        output, call.function(), renamed.arguments(), false, renamed.filter(), List.of());
  }
}
