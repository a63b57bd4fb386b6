package dev.trivet.optimizer.search;

import dev.trivet.plan.Fragment;
import dev.trivet.plan.PlanNode.ReadOutput;
import dev.trivet.plan.Plans;
import dev.trivet.sql.planner.PlanProperties;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Which fragments of a plan read which. A fragment's identifier is its index in the plan. */
public final class FragmentGraph {
  private final List<Fragment> fragments;
  private final List<BitSet> lineages = new ArrayList<>();

  public FragmentGraph(List<Fragment> fragments) {
    this.fragments = fragments;
    for (Fragment fragment : fragments) {
      BitSet lineage = new BitSet();
      lineage.set(fragment.id());
      getInputIds(fragment.id()).forEach(inputId -> lineage.or(lineages.get(inputId)));
      lineages.add(lineage);
    }
  }

  public List<Integer> getInputIds(int fragmentId) {
    return Plans.findNodes(fragments.get(fragmentId).root(), ReadOutput.class).stream()
        .map(ReadOutput::fragmentId)
        .toList();
  }

  /** Returns {@code fragmentId} and the fragments that it reads, directly or through others. */
  public IntStream streamLineage(int fragmentId) {
    return lineages.get(fragmentId).stream();
  }

  /** Returns whether every attempt of a fragment computes the same rows from the same inputs. */
  public boolean isRepeatable(int fragmentId) {
    return PlanProperties.isRepeatable(fragments.get(fragmentId).root());
  }
}
