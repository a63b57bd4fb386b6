package dev.trivet.sql.planner;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.ExpressionProperties;
import dev.trivet.expression.Functions;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.SortKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Moves the expressions that can fail as far up a plan as they can go, so that they see only the
 * rows and CASE branches that need them. The plan is slower, so it runs only after an error.
 *
 * <p>Each step returns a {@link Decorrelated}, whose predicates and definitions are the deferred
 * ones. Where an operator needs their values, their errors pass through it in TEXT columns, and new
 * deferred expressions raise them from there. A row on which a deferred predicate fails is
 * <em>uncertain</em>: it stands for any number of rows that have its values, and any value where it
 * has an error. An operator may drop it only if it would drop all of those rows. An operator that
 * cannot carry it raises its error, and so does the root. So no answer depends on a failed value.
 */
public final class ErrorDeferral {
  /**
   * True on every row. The optimizer moves no predicate that contains it, because it is volatile.
   */
  public static final Expression PUSHDOWN_BARRIER =
      Conditions.negate(Conditions.isNull(Functions.resolve("random", List.of())));

  private final PlanContext context;
  private final Map<Integer, Integer> sharedUseCounts = new HashMap<>();

  private ErrorDeferral(PlanContext context, PlanNode root) {
    this.context = context;
    for (PlanNode node : Plans.listNodes(root)) {
      if (node instanceof PlanNode.Shared shared) {
        sharedUseCounts.merge(shared.id(), 1, Integer::sum);
      }
    }
    for (RecursiveTable table : context.getRecursiveTables()) {
      // These have uses in other plans.
      table.findUnrepeatableInputs().forEach(shared -> sharedUseCounts.put(shared.id(), 2));
    }
  }

  /** Returns whether {@code root} can fail before it computes the columns of its result rows. */
  public static boolean isApplicable(PlanNode root) {
    PlanNode rows = root instanceof PlanNode.Project project ? project.input() : root;
    return !(rows instanceof PlanNode.Leaf) && PlanProperties.canFail(rows);
  }

  public static PlanNode deferErrors(PlanContext context, PlanNode root) {
    PlanNode plan = EarlyFilters.addFilters(root);
    // Only copies make an input larger than this, and copies of copies would grow exponentially.
    context.setMaxCopiedInputSize(2 * Plans.listNodes(plan).size());
    return new ErrorDeferral(context, plan).rewritePlan(plan);
  }

  /** Returns a plan with the rows and outputs of {@code plan}. */
  private PlanNode rewritePlan(PlanNode plan) {
    Decorrelated rows = applyPredicates(deferNode(plan, false));
    return new PlanNode.Project(
        rows.plan(), plan.outputs(), plan.outputs().stream().map(rows::rewrite).toList());
  }

  /** {@code isFiltered} says whether a filter or join above can still drop an uncertain row. */
  private Decorrelated deferNode(PlanNode node, boolean isFiltered) {
    TimeSlice.checkpoint();
    if (raisesErrorEarly(node, isFiltered)) {
      context.recordEarlyError();
    }
    return switch (node) {
      case PlanNode.Project project ->
          deferProject(project, deferNode(project.input(), isFiltered));
      case PlanNode.Filter filter ->
          deferPredicate(deferNode(filter.input(), true), filter.predicate());
      case PlanNode.Join join -> deferJoin(join);
      case PlanNode.Aggregate aggregate
          when isFiltered && !LazySharedInputs.isDemandPlan(aggregate) ->
          new AggregateDeferral(context)
              .deferAggregate(aggregate, dropRejectedRows(deferNode(aggregate.input(), true)));
      case PlanNode.Union union when isFiltered ->
          new UnionDeferral(context)
              .deferUnion(
                  union,
                  union.children().stream()
                      .map(child -> dropRejectedRows(deferNode(child, true)))
                      .toList());
      case PlanNode.Sort sort -> deferSort(sort);
      case PlanNode.Window window ->
          new WindowDeferral(context, applyPredicates(deferNode(window.input(), false)))
              .deferArguments(window);
      case PlanNode.Shared shared when sharedUseCounts.getOrDefault(shared.id(), 0) == 1 ->
          deferNode(shared.input(), isFiltered);
      default -> Decorrelated.of(rewriteInputs(node));
    };
  }

