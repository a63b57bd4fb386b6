package dev.trivet.sql.planner;

import dev.trivet.expression.ExpressionProperties;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/**
 * Extends a plan one operator at a time, joining the subqueries of the expressions that it adds.
 */
public final class PlanBuilder {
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
    conjuncts.stream()
        .filter(context::containsSubquery)
        .forEach(conjunct -> addSubqueryFilter(conjunct, values));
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
    List<Expression> joined =
        expressions.stream()
            .map(expression -> replacePlaceholders(expression, Constant.TRUE, values))
            .toList();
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
    if (subquery == null || subquery.kind() == Subquery.Kind.SCALAR) {
      remainder = replacePlaceholders(conjunct, Constant.TRUE, values);
    } else {
      Subquery taken = context.takeSubquery((Column) test);
      Expression comparison = replacePlaceholders(taken.expression(), Constant.TRUE, values);
      remainder = new ExistenceJoiner(this, Constant.TRUE, taken, comparison).joinAsFilter(negated);
    }
    plan = Plans.filter(plan, Expressions.splitConjuncts(remainder));
  }

  /**
   * @param guard true on the rows where {@code expression} is evaluated, and never NULL
   * @param values the replacements so far. Where the binder repeats an operand, as for BETWEEN, its
   *     first occurrence is evaluated on all rows that any other is.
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
      case Expression.Case choice -> {
        List<Expression> conditions = new ArrayList<>();
        List<Expression> results = new ArrayList<>();
        for (Expression condition : choice.conditions()) {
          Expression reached = createGuard(guard, conditions, Constant.TRUE);
          Expression replaced =
              evaluateOnce(replacePlaceholders(condition, reached, values), reached);
          Expression taken = createGuard(guard, conditions, replaced);
          results.add(replacePlaceholders(choice.results().get(results.size()), taken, values));
          conditions.add(replaced);
        }
        Expression remaining = createGuard(guard, conditions, Constant.TRUE);
        yield new Expression.Case(
            conditions, results, replacePlaceholders(choice.otherwise(), remaining, values));
      }
      case Expression.Coalesce coalesce -> {
        List<Expression> arguments = new ArrayList<>();
        List<Expression> present = new ArrayList<>();
        for (Expression argument : coalesce.arguments()) {
          Expression reached = createGuard(guard, present, Constant.TRUE);
          arguments.add(evaluateOnce(replacePlaceholders(argument, reached, values), reached));
          present.add(Conditions.negate(Conditions.isNull(arguments.getLast())));
        }
        yield new Expression.Coalesce(arguments);
      }
      default ->
          Expressions.mapChildren(expression, child -> replacePlaceholders(child, guard, values));
    };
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
    Expression expression = replacePlaceholders(subquery.expression(), guard, values);
    return subquery.kind() == Subquery.Kind.SCALAR
        ? new SubqueryJoiner(this, guard).joinScalar(subquery.plan(), expression)
        : new ExistenceJoiner(this, guard, subquery, expression).joinAsValue();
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
