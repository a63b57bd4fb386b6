package dev.trivet.optimizer.search;

import dev.trivet.plan.Fragment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Keeps a revised plan from combining two evaluations of a shared input that is not repeatable. */
final class SharedFragments {
  private final FragmentGraph graph;
  private final Map<Integer, Integer> sharedIds;

  /**
   * {@code sharedIds} maps each fragment that computes a shared input to the input's identifier.
   */
  SharedFragments(List<Fragment> fragments, Map<Integer, Integer> sharedIds) {
    this.sharedIds = sharedIds;
    graph = new FragmentGraph(fragments);
  }

  /**
   * Returns whether a revised plan may read the output of {@code fragmentId}. That plan computes
   * all shared inputs again, except those of the fragments in {@code reusedIds}.
   */
  boolean isReusable(int fragmentId, Set<Integer> reusedIds) {
    return streamNonRepeatableSources(fragmentId).allMatch(reusedIds::contains);
  }

  /**
   * Detects a revision that reads an output which {@link #isReusable} should have rejected.
   *
   * @throws IllegalStateException if {@code fragmentId} depends on two fragments that compute the
   *     same non-repeatable shared input
   */
  void checkSingleEvaluation(int fragmentId) {
    Map<Integer, Integer> sourceIds = new HashMap<>();
    for (int sourceId : streamNonRepeatableSources(fragmentId).toArray()) {
      Integer previousId = sourceIds.put(sharedIds.get(sourceId), sourceId);
      if (previousId != null) {
        throw new IllegalStateException(
            "the plan evaluates a non-repeatable subplan twice, in fragments %d and %d"
                .formatted(previousId, sourceId));
      }
    }
  }

  private IntStream streamNonRepeatableSources(int fragmentId) {
    return graph
        .streamLineage(fragmentId)
        .filter(id -> sharedIds.containsKey(id) && !isRepeatable(id));
  }

  /** A shared input may span several fragments, and ends at the shared inputs that it reads. */
  private boolean isRepeatable(int fragmentId) {
    return graph.isRepeatable(fragmentId)
        && graph.getInputIds(fragmentId).stream()
            .allMatch(id -> sharedIds.containsKey(id) || isRepeatable(id));
  }
}
