package dev.trivet.sql.planner;

import static dev.trivet.sql.planner.Conditions.combineDisjuncts;
import static dev.trivet.sql.planner.Conditions.isNull;
import static dev.trivet.sql.planner.Conditions.negate;

import dev.trivet.columnar.DataType;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Joins one EXISTS or ANY subquery. IN is {@code = ANY}, and ALL is the negation of ANY.
 *
 * <p>Joins are two-valued. ANY is true if a join finds a row for which the comparison is true.
 * Otherwise it is NULL if a second copy of the subquery has a row for which the comparison is NULL.
 * That second test uses counts or equality keys, so that it is never a large nested loop.
 */
final class ExistenceJoiner {
  /** A row comparison's test for NULL emits each inner row once per subset of its columns. */
  private static final int MAX_MASKED_COLUMN_COUNT = 5;

  private final PlanBuilder outer;
  private final PlanContext context;
  private final Expression comparison;

  /** The comparison's conjuncts if they are all simple and there is no other correlation. */
  private final List<Comparison> terms;

  /**
   * The same without the guard, for the subquery's value. Only rows that pass the guard read that,
   * and later guards contain it, so a guard in it would double their size with each subquery.
   */
  private final List<Comparison> unguardedTerms;

  private Decorrelated inner;

  /** {@code expression} is the subquery's comparison without placeholders, or TRUE for EXISTS. */
  ExistenceJoiner(PlanBuilder outer, Expression guard, Subquery subquery, Expression expression) {
    this.outer = outer;
    this.context = outer.getContext();
    boolean isExists = subquery.kind() == Subquery.Kind.EXISTS;
    PlanNode plan = isExists ? removeIrrelevantTop(subquery.plan()) : subquery.plan();
    inner = new Decorrelator(outer, guard).decorrelate(plan);
    if (isExists && inner.predicates().isEmpty()) {
      inner = inner.withPlan(Plans.distinct(inner.plan(), List.of()));
    }
    Expression rewritten = inner.rewrite(expression);
    comparison =
        context.isGuarded() && !guard.equals(Constant.TRUE)
            ? guardComparison(rewritten, guard)
            : rewritten;
    terms = matchTerms(comparison);
    unguardedTerms = matchTerms(rewritten);
  }

  /** Returns the subquery's value. */
  Expression joinAsValue() {
    if (isDecidedByExtremes()) {
      return compareWithExtremes(unguardedTerms.getFirst());
    }
    Expression unknown = joinUnknownTest();
    Column found = joinMark(inner.plan(), inner.getConditionWith(comparison));
    return combine(found, unknown);
  }

  /**
   * Keeps the outer rows for which the subquery is true, or false if {@code negated}. Returns a
   * predicate that the caller must still apply.
   */
  Expression joinAsFilter(boolean negated) {
    if (isDecidedByExtremes()) {
      Expression value = compareWithExtremes(terms.getFirst());
      return negated ? negate(value) : value;
    }
    Expression unknown = negated ? joinUnknownTest() : Constant.FALSE;
    JoinType type = negated ? JoinType.ANTI : JoinType.SEMI;
    outer.setPlan(
        Plans.join(type, outer.getPlan(), inner.plan(), inner.getConditionWith(comparison)));
    return unknown.equals(Constant.FALSE) ? Constant.TRUE : negate(unknown);
  }

  /** Removes the top operators that cannot change whether there is a row. */
  private static PlanNode removeIrrelevantTop(PlanNode plan) {
    boolean irrelevant =
        switch (plan) {
          case PlanNode.Project _, PlanNode.Window _ -> true;
          case PlanNode.Sort sort -> sort.offset() == 0 && sort.limit() > 0;
          case PlanNode.Aggregate aggregate -> !aggregate.keys().isEmpty();
          default -> false;
        };
    return irrelevant ? removeIrrelevantTop(plan.children().getFirst()) : plan;
  }

  /**
   * Keeps the outer rows that {@code guard} rejects from raising an error, and equalities as keys.
   */
  private Expression guardComparison(Expression unguarded, Expression guard) {
    return Expressions.combineConjuncts(
        Expressions.splitConjuncts(unguarded).stream()
            .map(
                conjunct ->
                    Comparison.match(conjunct, outer.getPlan().outputs(), inner.plan().outputs())
                        .map(term -> term.guardOuterOperand(guard))
                        .orElseGet(() -> Conditions.nullUnless(guard, conjunct)))
            .toList());
  }

  private List<Comparison> matchTerms(Expression test) {
    List<Optional<Comparison>> matches =
        Expressions.splitConjuncts(test).stream()
            .map(term -> Comparison.match(term, outer.getPlan().outputs(), inner.plan().outputs()))
            .toList();
    return inner.predicates().isEmpty() && matches.stream().allMatch(Optional::isPresent)
        ? matches.stream().map(Optional::orElseThrow).toList()
        : List.of();
  }

  private boolean isDecidedByExtremes() {
    return terms.size() == 1
        && !terms.getFirst().isEquality()
        && !terms.getFirst().inner().type().equals(DataType.BOOLEAN);
  }

