package dev.trivet.sql.planner;

import dev.trivet.expression.ExpressionProperties;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Extends a plan one operator at a time, joining the subqueries of the expressions that it adds.
 */
public final class PlanBuilder {
  /** A guard that reads a subquery's value copies its join, so each one can double the plan. */
  private static final int MAX_GUARDING_SUBQUERY_COUNT = 2;

  /** A subquery that cannot fail has no domain, so it only doubles the terms of later guards. */
  private static final int MAX_GUARDING_INFALLIBLE_COUNT = 6;

  private final PlanContext context;
  private PlanNode plan;

  public PlanBuilder(PlanContext context, PlanNode plan) {
    this.context = context;
    this.plan = plan;
  }

  public PlanContext getContext() {
    return context;
  }

  public PlanNode getPlan() {
    return plan;
  }

  public void setPlan(PlanNode newPlan) {
    plan = newPlan;
  }

  /** Keeps the rows for which {@code predicate} is true. Conjuncts without a subquery go first. */
  public void addFilter(Expression predicate) {
    List<Expression> conjuncts = Expressions.splitConjuncts(predicate);
    plan =
        Plans.filter(
            plan, conjuncts.stream().filter(term -> !context.containsSubquery(term)).toList());
    Map<Column, Expression> values = new HashMap<>();
    Queue<Expression> remaining =
        new ArrayDeque<>(conjuncts.stream().filter(context::containsSubquery).toList());
    while (!remaining.isEmpty()) {
      joinRepeatedOperands(remaining, Constant.TRUE, values);
      addSubqueryFilter(remaining.remove(), values);
    }
  }

  /** Joins {@code right}, which may read the current plan's columns if {@code type} allows it. */
  public void addJoin(JoinType type, PlanNode right, Expression condition) {
    if (PlanProperties.findReadColumns(right, plan.outputs()).isEmpty()) {
      plan = Plans.join(type, plan, right, condition);
    } else {
      new SubqueryJoiner(this, Constant.TRUE).joinLateral(type, right, condition);
    }
  }

  /** Returns a column of the plan that holds {@code expression}. */
  public Column addColumn(Expression expression) {
    return addDistinctColumns(List.of(expression), List.of("expression")).getFirst();
  }

  /** Returns a column of the plan for each expression. Equal expressions get the same column. */
  public Function<Expression, Column> addColumns(List<Expression> expressions) {
    Map<Expression, Column> columns = new HashMap<>();
    List<Expression> distinct = expressions.stream().distinct().toList();
    List<Column> added =
        addDistinctColumns(distinct, Collections.nCopies(distinct.size(), "expression"));
    for (int index = 0; index < distinct.size(); index++) {
      columns.put(distinct.get(index), added.get(index));
    }
    return expression -> Objects.requireNonNull(columns.get(expression));
  }

  /** Returns a different column of the plan for each expression. New ones take their name. */
  public List<Column> addDistinctColumns(List<Expression> expressions, List<String> names) {
    Map<Column, Expression> values = new HashMap<>();
    Queue<Expression> remaining = new ArrayDeque<>(expressions);
    List<Expression> joined =
        expressions.stream().map(_ -> replaceInNext(remaining, Constant.TRUE, values)).toList();
    Set<Expression> unused = new HashSet<>(plan.outputs());
    List<Column> columns = new ArrayList<>();
    List<Column> added = new ArrayList<>();
    List<Expression> definitions = new ArrayList<>();
    for (Expression expression : joined) {
      if (expression instanceof Column column && unused.remove(column)) {
        columns.add(column);
      } else {
        columns.add(context.allocate(names.get(columns.size()), expression.type()));
        added.add(columns.getLast());
        definitions.add(expression);
      }
    }
    plan = Plans.extend(plan, added, definitions);
    return List.copyOf(columns);
  }

