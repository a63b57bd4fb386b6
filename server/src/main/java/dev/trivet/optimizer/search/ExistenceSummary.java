package dev.trivet.optimizer.search;

import dev.trivet.columnar.DataType;
import dev.trivet.optimizer.estimate.JoinGraph;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Groups the right side of a join that only asks whether a row has a match. */
final class ExistenceSummary {
  private static final Set<JoinType> EXISTENCE_TYPES =
      Set.of(JoinType.SEMI, JoinType.ANTI, JoinType.MARK);
  private static final Set<String> INEQUALITIES = Set.of("<", "<=", ">", ">=", "<>");

  private ExistenceSummary() {}

  /**
   * Returns an aggregate of {@code input} that the same left rows match, or null for another join.
   */
  static JoinGraph.@Nullable Input summarize(JoinGraph.Input input, ColumnAllocator allocator) {
    JoinGraph.DependentJoin join = input.dependentJoin();
    if (join == null || !EXISTENCE_TYPES.contains(join.type())) {
      return null;
    }
    PlanNode rows = input.node();
    List<JoinGraph.Condition> conditions = new ArrayList<>(join.conditions());
    List<AggregateCall> calls = new ArrayList<>();
    for (int index = 0; index < conditions.size() && calls.isEmpty(); index++) {
      Expression predicate = conditions.get(index).predicate();
      Column compared = findComparedColumn(predicate, rows);
      if (compared != null) {
        // An inequality holds for some row of a group exactly if it holds for the minimum or the
        // maximum.
        List<Expression> tests = new ArrayList<>();
        for (String function : List.of("min", "max")) {
          Column extreme = allocator.allocate(function, compared.type());
          calls.add(
              new AggregateCall(extreme, function, List.of(compared), false, null, List.of()));
          tests.add(Expressions.substitute(predicate, Map.of(compared, extreme)));
        }
        conditions.set(
            index,
            new JoinGraph.Condition(new Expression.Or(tests), conditions.get(index).mask(), null));
      }
    }
    List<Column> keys =
        findReadOutputs(conditions.stream().map(JoinGraph.Condition::predicate).toList(), rows);
    return new JoinGraph.Input(
        new Aggregate(rows, keys, calls, false),
        new JoinGraph.DependentJoin(join.type(), conditions, join.requiredMask(), join.mark()));
  }

  /**
   * Returns the output of {@code rows} that an inequality compares with a value of the left side,
   * or null.
   */
  private static @Nullable Column findComparedColumn(Expression predicate, PlanNode rows) {
    if (!(predicate instanceof Call call) || !INEQUALITIES.contains(call.function())) {
      return null;
    }
    List<Expression> operands =
        call.arguments().stream()
            .filter(operand -> !findReadOutputs(List.of(operand), rows).isEmpty())
            .toList();
    return operands.size() == 1
            && operands.getFirst() instanceof Column column
            && column.type().isOrderedLong()
            && !column.type().equals(DataType.BOOLEAN)
        ? column
        : null;
  }

  static List<Column> findReadOutputs(List<Expression> expressions, PlanNode node) {
    return PlanNodes.findColumns(expressions).stream().filter(node.outputs()::contains).toList();
  }
}
