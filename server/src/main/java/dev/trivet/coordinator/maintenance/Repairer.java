package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.SqlState;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerReplies;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.Transport;
import dev.trivet.node.NodeConfig;
import dev.trivet.node.NodeMessages.SetCaughtUp;
import dev.trivet.node.NodeState;
import dev.trivet.storage.ReplicaMap;
import dev.trivet.storage.StorageMessages.SealedSections;
import dev.trivet.storage.StoredLoad;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps two copies of every section, on the workers that the placement names. */
final class Repairer {
  private static final Logger LOG = LoggerFactory.getLogger(Repairer.class);

  /** Bounds the size of a round's catalog entry. */
  private static final int MAX_MOVES_PER_ROUND = 256;

  /** Small loads are copied together, because each mostly waits behind queries. */
  private static final int MAX_BATCH_SIZE = 16;

  private static final long MAX_BATCH_BYTES = 4 << 20;

  /** Covers a round with its copies and pauses, so that moves reach their rate. */
  private static final int MOVE_WINDOW_ROUNDS = 3;

  private record Repair(Table table, StoredLoad load, RepairPlan plan) {}

  private final Catalog catalog;
  private final Membership membership;
  private final Transport transport;
  private final Clock clock;
  private final NodeConfig.Timing timing;
  private final MoveThrottle throttle;
  private final Map<String, Long> absentSinceNanos = new HashMap<>();
  private final Map<String, Long> unwritableSinceNanos = new ConcurrentHashMap<>();

  Repairer(
      Catalog catalog,
      Membership membership,
      Transport transport,
      Clock clock,
      NodeConfig.Timing timing) {
    this.catalog = catalog;
    this.membership = membership;
    this.transport = transport;
    this.clock = clock;
    this.timing = timing;
    throttle =
        new MoveThrottle(clock, timing.maintenanceInterval().multipliedBy(MOVE_WINDOW_ROUNDS));
  }

  /** Replaces the workers that have stayed away, and reinstates those that have returned. */
  void updatePlacement(Placement placement, List<WorkerStatus> upWorkers) {
    Set<String> absentIds = new TreeSet<>(placement.getNodeIds());
    upWorkers.forEach(worker -> absentIds.remove(worker.getNodeId()));
    absentSinceNanos.keySet().retainAll(absentIds);
    absentIds.forEach(nodeId -> absentSinceNanos.putIfAbsent(nodeId, clock.getNanoTime()));
    List<String> replacedIds =
        absentIds.stream()
            .filter(
                nodeId ->
                    placement.replacedNodeIds().contains(nodeId)
                        || hasElapsed(
                            absentSinceNanos.getOrDefault(nodeId, 0L), timing.replacementDelay()))
            .toList();
    // With most workers away the fault is probably the network's, and copying would fill the rest.
    int remainingCount = placement.nodes().size() - replacedIds.size();
    boolean isTolerable =
        remainingCount >= Math.max(replacedIds.size(), placement.getReplicaCount())
            || placement.replacedNodeIds().containsAll(replacedIds);
    if (isTolerable && !replacedIds.equals(placement.replacedNodeIds())) {
      LOG.info("placement epoch {} replaces workers {}", placement.epoch() + 1, replacedIds);
      catalog.commitChanges(
          List.of(
              new Change.RequireEpoch(placement.epoch()), new Change.ReplaceNodes(replacedIds)));
    }
  }

  /** Repairs some loads. Returns the ids of all that had something to do. */
  Set<Long> repairLoads(
      CatalogSnapshot snapshot, ClusterInventory inventory, List<WorkerStatus> workers) {
    unwritableSinceNanos
        .values()
        .removeIf(since -> hasElapsed(since, timing.failureTimeout().multipliedBy(2)));
    throttle.updateRates(workers);
    List<Repair> repairs = new ArrayList<>();
    Set<String> laggingIds = new HashSet<>();
    for (Table table : snapshot.getTables()) {
      for (StoredLoad load : table.streamStoredLoads().toList()) {
        RepairPlan plan =
            new RepairPlan(
                load,
                snapshot.getState().getReplicaMap(load),
                snapshot.getPlacement(),
                inventory,
                unwritableSinceNanos.keySet(),
                throttle);
        laggingIds.addAll(plan.getLaggingNodeIds());
        if (!plan.isEmpty()) {
          repairs.add(new Repair(table, load, plan));
        }
      }
    }
    reportProgress(workers, inventory, laggingIds);
    runRepairs(repairs.stream().filter(repair -> !repair.plan.isDeferred()).toList());
    return repairs.stream().map(repair -> repair.load.loadId()).collect(Collectors.toSet());
  }

