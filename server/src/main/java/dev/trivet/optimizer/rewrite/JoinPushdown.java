package dev.trivet.optimizer.rewrite;

import dev.trivet.columnar.DataType;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expression.Or;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.sql.planner.NullRejection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Divides the predicates above and in one join between its inputs, its condition and a filter. */
final class JoinPushdown {
  private final Join join;
  private final Set<Column> leftColumns;
  private final Set<Column> rightColumns;
  private final List<Expression> above;
  private final List<Expression> condition;
  private final List<Expression> toLeft = new ArrayList<>();
  private final List<Expression> toRight = new ArrayList<>();

  private JoinPushdown(Join join, List<Expression> conjuncts) {
    this.join = join;
    leftColumns = Set.copyOf(join.left().outputs());
    rightColumns = Set.copyOf(join.right().outputs());
    above = new ArrayList<>(conjuncts);
    condition = Predicates.normalize(List.of(join.residual()));
    condition.replaceAll(this::simplifyNullSafeKey);
  }

  /** Returns a plan for the rows of {@code join} that satisfy the normalized {@code conjuncts}. */
  static PlanNode push(Join join, List<Expression> conjuncts) {
    Column mark = join.mark();
    if (mark != null) {
      Expression negation = new Call("not", List.of(mark), DataType.BOOLEAN);
      if (conjuncts.contains(mark) || conjuncts.contains(negation)) {
        return PredicatePushdown.push(replaceMark(join, mark, conjuncts.contains(mark)), conjuncts);
      }
    }
    PlanNode antiJoin = OuterJoins.findAntiJoin(join, conjuncts);
    if (antiJoin != null) {
      return PredicatePushdown.push(antiJoin, conjuncts);
    }
    return new JoinPushdown(NullRejection.strengthenJoin(join, conjuncts), conjuncts).distribute();
  }

  /** A mark that is known to be true is a semi join, and one known to be false an anti join. */
  private static PlanNode replaceMark(Join join, Column mark, boolean value) {
    List<Column> outputs = join.outputs().stream().filter(column -> !column.equals(mark)).toList();
    Join replacement =
        PlanNodes.createJoin(
            value ? JoinType.SEMI : JoinType.ANTI,
            join.left(),
            join.right(),
            join.residual(),
            outputs,
            null);
    return PlanNodes.defineColumns(
        replacement, join.outputs(), Map.of(mark, value ? Constant.TRUE : Constant.FALSE));
  }

  private PlanNode distribute() {
    JoinType type = join.type();
    if (type == JoinType.INNER) {
      condition.addAll(PredicatePushdown.extractMovable(above, Set.copyOf(join.outputs())));
    }
    if (type == JoinType.FULL) {
      toLeft.addAll(OuterJoins.restrictMergedKeys(above, condition, leftColumns));
      toRight.addAll(OuterJoins.restrictMergedKeys(above, condition, rightColumns));
    } else {
      toLeft.addAll(PredicatePushdown.extractMovable(above, leftColumns));
      List<Expression> facts = collectFacts();
      if (!type.keepsUnmatchedLeft()) {
        moveCondition(facts, leftColumns, toLeft);
        rejectNullGroups(join.left(), toLeft);
      }
      moveCondition(facts, rightColumns, toRight);
      rejectNullGroups(join.right(), toRight);
    }
    // The conjuncts that stay here still reject the NULL-extended rows of outer joins below.
    List<Expression> requiredOfLeft =
        type == JoinType.FULL ? List.of() : type.keepsUnmatchedLeft() ? above : condition;
    List<Expression> requiredOfRight = type == JoinType.FULL ? List.of() : condition;
    PlanNode left =
        PredicatePushdown.push(NullRejection.strengthenAll(join.left(), requiredOfLeft), toLeft);
    PlanNode right =
        PredicatePushdown.push(NullRejection.strengthenAll(join.right(), requiredOfRight), toRight);
    Expression residual = Expressions.combineConjuncts(condition.stream().distinct().toList());
    return PlanNodes.createFilter(
        PlanNodes.createJoin(type, left, right, residual, join.outputs(), join.mark()), above);
  }

  /** Returns what holds for every pair of rows that match. */
  private List<Expression> collectFacts() {
    List<Expression> facts = PlanNodes.concat(condition, toLeft);
    facts.addAll(PredicateInference.collectFacts(join.left()));
    facts.addAll(PredicateInference.collectFacts(join.right()));
    return facts;
  }

  /** Gives an input whose unmatched rows are not emitted everything that a match requires of it. */
  private void moveCondition(List<Expression> facts, Set<Column> columns, List<Expression> target) {
    target.addAll(PredicatePushdown.extractMovable(condition, columns));
    target.addAll(PredicateInference.inferComparisons(facts, columns));
    for (Expression conjunct : condition) {
      if (conjunct instanceof Or disjunction) {
        target.add(Predicates.projectDisjunction(disjunction, columns));
      }
    }
  }

  /** The group of a NULL key matches nothing, and is often the largest by far. */
  private void rejectNullGroups(PlanNode input, List<Expression> target) {
    for (Expression conjunct : condition) {
      for (Column key : Predicates.findEqualColumns(conjunct)) {
        if (GroupingKeys.isGroupingKey(input, key) && isNullable(key)) {
          target.add(Predicates.createNotNullTest(key));
        }
      }
    }
  }

  /**
   * Only {@code =} is transitive in the join graph and gets runtime filters. As a conjunct, NULL is
   * as good as false.
   */
  private Expression simplifyNullSafeKey(Expression conjunct) {
    return Predicates.findEquality(conjunct)
                instanceof Predicates.Equality(Column left, Column right, boolean nullSafe)
            && nullSafe
            && !(isNullable(left) && isNullable(right))
        ? Predicates.createEquality(left, right)
        : conjunct;
  }

  private boolean isNullable(Column column) {
    return PlanNodes.isNullable(leftColumns.contains(column) ? join.left() : join.right(), column);
  }
}
