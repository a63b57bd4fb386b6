package dev.trivet.optimizer.search;

import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.JoinKey;
import dev.trivet.plan.PlanNode.PerBucket;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.RankFilter;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.PlanNode.Union;
import dev.trivet.plan.PlanNode.Window;
import java.util.ArrayList;
import java.util.List;

/**
 * Follows a join key down to the scan columns that it comes from or must equal. Dropping a scanned
 * row whose value has no match at that join then changes nothing but the work.
 */
final class KeyTracer {
  /** A scan column, and whether rows change tasks between the scan and the join. */
  record Origin(Scan scan, Column column, boolean crossesExchange) {}

  /** A join whose build side has every value of a column in its key at {@code keyIndex}. */
  record Restriction(Join join, int keyIndex) {}

  private final List<Origin> origins = new ArrayList<>();

  private KeyTracer() {}

  /** Returns the origins of {@code column}, an output of {@code node}. */
  static List<Origin> findOrigins(PlanNode node, Column column) {
    KeyTracer tracer = new KeyTracer();
    tracer.trace(node, column, false);
    return tracer.origins;
  }

  /**
   * Returns the joins that bound the non-NULL values of {@code column}, an output of {@code node}.
   */
  static List<Restriction> findRestrictions(PlanNode node, Column column) {
    return switch (node) {
      case Filter _, PerBucket _, Exchange _, Sort _ ->
          findRestrictions(node.children().getFirst(), column);
      case Aggregate aggregate when aggregate.keys().contains(column) ->
          findRestrictions(aggregate.input(), column);
      case Project project when findDefinition(project, column) instanceof Column source ->
          findRestrictions(project.input(), source);
      case Join join when !column.equals(join.mark()) -> findJoinRestrictions(join, column);
      default -> List.of();
    };
  }

  private static List<Restriction> findJoinRestrictions(Join join, Column column) {
    boolean keepsOnlyMatches =
        !join.type().keepsUnmatchedLeft() && !join.type().keepsUnmatchedRight();
    for (int index = 0; keepsOnlyMatches && index < join.keys().size(); index++) {
      JoinKey key = join.keys().get(index);
      if (!key.nullSafe() && (column.equals(key.left()) || column.equals(key.right()))) {
        return PlanNodes.concat(
            List.of(new Restriction(join, index)), findRestrictions(join.left(), key.left()));
      }
    }
    return findRestrictions(
        join.left().outputs().contains(column) ? join.left() : join.right(), column);
  }

  private static Expression findDefinition(Project project, Column output) {
    return project.expressions().get(output.findIndex(project.outputs()));
  }

  private void trace(PlanNode node, Column column, boolean crossesExchange) {
    switch (node) {
      case Scan scan -> origins.add(new Origin(scan, column, crossesExchange));
      case Filter _, PerBucket _ -> trace(node.children().getFirst(), column, crossesExchange);
      case Exchange exchange -> trace(exchange.input(), column, true);
      case Aggregate aggregate when aggregate.keys().contains(column) ->
          trace(aggregate.input(), column, crossesExchange);
      case RankFilter filter when filter.partitionKeys().contains(column) ->
          trace(filter.input(), column, crossesExchange);
      case Window window when window.partitionKeys().contains(column) ->
          trace(window.input(), column, crossesExchange);
      case Project project when findDefinition(project, column) instanceof Column source ->
          trace(project.input(), source, crossesExchange);
      case Union union -> {
        int index = column.findIndex(union.outputs());
        union
            .children()
            .forEach(child -> trace(child, child.outputs().get(index), crossesExchange));
      }
      case Join join when join.type() != JoinType.FULL -> traceJoin(join, column, crossesExchange);
      default -> {}
    }
  }

  /** A side whose columns can be NULL-extended is reached only through a key of the other side. */
  private void traceJoin(Join join, Column column, boolean crossesExchange) {
    boolean isLeft = join.left().outputs().contains(column);
    boolean isRight = join.right().outputs().contains(column);
    if (!(isLeft && !join.type().keepsUnmatchedRight())
        && !(isRight && !join.type().keepsUnmatchedLeft())) {
      return;
    }
    trace(isLeft ? join.left() : join.right(), column, crossesExchange);
    for (JoinKey key : join.keys()) {
      if (column.equals(isLeft ? key.left() : key.right())) {
        trace(
            isLeft ? join.right() : join.left(),
            isLeft ? key.right() : key.left(),
            crossesExchange);
        return;
      }
    }
  }
}
