package dev.trivet.sql.planner;

import dev.trivet.plan.Column;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Guards the non-repeatable shared inputs that several subqueries read. Such an input cannot take
 * each subquery's domain, so it runs once if any of those domains has a row, and otherwise never.
 *
 * <p>A domain may depend on an earlier use of the input. It is computed as if the input were empty,
 * which is exact unless that earlier use's domain has a row, and then the input runs anyway.
 */
public record SharedInputGuards(PlanContext context) {
  /** Returns a plan with the rows of the complete plan {@code root}. */
  public PlanNode addGuards(PlanNode root) {
    if (context.guardsSharedInputs()) {
      return root;
    }
    // A CTE has a higher id than those that it reads, and its guard becomes their domain.
    List<Integer> sharedIds =
        Plans.listNodes(root).stream()
            .filter(PlanNode.Shared.class::isInstance)
            .map(PlanNode.Shared.class::cast)
            .filter(
                shared ->
                    !PlanProperties.isRepeatable(shared.input()) && PlanProperties.canFail(shared))
            .map(PlanNode.Shared::id)
            .distinct()
            .sorted(Comparator.reverseOrder())
            .toList();
    PlanNode plan = root;
    for (int sharedId : sharedIds) {
      plan = guardInput(plan, sharedId);
    }
    return plan;
  }

  private PlanNode guardInput(PlanNode root, int sharedId) {
    List<PlanNode> domains = new ArrayList<>();
    if (!collectDomains(root, sharedId, domains)) {
      return root;
    }
    return PlanTraversal.transformBottomUp(
        root,
        node -> {
          if (!isUse(node, sharedId)) {
            return node;
          }
          PlanNode guarded =
              new DomainPushDown(context, List.of(), () -> createGuard(domains), true)
                  .decorrelate(node.children().getFirst(), List.of())
                  .plan();
          return new PlanNode.Shared(sharedId, Plans.select(guarded, node.outputs()));
        });
  }

  /**
   * Adds the domain of each use in {@code plan}. Returns false if one has none that may be copied.
   */
  private boolean collectDomains(PlanNode plan, int sharedId, List<PlanNode> domains) {
    if (!isJoinWithDomain(plan, sharedId)) {
      return !isUse(plan, sharedId)
          && plan.children().stream().allMatch(child -> collectDomains(child, sharedId, domains));
    }
    // A use in nested subqueries is needed only if the domain of each has a row.
    List<PlanNode> guards = new ArrayList<>();
    for (PlanNode join = plan; !isUse(join, sharedId); join = join.children().getFirst()) {
      PlanNode original = join.children().getLast();
      if (!collectDomains(original, sharedId, domains)) {
        return false;
      }
      PlanNode domain = removeUses(original, sharedId);
      // Without the input's rows, an expression could fail that does not fail with them.
      if (context.mayCopyForGuard(domain)
          && PlanProperties.isRepeatable(domain)
          && !(containsUse(original, sharedId) && PlanProperties.canFail(domain))) {
        guards.add(domain);
      }
    }
    guards.stream()
        .reduce(
            (left, right) ->
                Plans.join(
                    JoinType.INNER,
                    createGuard(List.of(left)),
                    createGuard(List.of(right)),
                    Constant.TRUE))
        .ifPresent(domains::add);
    return !guards.isEmpty();
  }

  /** Returns a plan that has one row if one of {@code domains} has any. */
  private PlanNode createGuard(List<PlanNode> domains) {
    List<PlanNode> branches = new ArrayList<>();
    for (PlanNode domain : domains) {
      PlanBuilder builder = new PlanBuilder(context, context.copy(domain).plan());
      List<Column> key = List.of(builder.addColumn(Constant.TRUE));
      branches.add(Plans.select(builder.getPlan(), key));
    }
    List<Column> outputs = context.allocateLike(branches.getFirst().outputs());
    return Plans.distinct(new PlanNode.Union(branches, outputs), outputs);
  }

  /**
   * Returns {@code plan} for an empty input. A shared input around a use then has other rows, so it
   * is inlined.
   */
  private static PlanNode removeUses(PlanNode plan, int sharedId) {
    List<Integer> enclosingIds =
        Plans.listNodes(plan).stream()
            .filter(node -> node instanceof PlanNode.Shared && containsUse(node, sharedId))
            .map(node -> ((PlanNode.Shared) node).id())
            .toList();
    return PlanTraversal.transformBottomUp(
        plan,
        node ->
            switch (node) {
              case PlanNode.Shared shared when shared.id() == sharedId ->
                  new PlanNode.Values(shared.outputs(), List.of());
              case PlanNode.Shared shared when enclosingIds.contains(shared.id()) -> shared.input();
              case PlanNode.Join join
                  when join.type() == JoinType.SINGLE && PlanProperties.isEmpty(join.right()) ->
                  Plans.join(JoinType.LEFT, join.left(), join.right(), join.residual());
              default -> node;
            });
  }

  private static boolean isJoinWithDomain(PlanNode plan, int sharedId) {
    return plan instanceof PlanNode.Join join
        && join.type() == JoinType.INNER
        && isDomain(join.right())
        && (isUse(join.left(), sharedId) || isJoinWithDomain(join.left(), sharedId));
  }

  /** A written DISTINCT has the same form, and is a correct but weaker guard. */
  private static boolean isDomain(PlanNode plan) {
    return plan instanceof PlanNode.Shared shared
        ? isDomain(shared.input())
        : plan instanceof PlanNode.Aggregate aggregate && aggregate.calls().isEmpty();
  }

  private static boolean containsUse(PlanNode plan, int sharedId) {
    return Plans.listNodes(plan).stream().anyMatch(node -> isUse(node, sharedId));
  }

  private static boolean isUse(PlanNode node, int sharedId) {
    return node instanceof PlanNode.Shared shared && shared.id() == sharedId;
  }
}
