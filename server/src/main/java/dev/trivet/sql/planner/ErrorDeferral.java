package dev.trivet.sql.planner;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.ExpressionProperties;
import dev.trivet.expression.Functions;
import dev.trivet.io.TimeSlice;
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
 * ones.
 */
public final class ErrorDeferral {
  /**
   * True on every row. The optimizer moves no predicate that contains it, because it is volatile.
   */
  private static final Expression PUSHDOWN_BARRIER =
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
  }

  /** Returns whether {@code root} can fail before it computes the columns of its result rows. */
  public static boolean isApplicable(PlanNode root) {
    PlanNode rows = root instanceof PlanNode.Project project ? project.input() : root;
    return !(rows instanceof PlanNode.Leaf) && PlanProperties.canFail(rows);
  }

  public static PlanNode deferErrors(PlanContext context, PlanNode root) {
    return new ErrorDeferral(context, root).rewritePlan(root);
  }

  /** Returns a plan with the rows and outputs of {@code plan}. */
  private PlanNode rewritePlan(PlanNode plan) {
    Decorrelated rows = applyPredicates(deferNode(plan));
    return new PlanNode.Project(
        rows.plan(), plan.outputs(), plan.outputs().stream().map(rows::rewrite).toList());
  }

  private Decorrelated deferNode(PlanNode node) {
    TimeSlice.checkpoint();
    return switch (node) {
      case PlanNode.Project project -> deferProject(project);
      case PlanNode.Filter filter -> deferPredicate(deferNode(filter.input()), filter.predicate());
      case PlanNode.Join join -> deferJoin(join);
      case PlanNode.Sort sort -> deferSort(sort);
      case PlanNode.Window window ->
          new WindowDeferral(context, applyPredicates(deferNode(window.input())))
              .deferArguments(window);
      case PlanNode.Shared shared when sharedUseCounts.getOrDefault(shared.id(), 0) == 1 ->
          deferNode(shared.input());
      default -> Decorrelated.of(rewriteInputs(node));
    };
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

  private Decorrelated deferProject(PlanNode.Project project) {
    Decorrelated input = deferNode(project.input());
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
            applyPredicates(deferNode(sort.input())),
            sort.keys().stream().map(SortKey::column).toList());
    return input.withPlan(
        new PlanNode.Sort(input.plan(), sort.keys(), sort.offset(), sort.limit()));
  }

  private Decorrelated deferJoin(PlanNode.Join join) {
    JoinType type = join.type();
    Decorrelated left = deferNode(join.left());
    Decorrelated right = deferNode(join.right());
    if (type == JoinType.INNER) {
      return deferPredicate(PredicatePullUp.multiply(left, right), join.residual());
    }
    Expression condition = right.rewrite(left.rewrite(join.residual()));
    if (type.keepsUnmatchedRight()) {
      left = prepareNullableInput(left);
    } else if (type == JoinType.SINGLE || ExpressionProperties.canFail(condition)) {
      left = applyPredicates(left);
    }
    right = prepareNullableInput(right);
    return PredicatePullUp.multiply(left, right)
        .withPlan(new JoinKeyGuards(context).rejoin(join, left.plan(), right.plan(), condition));
  }

  /** Makes each definition NULL on the rows that an outer join extends with NULLs. */
  private Decorrelated prepareNullableInput(Decorrelated input) {
    Column matched = context.allocate("matched", DataType.BOOLEAN);
    Map<Column, Expression> definitions = new HashMap<>(input.definitions());
    definitions.replaceAll((_, value) -> Conditions.nullUnless(matched, value));
    PlanNode plan =
        Plans.extend(applyPredicates(input).plan(), List.of(matched), List.of(Constant.TRUE));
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

  private Decorrelated applyPredicates(Decorrelated rows) {
    List<Expression> keys =
        rows.predicates().stream()
            .filter(term -> JoinKeyGuards.isFallibleKey(term, rows.plan()))
            .toList();
    List<Expression> others =
        rows.predicates().stream().filter(term -> !keys.contains(term)).toList();
    PlanNode plan = rows.plan();
    if (!keys.isEmpty()) {
      // The other predicates may guard a key, so they also run first, but without their errors.
      plan =
          new JoinKeyGuards(context)
              .applyKeys(Plans.filter(plan, JoinKeyGuards.findOwnTests(plan, others)), keys);
    }
    return new Decorrelated(filterInOrder(plan, others), List.of(), rows.definitions());
  }

  /** Returns a filter that stays above {@code plan}. */
  static PlanNode filterInOrder(PlanNode plan, List<Expression> predicates) {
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
    return SpeculativeKeys.needsGuard(conjunct) || ExpressionProperties.isVolatile(conjunct);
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
