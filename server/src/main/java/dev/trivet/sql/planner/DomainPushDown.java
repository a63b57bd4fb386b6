package dev.trivet.sql.planner;

import static dev.trivet.sql.planner.Plans.concatenate;

import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decorrelates any subquery by evaluating it for every row of the domain: the distinct values of
 * the outer columns that it reads. The domain is joined where the subquery stops depending on it,
 * and each operator above treats the domain's columns as one more grouping or partitioning key.
 */
final class DomainPushDown {
  private final PlanContext context;
  private final List<Column> outerColumns;
  private final Supplier<PlanNode> domains;
  private final boolean guardsErrors;

  /** The new identifier of each shared input into which the domain was pushed. */
  private final Map<Integer, Integer> sharedIds = new HashMap<>();

  private @Nullable DomainPushDown singleRowPushDown;

  /**
   * @param domains gives a new copy of the domain, whose outputs start with one column for each of
   *     {@code outerColumns}
   * @param guardsErrors whether an expression that can fail counts as dependent, so that an empty
   *     domain keeps it from being evaluated
   */
  DomainPushDown(
      PlanContext context,
      List<Column> outerColumns,
      Supplier<PlanNode> domains,
      boolean guardsErrors) {
    this.context = context;
    this.outerColumns = outerColumns;
    this.domains = domains;
    this.guardsErrors = guardsErrors;
  }

  /** {@code outerKey} computes the domain row of an outer row. */
  Decorrelated decorrelate(PlanNode plan, List<Expression> outerKey) {
    Pushed pushed = push(plan);
    return new Decorrelated(
        pushed.plan(), Conditions.areNotDistinct(outerKey, pushed.keys()), Map.of());
  }

  /** A plan with all the original outputs, and the domain row of each row in {@code keys}. */
  private record Pushed(PlanNode plan, List<Column> keys) {}

  private Pushed push(PlanNode plan) {
    if (!isDependent(plan)) {
      return joinDomain(plan);
    }
    if (!variesWithOuterRow(plan) && needsSingleEvaluation(plan)) {
      if (plan instanceof PlanNode.Shared shared && !context.guardsSharedInputs()) {
        return context.isDemanded(shared) ? joinDomain(shared) : demandInput(shared);
      }
      if (!outerColumns.isEmpty()) {
        return joinDomain(getSingleRowPushDown().push(plan).plan());
      }
    }
    return switch (plan) {
      case PlanNode.Values values ->
          expand(push(Plans.SINGLE_ROW), values.outputs(), values.rows());
      case PlanNode.Union union -> pushIntoUnion(union);
      case PlanNode.Join join -> pushIntoJoin(join);
      case PlanNode.Unary unary -> pushIntoUnary(unary, push(unary.input()));
      default -> throw new IllegalArgumentException("a leaf reads an outer column: " + plan);
    };
  }

  private Pushed demandInput(PlanNode.Shared shared) {
    PlanNode domain = domains.get();
    return new Pushed(
        LazySharedInputs.createDemandPlan(
            context, context.getInputKey(shared), domain, shared.outputs()),
        domain.outputs());
  }

  private Pushed joinDomain(PlanNode plan) {
    PlanNode domain = domains.get();
    return new Pushed(
        plan.equals(Plans.SINGLE_ROW)
            ? domain
            : Plans.join(JoinType.INNER, plan, domain, Constant.TRUE),
        domain.outputs());
  }

  private boolean isDependent(PlanNode plan) {
    return variesWithOuterRow(plan) || (guardsErrors && PlanProperties.canFail(plan));
  }

  private boolean variesWithOuterRow(PlanNode plan) {
    return PlanProperties.readsAny(plan, Set.copyOf(outerColumns))
        || (!outerColumns.isEmpty() && PlanProperties.isVolatile(plan, Set.of()));
  }

  /**
   * Returns whether the domain's rows must see one evaluation of the uncorrelated {@code node}. An
   * aggregate outside a shared input has the same groups in each evaluation, and pushing the domain
   * into it skips the groups that no outer row needs.
   */
  private static boolean needsSingleEvaluation(PlanNode node) {
    return node instanceof PlanNode.Shared shared
        ? !PlanProperties.isRepeatable(shared.input())
        : !(node instanceof PlanNode.Aggregate) && !PlanProperties.isOperatorRepeatable(node);
  }

  /** Returns the push-down of a domain that has one row if this domain has any. */
  private DomainPushDown getSingleRowPushDown() {
    if (singleRowPushDown == null) {
      singleRowPushDown =
          new DomainPushDown(
              context,
              List.of(),
              () -> Plans.reduceToExistence(context, domains.get()),
              guardsErrors);
    }
    return singleRowPushDown;
  }

  /** Every use of {@code shared} gets the whole domain, so the uses still have the same rows. */
  private Pushed pushIntoShared(PlanNode.Shared shared, Pushed input) {
    if (PlanProperties.isRepeatable(shared.input())) {
      return input;
    }
    return new Pushed(
        new PlanNode.Shared(
            sharedIds.computeIfAbsent(shared.id(), context::replaceSharedId),
            Plans.select(input.plan(), concatenate(shared.outputs(), input.keys()))),
        input.keys());
  }