  /** Joins the subqueries of {@code expression}, and returns it without their placeholders. */
  public Expression joinSubqueries(Expression expression) {
    return replacePlaceholders(expression, Constant.TRUE, new HashMap<>());
  }

  private void addSubqueryFilter(Expression conjunct, Map<Column, Expression> values) {
    Expression test = conjunct;
    boolean negated = false;
    while (test instanceof Expression.Call call && call.function().equals("not")) {
      test = call.arguments().getFirst();
      negated = !negated;
    }
    Subquery subquery = context.findSubquery(test);
    Expression remainder;
    if (subquery == null || subquery.kind() == Subquery.Kind.SCALAR || values.containsKey(test)) {
      remainder = replacePlaceholders(conjunct, Constant.TRUE, values);
    } else {
      Subquery taken = context.takeSubquery((Column) test);
      Expression comparison =
          replaceInOuterOperands(taken.expression(), taken, Constant.TRUE, values);
      remainder = new ExistenceJoiner(this, Constant.TRUE, taken, comparison).joinAsFilter(negated);
    }
    plan = Plans.filter(plan, Expressions.splitConjuncts(remainder));
  }

  /**
   * @param guard true on the rows where {@code expression} is evaluated, and never NULL
   * @param values the replacements so far, each valid on all rows that can read it
   */
  private Expression replacePlaceholders(
      Expression expression, Expression guard, Map<Column, Expression> values) {
    if (!context.containsSubquery(expression)) {
      return expression;
    }
    return switch (expression) {
      case Column placeholder -> {
        Expression value = values.get(placeholder);
        if (value == null) {
          value = joinSubquery(placeholder, guard, values);
          values.put(placeholder, value);
        }
        yield value;
      }
      case Expression.Case choice -> replaceInCase(choice, guard, values);
      case Expression.Coalesce _ ->
          new Expression.Coalesce(
              replaceUntilDecided(
                  expression, value -> Conditions.negate(Conditions.isNull(value)), guard, values));
      case Expression.Or _ when context.guardsOperands() ->
          new Expression.Or(replaceUntilDecided(expression, value -> value, guard, values));
      case Expression.And _ when context.guardsOperands() ->
          new Expression.And(replaceUntilDecided(expression, Conditions::negate, guard, values));
      default -> {
        Queue<Expression> operands = new ArrayDeque<>(Expressions.getChildren(expression));
        yield Expressions.mapChildren(expression, _ -> replaceInNext(operands, guard, values));
      }
    };
  }

  private Expression replaceInCase(
      Expression.Case choice, Expression guard, Map<Column, Expression> values) {
    Queue<Expression> operands = new ArrayDeque<>();
    for (int index = 0; index < choice.conditions().size(); index++) {
      operands.addAll(List.of(choice.conditions().get(index), choice.results().get(index)));
    }
    operands.add(choice.otherwise());
    List<Expression> conditions = new ArrayList<>();
    List<Expression> results = new ArrayList<>();
    while (operands.size() > 1) {
      Expression reached = createGuard(guard, conditions, Constant.TRUE);
      Expression condition = evaluateOnce(replaceInNext(operands, reached, values), reached);
      // A later branch may repeat an operand of this result, on rows that skip the result.
      joinRepeatedOperands(operands, reached, values);
      results.add(
          replacePlaceholders(
              operands.remove(), createGuard(guard, conditions, condition), values));
      conditions.add(condition);
    }
    Expression remaining = createGuard(guard, conditions, Constant.TRUE);
    return new Expression.Case(conditions, results, replaceInNext(operands, remaining, values));
  }

