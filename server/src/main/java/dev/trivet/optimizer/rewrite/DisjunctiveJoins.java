package dev.trivet.optimizer.rewrite;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.evaluator.ExpressionProperties;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Or;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.Intrinsic;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Union;
import dev.trivet.sql.planner.LogicalPlans;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proposes to split an outer, semi, anti or mark join on an OR of equalities. Unlike an inner join,
 * it cannot repeat its left rows for each arm.
 */
public final class DisjunctiveJoins {
  /** Each arm copies the right input, and each outer join both inputs. */
  private static final int MAX_ARM_COUNT = 8;

  private final ColumnAllocator allocator;
  private int armCount;

  private DisjunctiveJoins(ColumnAllocator allocator) {
    this.allocator = allocator;
  }

  /** Returns a plan with the rows of {@code root}, or null if it has no such join. */
  public static @Nullable PlanNode propose(PlanNode root, ColumnAllocator allocator) {
    DisjunctiveJoins joins = new DisjunctiveJoins(allocator);
    PlanNode plan = PlanNodes.transformBottomUp(root, joins::splitNode);
    return joins.armCount == 0 ? null : plan;
  }

  private PlanNode splitNode(PlanNode node) {
    if (!(node instanceof Join join)
        || !Set.of(JoinType.LEFT, JoinType.SEMI, JoinType.ANTI, JoinType.MARK).contains(join.type())
        || ExpressionProperties.isVolatile(join.residual())) {
      return node;
    }
    List<Expression> conjuncts = Expressions.splitConjuncts(join.residual());
    for (Expression conjunct : conjuncts) {
      if (conjunct instanceof Or(List<Expression> arms)
          && armCount + arms.size() <= MAX_ARM_COUNT
          && hasDifferentLeftKeys(join, arms)) {
        armCount += arms.size();
        List<Expression> conditions =
            arms.stream()
                .map(
                    arm ->
                        Expressions.combineConjuncts(
                            conjuncts.stream()
                                .map(term -> term.equals(conjunct) ? arm : term)
                                .toList()))
                .toList();
        return splitJoin(join, conditions);
      }
    }
    return node;
  }

  private static boolean hasDifferentLeftKeys(Join join, List<Expression> arms) {
    Set<List<Expression>> keyLists =
        arms.stream()
            .map(
                arm ->
                    Predicates.findInfallibleKeys(
                            arm, join.left().outputs(), join.right().outputs())
                        .stream()
                        .map(Predicates.Equality::left)
                        .toList())
            .collect(Collectors.toSet());
    return keyLists.size() > 1 && !keyLists.contains(List.<Expression>of());
  }

  private PlanNode splitJoin(Join join, List<Expression> conditions) {
    PlanNode left =
        join.type() == JoinType.LEFT
            ? SharedInputs.shareIfCostly(join.left(), allocator)
            : join.left();
    PlanNode right = SharedInputs.shareIfCostly(join.right(), allocator);
    PlanNode marked = left;
    List<Expression> marks = new ArrayList<>();
    for (Expression condition : conditions) {
      SharedCopy copy = SharedCopy.create(right, allocator);
      Column mark = allocator.allocate("has_match", DataType.BOOLEAN);
      marks.add(mark);
      marked =
          LogicalPlans.createJoin(
              JoinType.MARK,
              marked,
              copy.node(),
              copy.renameExpression(condition),
              LogicalPlans.concatenate(marked.outputs(), List.of(mark)),
              mark);
    }
    Expression hasMatch = new Or(marks);
    PlanNode unmatched = new Filter(marked, Terms.applyFunction(Intrinsic.NOT, hasMatch));
    return switch (join.type()) {
      case SEMI -> LogicalPlans.select(new Filter(marked, hasMatch), join.outputs());
      case ANTI -> LogicalPlans.select(unmatched, join.outputs());
      case MARK ->
          PlanNodes.defineColumns(
              marked, join.outputs(), Map.of(requireNonNull(join.mark()), hasMatch));
      default ->
          new Union(
              Stream.of(
                      LogicalPlans.createJoin(
                          JoinType.INNER, left, right, join.residual(), join.outputs(), null),
                      PlanNodes.defineColumns(
                          unmatched, join.outputs(), PlanNodes.mapToNulls(right.outputs())))
                  .map(branch -> PlanNodes.copyPlan(branch, allocator))
                  .toList(),
              join.outputs());
    };
  }
}
