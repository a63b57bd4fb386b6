package dev.trivet.coordinator.query;

import dev.trivet.node.QueryMessages.StoredOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Where the output of a fragment's committed attempt lies.
 *
 * @param mirrorNodeIds each lane's second copy; empty if the output is not mirrored
 */
record CommittedOutput(StoredOutput stored, List<String> mirrorNodeIds) {
  boolean isMirrored() {
    return !mirrorNodeIds.isEmpty();
  }

  /** Returns the output as the nodes that are {@code intact} hold it, if they hold all of it. */
  Optional<CommittedOutput> restrict(Predicate<String> intact) {
    List<String> nodeIds = new ArrayList<>();
    for (int lane = 0; lane < stored.nodeIds().size(); lane++) {
      String nodeId = stored.nodeIds().get(lane);
      if (intact.test(nodeId) || stored.blockCounts()[lane] == 0) {
        nodeIds.add(nodeId);
      } else if (isMirrored() && intact.test(mirrorNodeIds.get(lane))) {
        nodeIds.add(mirrorNodeIds.get(lane));
      } else {
        return Optional.empty();
      }
    }
    // A mirror that was lost must not be trusted if its node returns.
    List<String> mirrors = new ArrayList<>();
    for (int lane = 0; lane < mirrorNodeIds.size(); lane++) {
      String mirrorId = mirrorNodeIds.get(lane);
      mirrors.add(intact.test(mirrorId) ? mirrorId : nodeIds.get(lane));
    }
    return Optional.of(
        new CommittedOutput(
            new StoredOutput(stored.attemptId(), nodeIds, stored.blockCounts()), mirrors));
  }
}