  /** Returns the operands of an expression that ends at the first one that {@code decides}. */
  private List<Expression> replaceUntilDecided(
      Expression expression,
      UnaryOperator<Expression> decides,
      Expression guard,
      Map<Column, Expression> values) {
    Queue<Expression> operands = new ArrayDeque<>(Expressions.getChildren(expression));
    List<Expression> arguments = new ArrayList<>();
    List<Expression> decisions = new ArrayList<>();
    int subqueryCount = 0;
    int initialRequestCount = context.getGuardRequestCount();
    while (!operands.isEmpty()) {
      boolean guardsLaterOperands =
          expression instanceof Expression.Coalesce
              || !context.containsSubquery(operands.element())
              || subqueryCount++ < MAX_GUARDING_SUBQUERY_COUNT;
      Expression reached = createGuard(guard, decisions, Constant.TRUE);
      arguments.add(evaluateOnce(replaceInNext(operands, reached, values), reached));
      if (guardsLaterOperands
          || (subqueryCount <= MAX_GUARDING_INFALLIBLE_COUNT
              && context.getGuardRequestCount() == initialRequestCount)
          || (operands.stream().anyMatch(context::containsSubquery)
              && context.requestCostlyGuard())) {
        decisions.add(decides.apply(arguments.getLast()));
      }
    }
    return arguments;
  }

  /**
   * Removes the first of {@code operands}, which are all evaluated only where {@code guard} holds.
   */
  private Expression replaceInNext(
      Queue<Expression> operands, Expression guard, Map<Column, Expression> values) {
    joinRepeatedOperands(operands, guard, values);
    return replacePlaceholders(operands.remove(), guard, values);
  }

  /**
   * Joins the subqueries that the first of {@code operands} shares with the others. Under the guard
   * of its first occurrence, such a subquery would have no value on some rows that the others need.
   */
  private void joinRepeatedOperands(
      Queue<Expression> operands, Expression guard, Map<Column, Expression> values) {
    RepeatedOperands.findRepeatedOperands(
            operands, column -> context.containsSubquery(column) && !values.containsKey(column))
        .forEach(operand -> replacePlaceholders(operand, guard, values));
  }

  /** Stores a volatile {@code value} in a column, because guards evaluate their operands again. */
  Expression evaluateOnce(Expression value, Expression guard) {
    if (!ExpressionProperties.isVolatile(value)) {
      return value;
    }
    return addColumn(guard.equals(Constant.TRUE) ? value : Conditions.nullUnless(guard, value));
  }

  private Expression joinSubquery(
      Column placeholder, Expression guard, Map<Column, Expression> values) {
    Subquery subquery = context.takeSubquery(placeholder);
    Expression expression = replaceInOuterOperands(subquery.expression(), subquery, guard, values);
    return subquery.kind() == Subquery.Kind.SCALAR
        ? new SubqueryJoiner(this, guard).joinScalar(subquery.plan(), expression)
        : new ExistenceJoiner(this, guard, subquery, expression).joinAsValue();
  }

  /**
   * A condition that reads the rows of {@code subquery}, which is not joined yet, guards nothing.
   */
  private Expression replaceInOuterOperands(
      Expression expression, Subquery subquery, Expression guard, Map<Column, Expression> values) {
    return PlanProperties.readsAny(expression, subquery.plan().outputs())
        ? Expressions.mapChildren(
            expression, operand -> replaceInOuterOperands(operand, subquery, guard, values))
        : replacePlaceholders(expression, guard, values);
  }

  /**
   * Returns whether {@code guard} holds, none of {@code skipped} does, and {@code taken} does. A
   * CASE keeps that order of evaluation, which the optimizer may change in a conjunction.
   */
  private static Expression createGuard(
      Expression guard, List<Expression> skipped, Expression taken) {
    if (skipped.isEmpty() && taken.equals(Constant.TRUE)) {
      return guard;
    }
    List<Expression> conditions = new ArrayList<>(skipped);
    if (!guard.equals(Constant.TRUE)) {
      conditions.addFirst(Conditions.negate(guard));
    }
    List<Expression> results =
        new ArrayList<>(Collections.nCopies(conditions.size(), Constant.FALSE));
    conditions.add(taken);
    results.add(Constant.TRUE);
    return new Expression.Case(conditions, results, Constant.FALSE);
  }
}
