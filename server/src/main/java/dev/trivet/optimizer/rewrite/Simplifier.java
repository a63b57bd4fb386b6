package dev.trivet.optimizer.rewrite;

import static java.util.Objects.requireNonNull;

import dev.trivet.expression.ConstantFolder;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.PlanNode.Values;
import dev.trivet.sql.planner.PlanProperties;
import java.util.List;

/** Local simplifications of one node whose children are already simplified. */
public final class Simplifier {
  private Simplifier() {}

  /**
   * Mirrors RIGHT joins, which the search does not accept. Folded constants and {@code LIMIT 0}
   * drop operands that could fail, as in PostgreSQL, and another LIMIT gets its input's order.
   */
  public static PlanNode normalizeNode(PlanNode node) {
    return switch (node) {
      case Join join when join.type().tracksRightMatches() && join.type() != JoinType.FULL ->
          PlanNodes.createJoin(
              requireNonNull(PlanNodes.findSwappedType(join.type())),
              /* left= */ join.right(),
              /* right= */ join.left(),
              join.residual(),
              join.outputs(),
              null);
      case Project project ->
          new Project(
              project.input(),
              project.outputs(),
              project.expressions().stream().map(ConstantFolder::fold).toList());
      case Sort sort -> simplifySort(sort);
      default -> node;
    };
  }

  public static PlanNode simplifySingleRowJoin(PlanNode node) {
    if (node instanceof Join join
        && (join.type() == JoinType.SINGLE || join.type() == JoinType.LEFT)
        && PlanProperties.hasExactlyOneRow(join.right())) {
      JoinType simpler = join.residual().equals(Constant.TRUE) ? JoinType.INNER : JoinType.LEFT;
      return PlanNodes.createJoin(
          simpler, join.left(), join.right(), join.residual(), join.outputs(), null);
    }
    return node;
  }

  /** Moves a LIMIT without an order into the ordered subquery that it reads, as users expect. */
  private static PlanNode simplifySort(Sort sort) {
    if (sort.limit() == 0) {
      return new Values(sort.outputs(), List.of());
    }
    if (!sort.keys().isEmpty()) {
      return sort;
    }
    if (!PlanNodes.dropsRows(sort)) {
      return sort.input();
    }
    return switch (sort.input()) {
      case Project project ->
          PlanNodes.replaceInput(
              project,
              simplifySort(new Sort(project.input(), List.of(), sort.offset(), sort.limit())));
      case Sort inner when inner.offset() == 0 ->
          new Sort(inner.input(), inner.keys(), sort.offset(), combineLimits(inner, sort));
      default -> sort;
    };
  }

  private static long combineLimits(Sort inner, Sort outer) {
    return inner.limit() == Sort.NO_LIMIT
        ? outer.limit()
        : Math.min(outer.limit(), Math.max(0, inner.limit() - outer.offset()));
  }
}