  private static boolean raisesErrorEarly(PlanNode node, boolean isFiltered) {
    if (node instanceof PlanNode.Join join && join.type() == JoinType.SINGLE) {
      return true;
    }
    boolean carriesErrors =
        switch (node) {
          case PlanNode.Filter _, PlanNode.Project _ -> PlanProperties.isOperatorRepeatable(node);
          case PlanNode.Join join -> join.type() != JoinType.FULL;
          case PlanNode.Aggregate _, PlanNode.Union _ -> true;
          default -> false;
        };
    return isFiltered && !carriesErrors && PlanProperties.canFail(node);
  }

  private PlanNode rewriteInputs(PlanNode node) {
    return switch (node) {
      case PlanNode.Union union ->
          new PlanNode.Union(
              union.children().stream().map(this::rewritePlan).toList(), union.outputs());
      case PlanNode.Shared shared -> new PlanNode.Shared(shared.id(), rewritePlan(shared.input()));
      case PlanNode.Expand expand ->
          new PlanNode.Expand(rewritePlan(expand.input()), expand.outputs(), expand.projections());
      case PlanNode.Aggregate aggregate ->
          new PlanNode.Aggregate(
              rewritePlan(aggregate.input()), aggregate.keys(), aggregate.calls(), false);
      default -> node;
    };
  }

  private Decorrelated deferProject(PlanNode.Project project, Decorrelated input) {
    Decorrelated rows =
        PredicatePullUp.addDefinitions(
            project.expressions().stream().anyMatch(ExpressionProperties::isVolatile)
                ? applyPredicates(input)
                : input,
            project);
    return computeColumns(
        rows,
        project.outputs().stream().filter(column -> !isDeferrable(rows.rewrite(column))).toList());
  }

  private Decorrelated deferSort(PlanNode.Sort sort) {
    Decorrelated input =
        computeColumns(
            applyPredicates(deferNode(sort.input(), false)),
            sort.keys().stream().map(SortKey::column).toList());
    return input.withPlan(
        new PlanNode.Sort(input.plan(), sort.keys(), sort.offset(), sort.limit()));
  }

  private Decorrelated deferJoin(PlanNode.Join join) {
    Decorrelated left = deferNode(join.left(), true);
    Decorrelated right = deferNode(join.right(), true);
    return switch (join.type()) {
      case INNER -> deferPredicate(PredicatePullUp.multiply(left, right), join.residual());
      case FULL -> deferFullJoin(join, applyPredicates(left), applyPredicates(right));
      default ->
          new OuterJoinDeferral(context, dropRejectedRows(left), applyKeys(right), join.residual())
              .deferJoin(join);
    };
  }

  /** As in PostgreSQL, a full join computes its keys on all rows. */
  private Decorrelated deferFullJoin(PlanNode.Join join, Decorrelated left, Decorrelated right) {
    Expression condition = right.rewrite(left.rewrite(join.residual()));
    Decorrelated nullableLeft = prepareNullableInput(context, left);
    Decorrelated nullableRight = prepareNullableInput(context, right);
    return PredicatePullUp.multiply(nullableLeft, nullableRight)
        .withPlan(Plans.rejoin(join, nullableLeft.plan(), nullableRight.plan(), condition));
  }

  /** Makes each definition NULL on the rows that an outer join extends with NULLs. */
  static Decorrelated prepareNullableInput(PlanContext context, Decorrelated input) {
    Column matched = context.allocate("matched", DataType.BOOLEAN);
    Map<Column, Expression> definitions = new HashMap<>(input.definitions());
    definitions.replaceAll((_, value) -> Conditions.nullUnless(matched, value));
    PlanNode plan = Plans.extend(input.plan(), List.of(matched), List.of(Constant.TRUE));
    return new Decorrelated(plan, List.of(), definitions);
  }

  private Decorrelated deferPredicate(Decorrelated input, Expression predicate) {
    List<Expression> conjuncts =
        addCommonTerms(Expressions.splitConjuncts(input.rewrite(predicate)));
    // As in PostgreSQL, the conjunct with the fewest operators is evaluated first.
    List<Expression> ordered =
        conjuncts.stream()
            .filter(ErrorDeferral::dependsOnOrder)
            .sorted(Comparator.comparingInt(ErrorDeferral::countOperators))
            .toList();
    Decorrelated rows =
        new Decorrelated(
            Plans.filter(
                input.plan(), conjuncts.stream().filter(term -> !dependsOnOrder(term)).toList()),
            Plans.concatenate(input.predicates(), ordered),
            input.definitions());
    // Above a join, a volatile predicate would be evaluated once for each match of a row.
    return ordered.stream().anyMatch(ExpressionProperties::isVolatile)
        ? applyPredicates(rows)
        : rows;
  }

