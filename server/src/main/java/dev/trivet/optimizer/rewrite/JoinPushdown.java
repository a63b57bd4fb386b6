package dev.trivet.optimizer.rewrite;

import dev.trivet.columnar.DataType;
import dev.trivet.optimizer.PlannerSettings.Optimization;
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
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Divides the predicates above and in one join between its inputs, its condition and a filter. */
final class JoinPushdown {
  private final PredicatePushdown pushdown;
  private final Join join;
  private final Set<Column> leftColumns;
  private final Set<Column> rightColumns;
  private final List<Expression> above;
  private final List<Expression> condition;
  private final List<Expression> toLeft = new ArrayList<>();
  private final List<Expression> toRight = new ArrayList<>();

  private JoinPushdown(PredicatePushdown pushdown, Join join, List<Expression> conjuncts) {
    this.pushdown = pushdown;
    this.join = join;
    leftColumns = Set.copyOf(join.left().outputs());
    rightColumns = Set.copyOf(join.right().outputs());
    above = new ArrayList<>(conjuncts);
    condition = Predicates.normalize(List.of(join.residual()));
    condition.replaceAll(this::simplifyNullSafeKey);
  }

  /** Returns a plan for the rows of {@code join} that satisfy the normalized {@code conjuncts}. */
  static PlanNode push(PredicatePushdown pushdown, Join join, List<Expression> conjuncts) {
    RuleContext context = pushdown.getContext();
    PlanNode converted =
        join.mark() == null
            ? context.<PlanNode>applyRule(
                Optimization.ANTI_JOIN_CONVERSION,
                join,
                _ -> OuterJoins.findAntiJoin(join, conjuncts))
            : context.<PlanNode>applyRule(
                Optimization.SEMI_JOIN_CONVERSION, join, _ -> findSemiJoin(join, conjuncts));
    if (!converted.equals(join)) {
      return pushdown.push(converted, conjuncts);
    }
    Join strengthened =
        context.applyRule(
            Optimization.OUTER_JOIN_SIMPLIFICATION,
            join,
            _ -> NullRejection.strengthenJoin(join, conjuncts));
    return new JoinPushdown(pushdown, strengthened, conjuncts).distribute();
  }

  /** A mark that is known to be true is a semi join, and one known to be false an anti join. */
  private static @Nullable PlanNode findSemiJoin(Join join, List<Expression> conjuncts) {
    Column mark = Objects.requireNonNull(join.mark());
    boolean value = conjuncts.contains(mark);
    if (!value && !conjuncts.contains(new Call("not", List.of(mark), DataType.BOOLEAN))) {
      return null;
    }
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
      addInferred(toLeft, OuterJoins.restrictMergedKeys(above, condition, leftColumns));
      addInferred(toRight, OuterJoins.restrictMergedKeys(above, condition, rightColumns));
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
    PlanNode left = pushdown.push(strengthenJoins(join.left(), requiredOfLeft), toLeft);
    PlanNode right = pushdown.push(strengthenJoins(join.right(), requiredOfRight), toRight);
    Expression residual = Expressions.combineConjuncts(condition.stream().distinct().toList());
    return PlanNodes.createFilter(
        PlanNodes.createJoin(type, left, right, residual, join.outputs(), join.mark()), above);
  }

  private PlanNode strengthenJoins(PlanNode input, List<Expression> required) {
    return pushdown
        .getContext()
        .applyRule(
            Optimization.OUTER_JOIN_SIMPLIFICATION,
            input,
            _ -> NullRejection.strengthenAll(input, required));
  }

  private void addInferred(List<Expression> target, List<Expression> inferred) {
    target.addAll(
        pushdown
            .getContext()
            .<List<Expression>>applyRule(
                Optimization.PREDICATE_INFERENCE, List.of(), _ -> inferred));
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
    addInferred(target, PredicateInference.inferComparisons(facts, columns));
    for (Expression conjunct : condition) {
      if (conjunct instanceof Or disjunction) {
        addInferred(
            target,
            Expressions.splitConjuncts(Predicates.projectDisjunction(disjunction, columns)));
      }
    }
  }

  /** The group of a NULL key matches nothing, and is often the largest by far. */
  private void rejectNullGroups(PlanNode input, List<Expression> target) {
    for (Expression conjunct : condition) {
      for (Column key : Predicates.findEqualColumns(conjunct)) {
        if (GroupingKeys.isGroupingKey(input, key) && isNullable(key)) {
          addInferred(target, List.of(Predicates.createNotNullTest(key)));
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