  /** An inequality holds for some value exactly if it holds for the minimum or the maximum. */
  private Expression compareWithExtremes(Comparison term) {
    List<Column> summary = joinSummary(inner.plan(), term.inner(), List.of("min", "max"));
    Expression found =
        combineDisjuncts(
            List.of(term.compareWith(summary.get(2)), term.compareWith(summary.get(3))));
    return combine(found, createUnknownTest(term.outer(), summary));
  }

  /**
   * Returns a non-NULL test of whether the comparison is NULL for a row, if it is true for none.
   */
  private Expression joinUnknownTest() {
    if (Expressions.splitConjuncts(comparison).stream().noneMatch(this::isNullable)) {
      return Constant.FALSE;
    }
    inner = inner.withPlan(context.shareUnlessRepeatable(inner.plan()));
    PlanContext.Copy copy = context.copy(inner.plan());
    if (terms.size() == 1) {
      Comparison term = unguardedTerms.getFirst();
      return createUnknownTest(
          term.outer(), joinSummary(copy.plan(), copy.rewrite(term.inner()), List.of()));
    }
    if (terms.size() > 1
        && terms.size() <= MAX_MASKED_COLUMN_COUNT
        && terms.stream().allMatch(Comparison::isEquality)) {
      return joinRowUnknownTest(copy);
    }
    return joinMark(copy.plan(), copy.rewrite(inner.getConditionWith(isNull(comparison))));
  }

  private boolean isNullable(Expression conjunct) {
    return Comparison.match(conjunct, outer.getPlan().outputs(), inner.plan().outputs())
        .map(
            term ->
                PlanProperties.isNullable(term.outer(), outer.getPlan())
                    || PlanProperties.isNullable(term.inner(), inner.plan()))
        .orElse(true);
  }

  /**
   * Inner rows with a NULL are compared with every outer row. The others are hashed once for each
   * pattern of NULLs that an outer row can have, with the same columns set to NULL.
   */
  private Expression joinRowUnknownTest(PlanContext.Copy copy) {
    List<Expression> nullTests =
        terms.stream().map(term -> isNull(copy.rewrite(term.inner()))).toList();
    PlanNode rowsWithNull = new PlanNode.Filter(copy.plan(), combineDisjuncts(nullTests));
    Column matchesInnerNull = joinMark(rowsWithNull, isNull(copy.rewrite(comparison)));

    PlanContext.Copy second = context.copy(inner.plan());
    List<List<Expression>> maskedRows =
        IntStream.range(1, 1 << terms.size()).mapToObj(mask -> maskRow(second, mask)).toList();
    List<Column> masked =
        terms.stream().map(term -> context.allocate("masked", term.inner().type())).toList();
    List<Expression> outerRow = terms.stream().map(Comparison::outer).toList();
    Column matchesOuterNull =
        joinMark(
            Plans.distinct(new PlanNode.Expand(second.plan(), masked, maskedRows), masked),
            Expressions.combineConjuncts(Conditions.areNotDistinct(outerRow, masked)));
    return combineDisjuncts(List.of(matchesInnerNull, matchesOuterNull));
  }

  private List<Expression> maskRow(PlanContext.Copy copy, int mask) {
    List<Expression> row = new ArrayList<>();
    for (Comparison term : terms) {
      boolean isMasked = (mask >> row.size() & 1) == 1;
      row.add(isMasked ? Constant.ofNull(term.inner().type()) : copy.rewrite(term.inner()));
    }
    return row;
  }

  /** Joins and returns {@code count(*)}, {@code count(value)}, and each of {@code functions}. */
  private List<Column> joinSummary(PlanNode plan, Expression value, List<String> functions) {
    PlanBuilder builder = new PlanBuilder(context, plan);
    List<Column> argument = List.of(builder.addColumn(value));
    List<AggregateCall> calls = new ArrayList<>();
    calls.add(
        Plans.createAggregateCall(
            context.allocate("row_count", DataType.BIGINT), "count", List.of()));
    calls.add(
        Plans.createAggregateCall(
            context.allocate("value_count", DataType.BIGINT), "count", argument));
    for (String function : functions) {
      calls.add(
          Plans.createAggregateCall(context.allocate(function, value.type()), function, argument));
    }
    PlanNode summary = new PlanNode.Aggregate(builder.getPlan(), List.of(), calls, false);
    outer.setPlan(Plans.join(JoinType.INNER, outer.getPlan(), summary, Constant.TRUE));
    return summary.outputs();
  }

  private static Expression createUnknownTest(Expression outerValue, List<Column> summary) {
    Column rowCount = summary.get(0);
    Expression hasRows = Conditions.compare(">", rowCount, Constant.ofLong(DataType.BIGINT, 0));
    return combineDisjuncts(
        List.of(
            Conditions.compare("<", summary.get(1), rowCount),
            Expressions.combineConjuncts(List.of(hasRows, isNull(outerValue)))));
  }

  private Column joinMark(PlanNode right, Expression condition) {
    Column mark = context.allocate("exists", DataType.BOOLEAN);
    outer.setPlan(Plans.markJoin(outer.getPlan(), right, condition, mark));
    return mark;
  }

  private static Expression combine(Expression found, Expression unknown) {
    return unknown.equals(Constant.FALSE)
        ? found
        : new Expression.Case(
            List.of(found, unknown),
            List.of(Constant.TRUE, Constant.ofNull(DataType.BOOLEAN)),
            Constant.FALSE);
  }
}