  /**
   * Copies first and records afterwards, so the catalog never names a copy that is not synced. It
   * starts no copy after the failure timeout, by when the plans may be out of date.
   */
  private void runRepairs(List<Repair> repairs) {
    long startNanos = clock.getNanoTime();
    List<Change> moves = new ArrayList<>();
    Deque<Repair> remaining = new ArrayDeque<>(repairs);
    while (!remaining.isEmpty()
        && moves.size() < MAX_MOVES_PER_ROUND
        && !hasElapsed(startNanos, timing.failureTimeout())) {
      List<CompletableFuture<Optional<Change>>> batch = new ArrayList<>();
      long batchBytes = 0;
      while (!remaining.isEmpty()
          && batch.size() < MAX_BATCH_SIZE
          && batchBytes < MAX_BATCH_BYTES) {
        Repair repair = remaining.remove();
        batchBytes += repair.load.storedBytes();
        batch.add(Futures.supplyAsync(() -> runRepair(repair)));
      }
      Futures.awaitAll(batch).forEach(move -> move.ifPresent(moves::add));
    }
    if (!moves.isEmpty()) {
      catalog.commitChanges(moves);
    }
  }

  private Optional<Change> runRepair(Repair repair) {
    StoredLoad load = repair.load;
    ReplicaMap repaired = repair.plan.getRepairedMap(copySections(repair));
    return repaired.id() == load.replicaMapId()
        ? Optional.empty()
        : Optional.of(
            new Change.MoveReplicas(
                repair.table.id(), load.loadId(), load.replicaMapId(), repaired));
  }

  private void reportProgress(
      List<WorkerStatus> workers, ClusterInventory inventory, Set<String> laggingIds) {
    Map<String, SetCaughtUp> verdicts = new HashMap<>();
    for (WorkerStatus worker : workers) {
      boolean caughtUp = !laggingIds.contains(worker.getNodeId());
      if (inventory.getNodeIds().contains(worker.getNodeId())
          && caughtUp != (worker.state() == NodeState.READY)) {
        verdicts.put(worker.getNodeId(), new SetCaughtUp(worker.incarnation(), caughtUp));
      }
    }
    WorkerReplies.callWorkers(transport, membership, verdicts);
  }

  /** Returns the workers whose copies failed. */
  private Set<String> copySections(Repair repair) {
    long startNanos = clock.getNanoTime();
    WorkerReplies<SealedSections> replies =
        WorkerReplies.callWorkers(transport, membership, repair.plan.getCopies());
    replies
        .errors()
        .forEach(
            (nodeId, error) -> {
              LOG.warn(
                  "could not copy load {} to {}: {}",
                  repair.load.loadId(),
                  nodeId,
                  error.getMessage());
              if (error.getSqlState() == SqlState.DISK_FULL
                  || error.getSqlState() == SqlState.IO_ERROR) {
                unwritableSinceNanos.put(nodeId, clock.getNanoTime());
              }
            });
    if (replies.errors().isEmpty() && repair.load.storedBytes() >= MAX_BATCH_BYTES) {
      // Repair takes at most half of any disk's or link's time. The time of a small copy is mostly
      // its wait behind queries, which is no reason to pause.
      clock.sleep(Duration.ofNanos(clock.getNanoTime() - startNanos));
    }
    return replies.errors().keySet();
  }

  private boolean hasElapsed(long startNanos, Duration duration) {
    return clock.getNanoTime() - startNanos >= duration.toNanos();
  }
}
