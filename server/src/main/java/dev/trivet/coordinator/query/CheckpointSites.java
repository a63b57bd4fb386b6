package dev.trivet.coordinator.query;

import dev.trivet.plan.Fragment;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Expand;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.PerBucket;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.PlanNode.TopFilter;
import dev.trivet.plan.Plans;
import dev.trivet.plan.Routing;
import java.util.List;
import java.util.Optional;

/**
 * Finds the nodes of a fragment whose output may be put together from ranges that different
 * attempts computed, on different layouts. journal/checkpoints.md has the argument for each rule.
 */
final class CheckpointSites {
  private final Fragment fragment;
  private final Repeatability repeatability;

  CheckpointSites(List<Fragment> fragments, Fragment fragment) {
    this.fragment = fragment;
    repeatability = new Repeatability(fragments);
  }

  /**
   * Returns the last site at or below {@code output}, whose consumer is an exchange or the
   * coordinator.
   */
  Optional<PlanNode> findSite(PlanNode output) {
    if (isSite(output)) {
      return Optional.of(output);
    }
    return switch (output) {
      case Filter _, Project _, Sort _, TopFilter _ -> findSite(output.children().getFirst());
      default -> Optional.empty();
    };
  }

  private boolean isSite(PlanNode node) {
    PlanNode rows =
        switch (node) {
          case TopFilter top -> top.input();
          case Sort sort when sort.offset() == 0 && sort.limit() != Sort.NO_LIMIT -> sort.input();
          default -> node;
        };
    // Rows of uncommitted ranges raise the threshold, so every attempt must find them again.
    return Plans.listProbePath(rows).stream().allMatch(this::isDistributive)
        && fragment.findTopBounds().stream()
            .allMatch(top -> !top.affects(node) || repeatability.isRepeatable(top.source()));
  }

  /** Returns whether the output for a union of buckets is the union of the outputs for each. */
  boolean isDistributive(PlanNode node) {
    return switch (node) {
      case Scan _, PerBucket _ -> repeatability.isRepeatable(node);
      case Filter _, Project _, Expand _ -> repeatability.isOperatorRepeatable(node);
      case Aggregate aggregate -> aggregate.partial();
      case Exchange exchange ->
          exchange.routing() instanceof Routing.Gather
              || exchange.routing() instanceof Routing.Lookup
              || (exchange.routing() instanceof Routing.Hash hash && !hash.replicateHotKeys());
      case Join join ->
          !join.type().tracksRightMatches()
              && repeatability.isOperatorRepeatable(join)
              && repeatability.isRepeatable(join.right());
      default -> false;
    };
  }
}
