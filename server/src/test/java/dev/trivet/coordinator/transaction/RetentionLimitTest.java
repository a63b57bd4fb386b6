package dev.trivet.coordinator.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.Placement;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.node.NodeAddress;
import dev.trivet.node.NodeState;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RetentionLimitTest {
  private static final Placement PLACEMENT =
      Placement.create(List.of(new Placement.Node("a", "a", 1), new Placement.Node("b", "b", 1)));

  @Test
  void absentWorkerDoesNotLowerTheSectionLimit() {
    WorkerStatus smallWorker = describeWorker("a", NodeState.READY, 8192);
    for (NodeState state : List.of(NodeState.READY, NodeState.DOWN)) {
      List<WorkerStatus> workers = List.of(smallWorker, describeWorker("b", state, 19 * 8192));
      assertThat(RetentionLimit.computeMaxSectionCount(PLACEMENT, workers)).isEqualTo(20);
    }
  }

  private static WorkerStatus describeWorker(String nodeId, NodeState state, long memoryBytes) {
    return new WorkerStatus(
        new NodeAddress(nodeId, nodeId, 1, null),
        1,
        false,
        state,
        1,
        1,
        memoryBytes,
        null,
        Set.of());
  }
}
