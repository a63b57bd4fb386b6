package dev.trivet.sql.planner;

import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Expand;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Leaf;
import dev.trivet.plan.PlanNode.PerBucket;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.RankFilter;
import dev.trivet.plan.PlanNode.Shared;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.PlanNode.TopFilter;
import dev.trivet.plan.PlanNode.Unary;
import dev.trivet.plan.PlanNode.Union;
import dev.trivet.plan.PlanNode.Window;
import java.util.function.UnaryOperator;

/** Rebuilds plan nodes with new children. */
public final class PlanTraversal {
  private PlanTraversal() {}

  /** Returns {@code node} with {@code mapper} applied to each direct child. */
  public static PlanNode mapChildren(PlanNode node, UnaryOperator<PlanNode> mapper) {
    return switch (node) {
      case Leaf leaf -> leaf;
      case Unary unary -> replaceInput(unary, mapper.apply(unary.input()));
      case Union union ->
          new Union(union.children().stream().map(mapper).toList(), union.outputs());
      case Join join ->
          new Join(
              join.id(),
              join.type(),
              mapper.apply(join.left()),
              mapper.apply(join.right()),
              join.keys(),
              join.residual(),
              join.outputs(),
              join.mark(),
              join.runtimeFilters(),
              join.maxResidentBytes(),
              join.indexes());
    };
  }

  public static PlanNode replaceInput(Unary node, PlanNode input) {
    return switch (node) {
      case Filter filter -> new Filter(input, filter.predicate());
      case Project project -> new Project(input, project.outputs(), project.expressions());
      case Expand expand -> new Expand(input, expand.outputs(), expand.projections());
      case Aggregate aggregate ->
          new Aggregate(
              input,
              aggregate.keys(),
              aggregate.calls(),
              aggregate.partial(),
              aggregate.mayBufferInput());
      case Window window ->
          new Window(
              input, window.partitionKeys(), window.order(), window.calls(), window.rankLimit());
      case RankFilter filter ->
          new RankFilter(input, filter.partitionKeys(), filter.order(), filter.limit());
      case Sort sort -> new Sort(input, sort.keys(), sort.offset(), sort.limit());
      case TopFilter top -> new TopFilter(input, top.key(), top.limit());
      case Shared shared ->
          new Shared(shared.id(), Plans.select(input, shared.input().outputs()), shared.outputs());
      case PerBucket loop -> new PerBucket(input, loop.groupSize());
      case Exchange exchange -> new Exchange(exchange.id(), input, exchange.routing());
    };
  }
}
