package dev.trivet.sql.planner;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.evaluator.ErrorCalls;
import dev.trivet.expression.evaluator.ExpressionProperties;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.AggregateKind;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.Intrinsic;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;

/**
 * The part of {@link ErrorDeferral} for join keys that can fail. Moving a key above its join would
 * make that a nested loop.
 */
record JoinKeyGuards(PlanContext context) {
  /** One input of a join, and the join's condition. */
  private record GuardedInput(PlanNode plan, Expression condition) {}

  static boolean isFallibleKey(Expression conjunct, PlanNode plan) {
    return conjunct instanceof Expression.Call call
        && (call.function() == Intrinsic.EQUAL || call.function() == Intrinsic.IS_NOT_DISTINCT_FROM)
        && ErrorDeferral.isDeferrable(call)
        && call.arguments().stream()
            .noneMatch(operand -> Expressions.findColumns(operand).isEmpty())
        && LogicalPlans.listNodes(plan).stream()
            .noneMatch(
                node ->
                    node instanceof PlanNode.Leaf
                        && node.outputs().containsAll(Expressions.findColumns(call)));
  }

  /**
   * Returns the rows of {@code plan} that satisfy {@code keys}, in which an operand that fails is
   * NULL. One more branch for each operand raises its error, if any row of {@code plan} has it.
   */
  PlanNode applyKeys(PlanNode plan, List<Expression> keys) {
    List<PlanNode> branches = new ArrayList<>();
    PlanNode matches = plan;
    for (Expression key : keys) {
      for (Expression operand : Expressions.getChildren(key)) {
        if (ExpressionProperties.canFail(operand)) {
          branches.add(createErrorBranch(rejectNullKeys(matches, List.of(key)), operand));
        }
      }
      Expression guardedKey =
          Expressions.mapChildren(
              key, operand -> ErrorCalls.replaceErrors(operand, Constant.ofNull(operand.type())));
      matches = new PlanNode.Filter(matches, guardedKey);
    }
    branches.add(context.copy(matches).plan());
    return new PlanNode.Union(branches, plan.outputs());
  }

  /**
   * Like {@link LogicalPlans#rejoin}, but an input's keys are computed only if the other has a row
   * that can match. A full join computes all keys, as in PostgreSQL.
   */
  PlanNode rejoin(PlanNode.Join join, PlanNode left, PlanNode right, Expression condition) {
    if (join.type() == JoinType.FULL) {
      return LogicalPlans.rejoin(join, left, right, condition);
    }
    boolean guardsLeft = hasFallibleOperand(join, left, condition);
    boolean guardsRight = hasFallibleOperand(join, right, condition);
    PlanNode sharedLeft = guardsRight ? shareUnlessRepeatable(left) : left;
    PlanNode sharedRight = guardsLeft ? shareUnlessRepeatable(right) : right;
    GuardedInput first = new GuardedInput(sharedLeft, condition);
    first = guardsLeft ? guardInput(join, first, sharedRight) : first;
    GuardedInput second = new GuardedInput(sharedRight, first.condition);
    second = guardsRight ? guardInput(join, second, sharedLeft) : second;
    return LogicalPlans.rejoin(join, first.plan, second.plan, second.condition);
  }

  /** Returns a plan without rows that has the types of {@code plan}. */
  private PlanNode createErrorBranch(PlanNode plan, Expression operand) {
    PlanNode failingRows =
        ErrorDeferral.filterInOrder(
            new PlanNode.Filter(plan, ErrorCalls.createErrorTest(operand)),
            List.of(Conditions.isNull(operand)));
    return new PlanNode.Project(
        context.copy(failingRows).plan(),
        context.allocateLike(plan.outputs()),
        plan.outputs().stream().<Expression>map(column -> Constant.ofNull(column.type())).toList());
  }

  private GuardedInput guardInput(PlanNode.Join join, GuardedInput input, PlanNode other) {
    List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(input.condition));
    PlanNode candidates = context.copy(rejectNullKeys(other, conjuncts)).plan();
    Column rowCount = context.allocate("row_count", DataType.BIGINT);
    AggregateCall count =
        LogicalPlans.createAggregateCall(rowCount, AggregateKind.COUNT, List.of());
    PlanNode counted = new PlanNode.Aggregate(candidates, List.of(), List.of(count), false);
    conjuncts.replaceAll(
        conjunct ->
            Expressions.mapChildren(
                conjunct,
                operand ->
                    isFallibleKey(conjunct, join) && isFallibleOperand(operand, input.plan)
                        ? Conditions.nullUnless(Conditions.isPositive(rowCount), operand)
                        : operand));
    return new GuardedInput(
        LogicalPlans.join(JoinType.INNER, input.plan, counted, Constant.TRUE),
        Expressions.combineConjuncts(conjuncts));
  }

  /** Removes the rows in which an operand of an equality among {@code conjuncts} is NULL. */
  private static PlanNode rejectNullKeys(PlanNode plan, List<Expression> conjuncts) {
    return LogicalPlans.filter(
        plan,
        conjuncts.stream()
            .filter(
                term ->
                    term instanceof Expression.Call call
                        && call.function() == Intrinsic.EQUAL
                        && !ExpressionProperties.isVolatile(call))
            .flatMap(equality -> Expressions.getChildren(equality).stream())
            .filter(operand -> plan.outputs().containsAll(Expressions.findColumns(operand)))
            .map(operand -> Conditions.negate(Conditions.isNull(operand)))
            .map(test -> ErrorCalls.replaceErrors(test, Constant.TRUE))
            .toList());
  }

  private PlanNode shareUnlessRepeatable(PlanNode plan) {
    return PlanProperties.isRepeatable(plan) ? plan : context.share(plan);
  }

  private static boolean hasFallibleOperand(
      PlanNode.Join join, PlanNode input, Expression condition) {
    return Expressions.splitConjuncts(condition).stream()
        .filter(conjunct -> isFallibleKey(conjunct, join))
        .flatMap(key -> Expressions.getChildren(key).stream())
        .anyMatch(operand -> isFallibleOperand(operand, input));
  }

  private static boolean isFallibleOperand(Expression operand, PlanNode input) {
    return ExpressionProperties.canFail(operand)
        && input.outputs().containsAll(Expressions.findColumns(operand));
  }
}
