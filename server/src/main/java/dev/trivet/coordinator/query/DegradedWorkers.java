package dev.trivet.coordinator.query;

import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.optimizer.PlannerSettings.NodeShares;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Decides which degraded workers a query runs without. It keeps those whose sections it needs. */
record DegradedWorkers(QueryRequest request) {
  /** Returns {@code workers} without as many degraded ones as possible. */
  List<WorkerStatus> removeAvoidable(List<WorkerStatus> workers) {
    List<WorkerStatus> remaining = new ArrayList<>(workers);
    for (WorkerStatus worker : workers) {
      if (worker.isDegraded() && isAvoidable(worker.getNodeId(), remaining)) {
        remaining.remove(worker);
      }
    }
    return remaining;
  }

  /** Returns whether the query may run on {@code workers} without {@code nodeId}, one of them. */
  boolean isAvoidable(String nodeId, List<WorkerStatus> workers) {
    Set<String> nodeIds = new HashSet<>(workers.stream().map(WorkerStatus::getNodeId).toList());
    if (request.settings().nodeShares() == NodeShares.UNIFORM
        || !nodeIds.remove(nodeId)
        || nodeIds.isEmpty()) {
      return false;
    }
    try {
      new TableVersions(request.snapshot(), nodeIds).find(request.query().root());
      return true;
    } catch (TrivetException _) {
      return false;
    }
  }
}
