package dev.trivet.sql.planner;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.ErrorCalls;
import dev.trivet.expression.ExpressionProperties;
import dev.trivet.expression.Functions;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The part of {@link ErrorDeferral} for join keys that can fail. Moving a key above its join would
 * make that a nested loop.
 */
record JoinKeyGuards(PlanContext context) {
  /** One input of a join, and the join's condition. */
  private record GuardedInput(PlanNode plan, Expression condition) {}

  static boolean isFallibleKey(Expression conjunct, PlanNode plan) {
    return conjunct instanceof Expression.Call call
        && (call.function().equals("=") || call.function().equals("is_not_distinct_from"))
        && ErrorDeferral.isDeferrable(call)
        && call.arguments().stream()
            .noneMatch(operand -> Expressions.findColumns(operand).isEmpty())
        && Plans.listNodes(plan).stream()
            .noneMatch(node -> node instanceof PlanNode.Leaf && readsOnly(call, node));
  }

  /**
   * Returns the rows of {@code plan} that satisfy {@code keys}, in which an operand that fails is
   * NULL. Further branches raise its error, if a row that no other key rejects has it.
   */
  PlanNode applyKeys(PlanNode plan, List<Expression> keys) {
    if (!context.mayCopyForGuard(plan)) {
      return Plans.filter(plan, keys);
    }
    List<PlanNode> branches = new ArrayList<>();
    PlanNode rows = shareJoinInputs(plan);
    List<Expression> laterKeys = new ArrayList<>(keys);
    while (!laterKeys.isEmpty()) {
      Expression key = chooseNextKey(rows, laterKeys, keys);
      laterKeys.remove(key);
      for (Expression operand : listFallibleOperands(key)) {
        visitUnrejectedRows(
            selectFailingRows(rows, key, operand),
            laterKeys,
            failing -> branches.add(createErrorBranch(failing, operand, keys)));
      }
      rows = selectMatchingRows(rows, key);
    }
    branches.add(context.copy(rows).plan());
    return new PlanNode.Union(branches, plan.outputs());
  }

  /**
   * Gives {@code visitor} plans for those of {@code rows} that none of {@code keys} rejects. A key
   * that holds and a key that fails each get their own, so that every key remains that of a hash
   * join.
   */
  private void visitUnrejectedRows(
      PlanNode rows, List<Expression> keys, Consumer<PlanNode> visitor) {
    if (keys.isEmpty() || !context.requestCostlyGuard()) {
      visitor.accept(rows);
      return;
    }
    Expression key = keys.getFirst();
    List<Expression> laterKeys = keys.subList(1, keys.size());
    visitUnrejectedRows(selectMatchingRows(rows, key), laterKeys, visitor);
    for (Expression operand : listFallibleOperands(key)) {
      visitUnrejectedRows(selectFailingRows(rows, key, operand), laterKeys, visitor);
    }
  }

  /**
   * Prefers a key whose errors can be found without the product of inputs that another key joins.
   */
  private static Expression chooseNextKey(
      PlanNode rows, List<Expression> candidates, List<Expression> keys) {
    List<PlanNode> components = JoinComponents.splitPlan(rows, keys, Set.of());
    Predicate<Expression> readsOneComponent =
        operand -> components.stream().anyMatch(component -> readsOnly(operand, component));
    return candidates.stream()
        .filter(key -> listFallibleOperands(key).stream().allMatch(readsOneComponent))
        .findFirst()
        .orElse(candidates.getFirst());
  }

  private static List<Expression> listFallibleOperands(Expression key) {
    return Expressions.getChildren(key).stream().filter(ExpressionProperties::canFail).toList();
  }

  private static PlanNode selectMatchingRows(PlanNode rows, Expression key) {
    return new PlanNode.Filter(
        rows,
        Expressions.mapChildren(
            key, operand -> ErrorCalls.replaceErrors(operand, Constant.ofNull(operand.type()))));
  }

  private static PlanNode selectFailingRows(PlanNode rows, Expression key, Expression operand) {
    return new PlanNode.Filter(
        rejectNullKeys(rows, List.of(key)),
        Conditions.negate(Conditions.isNull(ErrorCalls.catchError(operand))));
  }

  /**
   * Like {@link Plans#rejoin}, but an input's keys are computed only on the rows that pass the
   * input's own conjuncts, and only if the other input has a row that can match. A full join
   * computes all keys, as in PostgreSQL.
   */
  PlanNode rejoin(PlanNode.Join join, PlanNode left, PlanNode right, Expression condition) {
    if (join.type() == JoinType.FULL) {
      return Plans.rejoin(join, left, right, condition);
    }
    boolean guardsLeft = hasFallibleOperand(join, left, condition);
    boolean guardsRight = hasFallibleOperand(join, right, condition);
    PlanNode sharedLeft = guardsRight ? context.shareUnlessRepeatable(left) : left;
    PlanNode sharedRight = guardsLeft ? context.shareUnlessRepeatable(right) : right;
    GuardedInput first = new GuardedInput(sharedLeft, condition);
    first = guardsLeft ? guardInput(join, first, sharedRight) : first;
    GuardedInput second = new GuardedInput(sharedRight, first.condition);
    second = guardsRight ? guardInput(join, second, sharedLeft) : second;
    return Plans.rejoin(join, first.plan, second.plan, second.condition);
  }

