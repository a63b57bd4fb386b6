package dev.trivet.optimizer.rewrite;

import dev.trivet.expression.ConstantFolder;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Values;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Replaces an inner join with one row of constants, such as a common table expression of
 * parameters, by those constants. The join's condition becomes a filter, which can reach a scan.
 */
public final class ConstantJoins {
  private ConstantJoins() {}

  public static @Nullable PlanNode inlineConstants(PlanNode node) {
    if (!(node instanceof Join join) || join.type() != JoinType.INNER) {
      return null;
    }
    for (List<PlanNode> inputs : List.of(join.children(), join.children().reversed())) {
      Map<Column, Expression> constants = findConstantRow(inputs.getLast());
      if (constants != null) {
        Expression condition = Expressions.substitute(join.residual(), constants);
        return PlanNodes.defineColumns(
            PlanNodes.createFilter(inputs.getFirst(), Expressions.splitConjuncts(condition)),
            join.outputs(),
            constants);
      }
    }
    return null;
  }

  /** Returns the value of each output if {@code node} has exactly one row, or else null. */
  private static @Nullable Map<Column, Expression> findConstantRow(PlanNode node) {
    List<Expression> row =
        switch (node) {
          case Values values when values.rows().size() == 1 -> values.rows().getFirst();
          case Project project -> {
            Map<Column, Expression> input = findConstantRow(project.input());
            yield input == null ? null : PlanNodes.substituteAll(project.expressions(), input);
          }
          default -> null;
        };
    if (row == null) {
      return null;
    }
    List<Expression> folded = row.stream().map(ConstantFolder::fold).toList();
    return folded.stream().allMatch(Constant.class::isInstance)
        ? PlanNodes.mapByIndex(node.outputs(), folded)
        : null;
  }
}
