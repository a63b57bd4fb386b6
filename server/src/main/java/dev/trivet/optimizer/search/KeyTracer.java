package dev.trivet.optimizer.search;

import dev.trivet.execution.aggregation.AggregateFunctions;
import dev.trivet.optimizer.rewrite.ExpressionErrors;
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
import java.util.Set;

/**
 * Follows a join key down to the scan columns that it comes from or must equal. Dropping a scanned
 * row whose value has no match at that join then changes nothing but the work.
 */
final class KeyTracer {
  private static final Set<String> FALLIBLE_WINDOW_FUNCTIONS = Set.of("ntile", "nth_value");

  /** A scan column, and whether rows change tasks between the scan and the join. */
  record Origin(Scan scan, Column column, boolean changesTask) {}

  /** A join whose build side has every value of a column in {@code buildColumn}. */
  record Restriction(Join join, Column buildColumn) {}

  /**
   * What lies between a node and the join: an exchange or a lookup's replies, and an operator that
   * can raise an error.
   */
  private record Path(boolean changesTask, boolean canFail) {}

  private final List<Origin> origins = new ArrayList<>();

  private KeyTracer() {}

  /** Returns the origins of {@code column}, an output of {@code node}. */
  static List<Origin> findOrigins(PlanNode node, Column column) {
    KeyTracer tracer = new KeyTracer();
    tracer.trace(node, column, new Path(false, false));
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
            List.of(new Restriction(join, key.right())), findRestrictions(join.left(), key.left()));
      }
    }
    if (join.left().outputs().contains(column)) {
      return findRestrictions(join.left(), column);
    }
    // Each worker has all values of a replicated table's payload, such as the weeks of a calendar.
    return PlanNodes.concat(
        join.isReplicated() && !join.keys().isEmpty()
            ? List.of(new Restriction(join, column))
            : List.of(),
        findRestrictions(join.right(), column));
  }

  private static Expression findDefinition(Project project, Column output) {
    return project.expressions().get(output.findIndex(project.outputs()));
  }

  private void trace(PlanNode node, Column column, Path above) {
    Path path =
        new Path(above.changesTask || node instanceof Exchange, above.canFail || canFail(node));
    switch (node) {
      case Scan scan -> origins.add(new Origin(scan, column, path.changesTask));
      case Filter _, PerBucket _, Exchange _ -> trace(node.children().getFirst(), column, path);
      case Aggregate aggregate when aggregate.keys().contains(column) ->
          trace(aggregate.input(), column, path);
      case RankFilter filter when filter.partitionKeys().contains(column) ->
          trace(filter.input(), column, path);
      case Window window when window.partitionKeys().contains(column) ->
          trace(window.input(), column, path);
      case Project project when findDefinition(project, column) instanceof Column source ->
          trace(project.input(), source, path);
      case Union union -> {
        int index = column.findIndex(union.outputs());
        union.children().forEach(child -> trace(child, child.outputs().get(index), path));
      }
      case Join join when join.type() != JoinType.FULL -> traceJoin(join, column, path);
      default -> {}
    }
  }

  /** A side whose columns can be NULL-extended is reached only through a key of the other side. */
  private void traceJoin(Join join, Column column, Path path) {
    boolean isLeft = join.left().outputs().contains(column);
    boolean isRight = join.right().outputs().contains(column);
    if (!(isLeft && !join.type().keepsUnmatchedRight())
        && !(isRight && !join.type().keepsUnmatchedLeft())) {
      return;
    }
    // A lookup's build rows have no exchange of their own, but reach the tasks that ask for them.
    Path rightPath = new Path(path.changesTask || join.isRemote(), path.canFail);
    trace(isLeft ? join.left() : join.right(), column, isLeft ? path : rightPath);
    // A scan may ignore its filter. If only the other side's scan applies it, rows lose their
    // matches.
    // The filter's own join drops them, but they must raise no error on the way.
    if (path.canFail && (join.type().keepsUnmatchedLeft() || join.type().keepsUnmatchedRight())) {
      return;
    }
    for (JoinKey key : join.keys()) {
      if (column.equals(isLeft ? key.left() : key.right())) {
        trace(
            isLeft ? join.right() : join.left(),
            isLeft ? key.right() : key.left(),
            isLeft ? rightPath : path);
        return;
      }
    }
  }

  private static boolean canFail(PlanNode node) {
    return switch (node) {
      case Filter filter -> ExpressionErrors.canFail(filter.predicate(), node.children());
      case Project project ->
          project.expressions().stream()
              .anyMatch(expression -> ExpressionErrors.canFail(expression, node.children()));
      case Join join ->
          join.type() == JoinType.SINGLE
              || ExpressionErrors.canFail(join.residual(), node.children());
      case Aggregate aggregate ->
          aggregate.calls().stream()
              .anyMatch(call -> AggregateFunctions.isOrderedSet(call.function()));
      case Window window ->
          window.calls().stream()
              .anyMatch(call -> FALLIBLE_WINDOW_FUNCTIONS.contains(call.function()));
      default -> false;
    };
  }
}