  /** Makes {@code plan} repeatable without storing an inner join whose keys are still to come. */
  private PlanNode shareJoinInputs(PlanNode plan) {
    if (!PlanProperties.isOperatorRepeatable(plan)) {
      return context.share(plan);
    }
    return switch (plan) {
      case PlanNode.Filter filter ->
          new PlanNode.Filter(shareJoinInputs(filter.input()), filter.predicate());
      case PlanNode.Project project ->
          new PlanNode.Project(
              shareJoinInputs(project.input()), project.outputs(), project.expressions());
      case PlanNode.Join join ->
          Plans.rejoin(
              join, shareJoinInputs(join.left()), shareJoinInputs(join.right()), join.residual());
      default -> context.shareUnlessRepeatable(plan);
    };
  }

  /**
   * Returns a plan with the types of {@code plan} that raises the error of {@code operand} on its
   * first row. Without the failed key, {@code plan} can be a cross product, so an input that no
   * equality connects with {@code operand} only needs to have a row.
   */
  private PlanNode createErrorBranch(PlanNode plan, Expression operand, List<Expression> keys) {
    List<PlanNode> components =
        JoinComponents.splitPlan(plan, keys, Expressions.findColumns(operand));
    PlanNode rows =
        components.stream().noneMatch(component -> readsOnly(operand, component))
            ? plan
            : components.stream()
                .map(
                    component ->
                        readsOnly(operand, component) ? component : testExistence(component))
                .reduce((left, right) -> Plans.join(JoinType.INNER, left, right, Constant.TRUE))
                .orElseThrow();
    // No row computes this value. It is volatile, so that no later filter of it removes the branch.
    Expression opaque = new Expression.Cast(Functions.resolve("random", List.of()), DataType.TEXT);
    List<Expression> values =
        plan.outputs().stream()
            .<Expression>map(
                column ->
                    rows.outputs().contains(column)
                        ? column
                        : new Expression.Cast(opaque, column.type()))
            .toList();
    PlanContext.Copy copy = context.copy(rows);
    return new PlanNode.Project(
        ErrorDeferral.filterInOrder(copy.plan(), List.of(Conditions.isNull(copy.rewrite(operand)))),
        context.allocateLike(plan.outputs()),
        values.stream().map(copy::rewrite).toList());
  }

  /** Returns a plan that has one row if {@code plan} has any. */
  private PlanNode testExistence(PlanNode plan) {
    PlanNode counted = countRows(plan);
    return new PlanNode.Filter(counted, createPositiveTest(counted));
  }

  private PlanNode countRows(PlanNode plan) {
    Column rowCount = context.allocate("row_count", DataType.BIGINT);
    AggregateCall count = Plans.createAggregateCall(rowCount, "count", List.of());
    return new PlanNode.Aggregate(plan, List.of(), List.of(count), false);
  }

  private static Expression createPositiveTest(PlanNode counted) {
    return Conditions.compare(
        ">", counted.outputs().getFirst(), Constant.ofLong(DataType.BIGINT, 0));
  }

  private GuardedInput guardInput(PlanNode.Join join, GuardedInput input, PlanNode other) {
    List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(input.condition));
    List<Expression> tests = new ArrayList<>(findOwnTests(input.plan, conjuncts));
    PlanNode plan = input.plan;
    if (context.mayCopyForGuard(other)) {
      PlanNode candidates =
          rejectNullKeys(Plans.filter(other, findOwnTests(other, conjuncts)), conjuncts);
      PlanNode counted = countRows(context.copy(candidates).plan());
      plan = Plans.join(JoinType.INNER, plan, counted, Constant.TRUE);
      tests.addFirst(createPositiveTest(counted));
    }
    Expression canMatch = Expressions.combineConjuncts(tests);
    conjuncts.replaceAll(
        conjunct ->
            Expressions.mapChildren(
                conjunct,
                operand ->
                    isFallibleKey(conjunct, join) && isFallibleOperand(operand, input.plan)
                        ? Conditions.nullUnless(canMatch, operand)
                        : operand));
    return new GuardedInput(plan, Expressions.combineConjuncts(conjuncts));
  }

  /** Returns those of {@code conjuncts} that read only {@code input}, without their errors. */
  static List<Expression> findOwnTests(PlanNode input, List<Expression> conjuncts) {
    return conjuncts.stream()
        .filter(term -> readsOnly(term, input) && !ExpressionProperties.isVolatile(term))
        .map(term -> ErrorCalls.replaceErrors(term, Constant.TRUE))
        .toList();
  }

  /** Removes the rows in which an operand of an equality among {@code conjuncts} is NULL. */
  private static PlanNode rejectNullKeys(PlanNode plan, List<Expression> conjuncts) {
    List<Expression> tests =
        conjuncts.stream()
            .filter(term -> term instanceof Expression.Call call && call.function().equals("="))
            .flatMap(equality -> Expressions.getChildren(equality).stream())
            .map(operand -> Conditions.negate(Conditions.isNull(operand)))
            .toList();
    return Plans.filter(plan, findOwnTests(plan, tests));
  }

  private static boolean hasFallibleOperand(
      PlanNode.Join join, PlanNode input, Expression condition) {
    return Expressions.splitConjuncts(condition).stream()
        .filter(conjunct -> isFallibleKey(conjunct, join))
        .flatMap(key -> Expressions.getChildren(key).stream())
        .anyMatch(operand -> isFallibleOperand(operand, input));
  }

  private static boolean isFallibleOperand(Expression operand, PlanNode input) {
    return ExpressionProperties.canFail(operand) && readsOnly(operand, input);
  }

  private static boolean readsOnly(Expression expression, PlanNode input) {
    return input.outputs().containsAll(Expressions.findColumns(expression));
  }
}