  private Pushed pushIntoUnary(PlanNode.Unary node, Pushed input) {
    PlanNode plan = input.plan();
    List<Column> keys = input.keys();
    return switch (node) {
      case PlanNode.Filter filter ->
          new Pushed(new PlanNode.Filter(plan, rewrite(filter.predicate(), keys)), keys);
      case PlanNode.Project project ->
          new Pushed(
              new PlanNode.Project(
                  plan,
                  concatenate(project.outputs(), keys),
                  rewriteRow(project.expressions(), keys)),
              keys);
      case PlanNode.Expand expand -> expand(input, expand.outputs(), expand.projections());
      case PlanNode.Aggregate aggregate when aggregate.keys().isEmpty() ->
          aggregateEachDomainRow(input, aggregate.calls());
      case PlanNode.Aggregate aggregate ->
          new Pushed(
              new PlanNode.Aggregate(
                  plan, concatenate(aggregate.keys(), keys), aggregate.calls(), false),
              keys);
      case PlanNode.Window window ->
          new Pushed(
              new PlanNode.Window(
                  plan, concatenate(keys, window.partitionKeys()), window.order(), window.calls()),
              keys);
      case PlanNode.Sort sort -> {
        PlanNode ranked = Plans.rank(context, plan, "row_number", keys, sort.keys());
        yield new Pushed(Plans.limitRank(ranked, sort.offset(), sort.limit()), keys);
      }
      case PlanNode.Shared shared -> pushIntoShared(shared, input);
      default -> throw new IllegalArgumentException("not a logical plan: " + node);
    };
  }

  private Pushed expand(Pushed input, List<Column> outputs, List<List<Expression>> rows) {
    List<Column> keys = context.allocateLike(input.keys());
    return new Pushed(
        new PlanNode.Expand(
            input.plan(),
            concatenate(outputs, keys),
            rows.stream().map(row -> rewriteRow(row, input.keys())).toList()),
        keys);
  }

  /** An aggregate without keys has a row even for a domain row that has no input. */
  private Pushed aggregateEachDomainRow(Pushed input, List<AggregateCall> calls) {
    List<AggregateCall> groupedCalls = new ArrayList<>();
    List<Expression> values = new ArrayList<>();
    for (AggregateCall call : calls) {
      Column output = context.allocateLike(call.output());
      groupedCalls.add(
          new AggregateCall(
              output,
              call.function(),
              call.arguments(),
              call.distinct(),
              call.filter(),
              call.order()));
      values.add(Conditions.fillEmptyGroup(call, output));
    }
    PlanNode domain = domains.get();
    PlanNode joined =
        Plans.join(
            JoinType.LEFT,
            domain,
            new PlanNode.Aggregate(input.plan(), input.keys(), groupedCalls, false),
            Expressions.combineConjuncts(
                Conditions.areNotDistinct(domain.outputs(), input.keys())));
    List<Column> outputs = calls.stream().map(AggregateCall::output).toList();
    return new Pushed(Plans.extend(joined, outputs, values), domain.outputs());
  }

  private Pushed pushIntoUnion(PlanNode.Union union) {
    List<PlanNode> children = new ArrayList<>();
    List<Column> childKeys = List.of();
    for (PlanNode child : union.children()) {
      Pushed pushed = push(child);
      childKeys = pushed.keys();
      children.add(Plans.select(pushed.plan(), concatenate(child.outputs(), childKeys)));
    }
    List<Column> keys = context.allocateLike(childKeys);
    return new Pushed(new PlanNode.Union(children, concatenate(union.outputs(), keys)), keys);
  }

  /** A side needs the domain if it is dependent, or if its unmatched rows are emitted. */
  private Pushed pushIntoJoin(PlanNode.Join join) {
    JoinType type = join.type();
    boolean needsRight = type.keepsUnmatchedRight() || isDependent(join.right());
    if (!needsRight) {
      Pushed left = push(join.left());
      Expression condition = rewrite(join.residual(), left.keys());
      return new Pushed(Plans.rejoin(join, left.plan(), join.right(), condition), left.keys());
    }
    Pushed right = push(join.right());
    Expression condition = rewrite(join.residual(), right.keys());
    if ((type == JoinType.INNER || type == JoinType.RIGHT) && !isDependent(join.left())) {
      return new Pushed(Plans.rejoin(join, join.left(), right.plan(), condition), right.keys());
    }
    Pushed left = push(join.left());
    List<Expression> conjuncts =
        concatenate(
            Conditions.areNotDistinct(left.keys(), right.keys()),
            Expressions.splitConjuncts(condition));
    PlanNode joined =
        Plans.rejoin(join, left.plan(), right.plan(), Expressions.combineConjuncts(conjuncts));
    return type == JoinType.FULL
        ? mergeKeys(joined, left.keys(), right.keys())
        : new Pushed(joined, type == JoinType.RIGHT ? right.keys() : left.keys());
  }

  private Pushed mergeKeys(PlanNode joined, List<Column> leftKeys, List<Column> rightKeys) {
    List<Column> keys = context.allocateLike(leftKeys);
    List<Expression.Coalesce> values =
        IntStream.range(0, keys.size())
            .mapToObj(
                index ->
                    new Expression.Coalesce(List.of(leftKeys.get(index), rightKeys.get(index))))
            .toList();
    return new Pushed(Plans.extend(joined, keys, values), keys);
  }

  /** Returns {@code row} in terms of {@code keys}, followed by them. */
  private List<Expression> rewriteRow(List<Expression> row, List<Column> keys) {
    return concatenate(row.stream().map(value -> rewrite(value, keys)).toList(), keys);
  }

  private Expression rewrite(Expression expression, List<Column> keys) {
    Map<Column, Column> replacements = new HashMap<>();
    for (int index = 0; index < outerColumns.size(); index++) {
      replacements.put(outerColumns.get(index), keys.get(index));
    }
    return Expressions.substitute(expression, replacements);
  }
}
