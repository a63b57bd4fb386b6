package dev.trivet.benchmark.faults;

import dev.trivet.cluster.ResizeClient;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.control.HeapCensus;
import dev.trivet.io.control.IoControl;
import dev.trivet.node.NodeMessages;
import dev.trivet.node.NodeMessages.ClusterStatus;
import dev.trivet.node.NodeMessages.WorkerUsage;
import dev.trivet.node.NodeState;
import dev.trivet.storage.table.StorageMessages;
import dev.trivet.storage.table.StorageMessages.Inventory;
import dev.trivet.storage.table.StorageMessages.LoadInventory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Waits for a target to restore and release things by itself, and records what it does not. */
record ClusterInspector(FaultTarget target, History history) {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_RECORDED_COUNT = 5;

  /** Bounds what has no class below. It allows for the query history and Raft's cached log. */
  private static final long MAX_LIVE_HEAP_BYTES = 400_000_000;

  /** No instance of these may outlive the clients' connections. */
  private static final Set<String> STATEMENT_CLASS_NAMES =
      Set.of(
          "Session",
          "Transaction",
          "Load",
          "LoadReplicas",
          "DistributedQuery",
          "AttemptRunner",
          "ResultSpool",
          "AdmissionService$Ticket",
          "FragmentAttempt",
          "WorkerQuery");

  /** Returns whether every coordinator came to see every node as ready. */
  boolean awaitReadyNodes() {
    return awaitNone(Promise.RECOVERY, this::findUnreadyNodes);
  }

  /** Waits until a retired worker stores nothing. */
  void awaitEmptyWorker(String nodeId) {
    awaitNone(
        Promise.RECOVERY,
        () ->
            target.call(nodeId, new StorageMessages.ListInventory()).loads().stream()
                .map(load -> "retired " + nodeId + " stores load " + load.loadId())
                .toList());
  }

  /** Waits until the cluster reports that a worker's directories are foreign. */
  void awaitForeignWorker(String nodeId) {
    awaitNone(
        Promise.FOREIGN_FILES,
        () ->
            new ResizeClient(target.getUrl()).listForeignWorkers().contains(nodeId)
                ? List.of()
                : List.of("system.nodes does not report the foreign files of " + nodeId));
  }

  /** Repeats {@code action} while it throws. */
  void awaitSuccess(Runnable action) {
    awaitNone(
        Promise.RECOVERY,
        () -> {
          action.run();
          return List.of();
        });
  }

  /** To be called once the clients have stopped. */
  void awaitTwoCopies() {
    ResizeClient client = new ResizeClient(target.getUrl());
    awaitNone(
        Promise.RECOVERY,
        () -> client.isBalanced() ? List.of() : List.of("loads are not where the placement says"));
    awaitNone(Promise.RECOVERY, this::findWrongCopyCounts);
  }

  /** To be called once all tables are dropped. */
  void awaitRelease() {
    awaitNone(Promise.NO_LEAK, this::findLeakedState);
    awaitNone(Promise.NO_LEAK, this::findLeakedObjects);
    awaitNone(Promise.NO_LEAK, target::findLeakedHandles);
  }

  private List<String> findUnreadyNodes() {
    List<String> problems = new ArrayList<>();
    for (String coordinatorId : target.getCoordinatorIds()) {
      ClusterStatus status = target.call(coordinatorId, new NodeMessages.GetStatus());
      if (status.state() != NodeState.READY) {
        problems.add(coordinatorId + " is " + status.state());
      }
      target.getWorkerIds().stream()
          .filter(id -> status.workers().get(id) != NodeState.READY)
          .forEach(
              id -> problems.add(coordinatorId + " sees " + id + " " + status.workers().get(id)));
    }
    return problems;
  }

  private List<String> findWrongCopyCounts() {
    Map<String, List<String>> holders = new HashMap<>();
    for (String workerId : target.getWorkerIds()) {
      Inventory inventory = target.call(workerId, new StorageMessages.ListInventory());
      for (LoadInventory load : inventory.loads()) {
        load.buckets().stream()
            .mapToObj(bucket -> "bucket " + bucket + " of load " + load.loadId())
            .forEach(
                section -> holders.computeIfAbsent(section, _ -> new ArrayList<>()).add(workerId));
      }
    }
    return holders.entrySet().stream()
        .filter(entry -> entry.getValue().size() != 2)
        .map(entry -> entry.getKey() + " is on " + entry.getValue())
        .toList();
  }

  private List<String> findLeakedState() {
    List<String> leaks = new ArrayList<>();
    for (String workerId : target.getWorkerIds()) {
      WorkerUsage usage = target.call(workerId, new NodeMessages.GetWorkerUsage());
      if (usage.queryCount() != 0 || usage.temporaryBytes() != 0 || usage.reservedBytes() != 0) {
        leaks.add(workerId + " holds " + usage);
      }
    }
    for (String nodeId : target.getNodeIds()) {
      NodeFiles files = new NodeFiles(target.getDataDirectories(nodeId));
      for (String subdirectory : List.of("loads", "staging", "temporary")) {
        files.listFiles(subdirectory).forEach(file -> leaks.add(file + " remains"));
      }
    }
    return leaks;
  }

  private List<String> findLeakedObjects() {
    List<String> leaks = new ArrayList<>();
    for (String nodeId : target.getCoordinatorIds()) {
      HeapCensus census = target.call(nodeId, new IoControl.CountObjects());
      census
          .instanceCounts()
          .forEach(
              (className, count) -> {
                if (STATEMENT_CLASS_NAMES.contains(
                    className.substring(className.lastIndexOf('.') + 1))) {
                  leaks.add("the heap of %s holds %d of %s".formatted(nodeId, count, className));
                }
              });
      if (census.liveBytes() > MAX_LIVE_HEAP_BYTES) {
        leaks.add(
            "the heap of %s holds %d bytes; expected at most %d"
                .formatted(nodeId, census.liveBytes(), MAX_LIVE_HEAP_BYTES));
      }
    }
    return leaks;
  }

  private boolean awaitNone(Promise promise, Supplier<List<String>> finder) {
    long deadlineNanos = history.getNanos() + TIMEOUT.toNanos();
    while (true) {
      List<String> problems;
      try {
        problems = finder.get();
      } catch (TrivetException e) {
        problems = List.of(String.valueOf(e.getMessage()));
      }
      if (problems.isEmpty()) {
        return true;
      }
      if (history.getNanos() > deadlineNanos) {
        problems.stream()
            .limit(MAX_RECORDED_COUNT)
            .forEach(problem -> history.addEvent(new Event.Residue(promise, problem)));
        return false;
      }
      Clock.getSystemClock().sleep(POLL_INTERVAL);
    }
  }
}