  /** Adds the terms that all arms of a deferred OR have, because one may be a join's only key. */
  static List<Expression> addCommonTerms(List<Expression> conjuncts) {
    List<Expression> terms = new ArrayList<>(conjuncts);
    for (Expression conjunct : conjuncts) {
      if (conjunct instanceof Expression.Or or && dependsOnOrder(or)) {
        findImpliedTerms(or).stream().filter(term -> !dependsOnOrder(term)).forEach(terms::add);
      }
    }
    return terms;
  }

  private static Set<Expression> findImpliedTerms(Expression predicate) {
    TimeSlice.checkpoint();
    Set<Expression> terms = new LinkedHashSet<>();
    switch (predicate) {
      case Expression.And and ->
          and.arguments().forEach(term -> terms.addAll(findImpliedTerms(term)));
      case Expression.Or or -> {
        terms.addAll(findImpliedTerms(or.arguments().getFirst()));
        or.arguments().stream().skip(1).forEach(arm -> terms.retainAll(findImpliedTerms(arm)));
      }
      default -> terms.add(predicate);
    }
    return terms;
  }

  private Decorrelated applyKeys(Decorrelated rows) {
    return new InnerJoinDeferral(context).applyKeys(rows);
  }

  /** Drops the rows that a deferred predicate rejects, and raises the error of an uncertain one. */
  private Decorrelated applyPredicates(Decorrelated input) {
    Decorrelated rows = applyKeys(input);
    return new Decorrelated(
        filterInOrder(rows.plan(), rows.predicates()), List.of(), rows.definitions());
  }

  /** Drops the rows that a deferred predicate rejects, and keeps the uncertain ones. */
  private Decorrelated dropRejectedRows(Decorrelated input) {
    Decorrelated rows = applyKeys(input);
    return rows.withPlan(Plans.filter(rows.plan(), ErrorValues.acceptFailures(rows.predicates())));
  }

  /** Returns a filter that stays above {@code plan}. */
  private static PlanNode filterInOrder(PlanNode plan, List<Expression> predicates) {
    if (predicates.isEmpty()) {
      return plan;
    }
    // A CASE fixes the order of evaluation: the first predicate that is not true rejects the row.
    List<Expression> rejections =
        predicates.stream()
            .map(predicate -> Conditions.negate(Conditions.isNotDistinct(predicate, Constant.TRUE)))
            .toList();
    return new PlanNode.Filter(
        plan,
        new Expression.Case(
            rejections, Collections.nCopies(rejections.size(), Constant.FALSE), PUSHDOWN_BARRIER));
  }

  /** Adds those of {@code columns} that are deferred to the plan. */
  static Decorrelated computeColumns(Decorrelated rows, List<Column> columns) {
    List<Column> deferred =
        columns.stream().filter(rows.definitions()::containsKey).distinct().toList();
    Map<Column, Expression> remaining = new HashMap<>(rows.definitions());
    deferred.forEach(remaining::remove);
    return new Decorrelated(
        Plans.extend(rows.plan(), deferred, deferred.stream().map(rows::rewrite).toList()),
        rows.predicates(),
        remaining);
  }

  static boolean isDeferrable(Expression value) {
    return ExpressionProperties.canFail(value) && !ExpressionProperties.isVolatile(value);
  }

  private static boolean dependsOnOrder(Expression conjunct) {
    return ExpressionProperties.canFail(conjunct) || ExpressionProperties.isVolatile(conjunct);
  }

  private static int countOperators(Expression expression) {
    int ownCount =
        switch (expression) {
          case Expression.Call _ -> 1;
          // PostgreSQL converts a string with an output and an input function.
          case Expression.Cast cast
              when cast.argument().type().isString() && !cast.type().isString() ->
              2;
          default -> 0;
        };
    return ownCount
        + Expressions.getChildren(expression).stream()
            .mapToInt(ErrorDeferral::countOperators)
            .sum();
  }
}
