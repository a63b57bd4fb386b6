package dev.trivet.coordinator.query;

import dev.trivet.plan.Fragment;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.ReadOutput;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Plans;
import dev.trivet.sql.planner.PlanProperties;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Decides whether every attempt gets the same rows from a subplan, on any layout. It extends {@link
 * PlanProperties#isOperatorRepeatable} to the sources of stored outputs and of runtime filters.
 */
final class Repeatability {
  private final List<Fragment> fragments;
  private final Map<Integer, Join> filterSources = new HashMap<>();
  private final IdentityHashMap<PlanNode, Boolean> results = new IdentityHashMap<>();

  Repeatability(List<Fragment> fragments) {
    this.fragments = fragments;
    for (Fragment fragment : fragments) {
      for (Join join : Plans.findNodes(fragment.root(), Join.class)) {
        join.runtimeFilters().stream()
            .filter(filter -> !filter.isProbeRange(join))
            .forEach(filter -> filterSources.put(filter.id(), join));
      }
    }
  }

  /** A partial aggregate counts as repeatable, since no plan depends on how it splits a group. */
  boolean isRepeatable(PlanNode node) {
    Boolean result = results.get(node);
    if (result == null) {
      result = isOperatorRepeatable(node) && node.children().stream().allMatch(this::isRepeatable);
      results.put(node, result);
    }
    return result;
  }

  /** Like {@link #isRepeatable}, given that the children of {@code node} are. */
  boolean isOperatorRepeatable(PlanNode node) {
    return PlanProperties.isOperatorRepeatable(node)
        && switch (node) {
          case Scan scan ->
              scan.runtimeFilters().stream()
                  .flatMap(target -> Stream.ofNullable(filterSources.get(target.id())))
                  .allMatch(source -> isRepeatable(source.right()));
          case ReadOutput read -> isRepeatable(fragments.get(read.fragmentId()).root());
          default -> true;
        };
  }
}
