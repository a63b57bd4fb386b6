package dev.trivet.coordinator.query;

import dev.trivet.catalog.CatalogState;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.StallDetector;
import dev.trivet.coordinator.membership.WorkerStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Chooses the workers of one query's attempts, avoiding those that failed it or are degraded.
 *
 * <p>A broken connection does not say which end is at fault. The selector avoids one end of each,
 * preferring the node with the most broken connections, so a wrong guess costs one more attempt. If
 * the query cannot run without all avoided workers, it keeps avoiding those that failed most.
 */
final class WorkerSelector {
  private record Connection(String reporterId, String peerId) {}

  private final Membership membership;
  private final CatalogState catalog;
  private final StallDetector stalls;
  private final FailureCounter failures;
  private final DegradedWorkers degradedWorkers;
  private final Map<String, Long> selectedIncarnations = new HashMap<>();
  private final Map<String, Long> failedIncarnations = new HashMap<>();
  private final Set<Connection> brokenConnections = new LinkedHashSet<>();
  private final Set<String> lostIds = new HashSet<>();
  private boolean avoidsStalledWorkers = true;
  private boolean avoidsUnreliableWorkers = true;
  private volatile boolean avoidsDegradedWorkers = true;
  private boolean hasAvoidedDegradedWorker;

  /** Creates a selector among the workers that the snapshot of {@code request} uses. */
  WorkerSelector(
      Membership membership, StallDetector stalls, FailureCounter failures, QueryRequest request) {
    catalog = request.snapshot().getState();
    degradedWorkers = new DegradedWorkers(request);
    this.membership = membership;
    this.stalls = stalls;
    this.failures = failures;
  }

  /** Returns the workers that are up, without the stalled ones unless the query needs them. */
  List<WorkerStatus> getResponsiveWorkers() {
    return membership.getUpWorkers().stream()
        .filter(worker -> !avoidsStalledWorkers || !stalls.isStalled(worker.getNodeId()))
        .toList();
  }

  void recordFailure(NodeFailure failure) {
    List<String> peerIds =
        failure.lostPeerIds.stream().filter(id -> membership.findWorker(id).isPresent()).toList();
    if (peerIds.isEmpty()) {
      failedIncarnations.put(failure.nodeId, selectedIncarnations.getOrDefault(failure.nodeId, 0L));
    }
    peerIds.forEach(peerId -> brokenConnections.add(new Connection(failure.nodeId, peerId)));
  }

  /** Returns the next run's workers. {@code isSufficient} says if some have all scanned buckets. */
  List<WorkerStatus> selectWorkers(Predicate<List<WorkerStatus>> isSufficient) {
    List<WorkerStatus> workers = new ArrayList<>();
    Set<String> missingIds = new HashSet<>(selectedIncarnations.keySet());
    for (WorkerStatus worker : getResponsiveWorkers()) {
      Long previous = selectedIncarnations.put(worker.getNodeId(), worker.incarnation());
      if (previous != null && previous != worker.incarnation()) {
        brokenConnections.removeIf(connection -> touches(connection, worker.getNodeId()));
        lostIds.add(worker.getNodeId());
      }
      if (catalog.usesWorker(worker.getNodeId())) {
        workers.add(worker);
        if (!hasFailed(worker)) {
          missingIds.remove(worker.getNodeId());
        }
      }
    }
    lostIds.addAll(missingIds);
    if (avoidsUnreliableWorkers) {
      for (WorkerStatus worker : failures.findUnreliableWorkers(workers)) {
        if (isSufficient.test(workers.stream().filter(other -> !other.equals(worker)).toList())) {
          workers.remove(worker);
        }
      }
    }
    workers.removeIf(this::hasFailed);
    Set<String> suspectIds = findSuspects(workers);
    workers.removeIf(worker -> suspectIds.contains(worker.getNodeId()));
    List<WorkerStatus> selected =
        avoidsDegradedWorkers ? degradedWorkers.removeAvoidable(workers) : workers;
    hasAvoidedDegradedWorker = selected.size() < workers.size();
    return selected;
  }

  /**
   * Returns whether a run on {@code workers} can leave the degraded {@code nodeId}. Thread-safe.
   */
  boolean canLeaveWorker(String nodeId, List<WorkerStatus> workers) {
    return avoidsDegradedWorkers && degradedWorkers.isAvoidable(nodeId, workers);
  }

  /**
   * Returns the workers that selections since the last call found failed or restarted. One that is
   * avoided only as an end of a broken connection is not among them: it keeps its outputs.
   */
  Set<String> takeLostIds() {
    Set<String> taken = Set.copyOf(lostIds);
    lostIds.clear();
    return taken;
  }

  /** Gives avoided workers another chance, for when the query cannot run without them. */
  boolean forgetFailures() {
    boolean hadFailures =
        avoidsStalledWorkers || !failedIncarnations.isEmpty() || !brokenConnections.isEmpty();
    avoidsStalledWorkers = false;
    failedIncarnations.clear();
    brokenConnections.clear();
    return hadFailures;
  }

  /** Like {@link #forgetFailures}, and includes degraded workers and those that fail repeatedly. */
  boolean readmitAllWorkers() {
    boolean hadUnreliableWorkers =
        avoidsUnreliableWorkers
            && !failures.findUnreliableWorkers(membership.getUpWorkers()).isEmpty();
    avoidsUnreliableWorkers = false;
    avoidsDegradedWorkers = false;
    return forgetFailures() || hadUnreliableWorkers || hasAvoidedDegradedWorker;
  }

  private boolean hasFailed(WorkerStatus worker) {
    return failedIncarnations.getOrDefault(worker.getNodeId(), 0L) == worker.incarnation();
  }

  /** A greedy vertex cover of the broken connections between {@code workers}. */
  private Set<String> findSuspects(List<WorkerStatus> workers) {
    Set<String> workerIds = new HashSet<>(workers.stream().map(WorkerStatus::getNodeId).toList());
    List<Connection> uncovered = new ArrayList<>(brokenConnections);
    uncovered.removeIf(c -> !workerIds.contains(c.reporterId) || !workerIds.contains(c.peerId));
    Set<String> suspectIds = new HashSet<>();
    while (!uncovered.isEmpty()) {
      List<String> ends = new ArrayList<>();
      uncovered.forEach(
          connection -> ends.addAll(List.of(connection.peerId, connection.reporterId)));
      String suspectId =
          Collections.max(ends, Comparator.comparingInt(id -> Collections.frequency(ends, id)));
      if (Collections.frequency(ends, suspectId) > 2) {
        membership.reportSuspect(suspectId, "several workers lost their connection to it");
      }
      suspectIds.add(suspectId);
      uncovered.removeIf(connection -> touches(connection, suspectId));
    }
    return suspectIds;
  }

  private static boolean touches(Connection connection, String nodeId) {
    return connection.reporterId.equals(nodeId) || connection.peerId.equals(nodeId);
  }
}
