package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.PlanNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Derives the types that clients and CREATE TABLE AS see. As in PostgreSQL, only a table's column
 * or a cast declares a length, precision or scale. Those of other expressions are inferred bounds.
 */
final class DeclaredTypes {
  private final Typing typing;
  private final Set<Column> declaredColumns = new HashSet<>();

  private DeclaredTypes(Typing typing) {
    this.typing = typing;
  }

  static List<DataType> deriveTypes(PlanNode plan, List<Column> columns, Typing typing) {
    DeclaredTypes types = new DeclaredTypes(typing);
    types.visitNode(plan);
    return columns.stream()
        .map(column -> types.isDeclared(column) ? column.type() : column.type().withoutModifiers())
        .toList();
  }

  private void visitNode(PlanNode node) {
    node.children().forEach(this::visitNode);
    switch (node) {
      case PlanNode.Scan scan -> declaredColumns.addAll(scan.outputs());
      case PlanNode.Project project -> visitRows(node, List.of(project.expressions()), false);
      case PlanNode.Values values -> visitRows(node, values.rows(), false);
      case PlanNode.Expand expand -> visitRows(node, expand.projections(), true);
      case PlanNode.Union union -> {
        if (union.children().getFirst() instanceof PlanNode.Expand
            && union.children().getLast() instanceof PlanNode.Values emptySets) {
          visitRows(emptySets, emptySets.rows(), true);
        }
        visitRows(node, union.children().stream().map(PlanNode::outputs).toList(), false);
      }
      default -> {}
    }
  }

  private void visitRows(
      PlanNode node, List<? extends List<? extends Expression>> rows, boolean areGroupingSets) {
    for (int index = 0; index < node.outputs().size(); index++) {
      boolean isDeclared = true;
      for (List<? extends Expression> row : rows) {
        Expression value = row.get(index);
        boolean isOmittedGroupingKey =
            areGroupingSets && value instanceof Expression.Constant constant && constant.isNull();
        isDeclared &= isOmittedGroupingKey || isDeclared(value);
      }
      if (isDeclared) {
        declaredColumns.add(node.outputs().get(index));
      }
    }
  }

  /** A common type has modifiers only if no operand needs a cast, so each cast here is explicit. */
  private boolean isDeclared(Expression expression) {
    return switch (expression) {
      case Column column -> declaredColumns.contains(column);
      case Expression.Constant constant -> typing.hasDeclaredType(constant);
      case Expression.Cast _ -> true;
      case Expression.Case choice ->
          isDeclared(choice.otherwise()) && areDeclared(choice.results());
      case Expression.Coalesce coalesce -> areDeclared(coalesce.arguments());
      case Expression.Call call ->
          Set.of("greatest", "least").contains(call.function()) && areDeclared(call.arguments());
      default -> false;
    };
  }

  private boolean areDeclared(List<Expression> expressions) {
    return expressions.stream().allMatch(this::isDeclared);
  }
}
