package dev.trivet.coordinator.query;

import dev.trivet.node.QueryMessages.StoredOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Where the output of a fragment's committed attempt lies.
 *
 * @param mirrorNodeIds each task's second copy; empty if the output is not mirrored
 */
record CommittedOutput(StoredOutput stored, List<String> mirrorNodeIds) {
  boolean isMirrored() {
    return !mirrorNodeIds.isEmpty();
  }

  /** Forgets the copies on {@code lostIds}. Returns nothing unless {@code usableIds} hold all. */
  Optional<CommittedOutput> dropLostCopies(Set<String> lostIds, Set<String> usableIds) {
    return restrict(nodeId -> !lostIds.contains(nodeId))
        .filter(output -> output.restrict(usableIds::contains).isPresent());
  }

  /** Returns the output as the nodes that are {@code intact} hold it, if they hold all of it. */
  Optional<CommittedOutput> restrict(Predicate<String> intact) {
    List<String> nodeIds = new ArrayList<>();
    for (int task = 0; task < stored.nodeIds().size(); task++) {
      String nodeId = stored.nodeIds().get(task);
      if (intact.test(nodeId) || stored.blockCounts()[task] == 0) {
        nodeIds.add(nodeId);
      } else if (isMirrored() && intact.test(mirrorNodeIds.get(task))) {
        nodeIds.add(mirrorNodeIds.get(task));
      } else {
        return Optional.empty();
      }
    }
    // A mirror that was lost must not be trusted if its node returns.
    List<String> mirrors = new ArrayList<>();
    for (int task = 0; task < mirrorNodeIds.size(); task++) {
      String mirrorId = mirrorNodeIds.get(task);
      mirrors.add(intact.test(mirrorId) ? mirrorId : nodeIds.get(task));
    }
    return Optional.of(
        new CommittedOutput(
            new StoredOutput(stored.attemptId(), nodeIds, stored.blockCounts()), mirrors));
  }
}
