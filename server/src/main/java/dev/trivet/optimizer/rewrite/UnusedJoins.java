package dev.trivet.optimizer.rewrite;

import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Expand;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Shared;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.PlanNode.Union;
import dev.trivet.plan.PlanNode.Window;
import dev.trivet.sql.planner.PlanProperties;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Removes a LEFT join whose right columns nothing reads. It only repeats left rows, so it can go if
 * each has at most one match, or if no later operator counts the repetitions.
 */
public final class UnusedJoins {
  private final SharedRewrites sharedRewrites = new SharedRewrites();

  private UnusedJoins() {}

  /** The columns of {@code root} must be pruned. */
  public static PlanNode removeJoins(PlanNode root) {
    return new UnusedJoins().rewriteNode(root, false);
  }

  /** With {@code ignoresDuplicates}, the result needs only the same set of rows. */
  private PlanNode rewriteNode(PlanNode node, boolean ignoresDuplicates) {
    if (node instanceof Join join
        && join.type() == JoinType.LEFT
        && Collections.disjoint(Set.copyOf(join.outputs()), join.right().outputs())
        && (ignoresDuplicates || hasAtMostOneMatch(join))) {
      return PlanNodes.selectColumns(rewriteNode(join.left(), ignoresDuplicates), join.outputs());
    }
    boolean inputsIgnoreDuplicates =
        switch (node) {
          case Aggregate aggregate ->
              aggregate.calls().stream().allMatch(UnusedJoins::ignoresDuplicates);
          // A scalar subquery fails on a second row.
          case Join join when join.type() == JoinType.SINGLE -> false;
          case Join _, Filter _, Project _, Expand _, Union _ ->
              ignoresDuplicates && PlanProperties.isOperatorRepeatable(node);
          default -> false;
        };
    return sharedRewrites.mapChildren(node, child -> rewriteNode(child, inputsIgnoreDuplicates));
  }

  private static boolean ignoresDuplicates(AggregateCall call) {
    return call.distinct() || DistinctAggregates.DUPLICATE_INSENSITIVE.contains(call.function());
  }

  private static boolean hasAtMostOneMatch(Join join) {
    Set<Column> leftColumns = Set.copyOf(join.left().outputs());
    Set<Column> fixedColumns = new HashSet<>();
    for (Expression conjunct : Expressions.splitConjuncts(join.residual())) {
      Predicates.Equality equality = Predicates.findEquality(conjunct);
      if (equality != null) {
        List<Expression> operands = List.of(equality.left(), equality.right());
        for (List<Expression> pair : List.of(operands, operands.reversed())) {
          if (pair.getFirst() instanceof Column column
              && Predicates.readsOnly(pair.getLast(), leftColumns)) {
            fixedColumns.add(column);
          }
        }
      }
    }
    return isUniqueKey(join.right(), fixedColumns);
  }

  /** Returns true only if no two rows of {@code node} can be equal in all of {@code columns}. */
  private static boolean isUniqueKey(PlanNode node, Set<Column> columns) {
    return switch (node) {
      case Aggregate aggregate -> columns.containsAll(aggregate.keys());
      case Filter _, Sort _, Window _ -> isUniqueKey(node.children().getFirst(), columns);
      case Shared shared -> isUniqueKey(shared.toProjection(), columns);
      case Project project -> {
        Set<Column> sources = new HashSet<>();
        for (int index = 0; index < project.outputs().size(); index++) {
          if (columns.contains(project.outputs().get(index))
              && project.expressions().get(index) instanceof Column source) {
            sources.add(source);
          }
        }
        yield isUniqueKey(project.input(), sources);
      }
      default -> PlanProperties.hasAtMostOneRow(node);
    };
  }
}
