package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.Placement;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.maintenance.CopyPlan.Copy;
import dev.trivet.coordinator.maintenance.CopyPlan.Purpose;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.coordinator.transaction.DomainSeparation;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.node.NodeConfig;
import dev.trivet.node.NodeMessages.SetCaughtUp;
import dev.trivet.node.NodeState;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StorageMessages.CopySections;
import dev.trivet.storage.table.StoredLoad;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps two copies of every section, on the workers that the placement names. */
final class Repairer {
  private static final Logger LOG = LoggerFactory.getLogger(Repairer.class);

  /** Bounds the size of a round's catalog entry. */
  private static final int MAX_MOVES_PER_ROUND = 256;

  /** Loads are confirmed together, because each confirmation mostly waits behind queries. */
  private static final int CONFIRMATION_BATCH_SIZE = 16;

  /** Covers a slow round, so that moves reach their rate. */
  private static final int MOVE_WINDOW_ROUNDS = 3;

  /** The errors of a copy that its target's disks cause. Its sources cause other ones. */
  private static final Set<SqlState> WRITE_FAILURES =
      Set.of(SqlState.DISK_FULL, SqlState.IO_ERROR, SqlState.UNDEFINED_FILE);

  /** Attempts on sections that are beyond repair take at most a tenth of the time. */
  private static final int RETRY_DELAY_RATIO = 9;

  /** {@code confirmMove} returns the change that records the copies which have ended. */
  record Repair(CopyPlan copies, Supplier<Optional<Change>> confirmMove) {}

  /**
   * The work of one round.
   *
   * @param epoch that of the placement toward which the repairs move
   * @param loadIds all loads that have something to do, also those that only wait for the throttle
   */
  record PlannedRepairs(long epoch, List<Repair> repairs, Set<Long> loadIds) {}

  private final Catalog catalog;
  private final Clock clock;
  private final NodeConfig.Timing timing;
  private final MoveThrottle throttle;
  private final CopyScheduler scheduler;
  private final Map<String, Long> absentSinceNanos = new HashMap<>();
  private final Map<String, Long> unwritableSinceNanos = new ConcurrentHashMap<>();

  /** The workers whose last copy found their disks full, while any worker lacks a section. */
  private final Set<String> fullNodeIds = ConcurrentHashMap.newKeySet();

  /** The workers that are degraded, or still get back the sections that went to substitutes. */
  private final Set<String> bypassedIds = new HashSet<>();

  /** By load id, the time before which no failed reconstruction is repeated. */
  private final Map<Long, Long> retryNanosByLoad = new ConcurrentHashMap<>();

  Repairer(Catalog catalog, Clock clock, NodeConfig.Timing timing) {
    this.catalog = catalog;
    this.clock = clock;
    this.timing = timing;
    throttle =
        new MoveThrottle(clock, timing.maintenanceInterval().multipliedBy(MOVE_WINDOW_ROUNDS));
    scheduler = new CopyScheduler(clock, timing.failureTimeout());
  }

  /** Returns a message for each worker that lacks the space for its copies. Thread-safe. */
  Stream<String> streamSpaceWarnings() {
    return fullNodeIds.stream()
        .map("the repair of missing copies waits: the disks of worker %s are full"::formatted);
  }

  /** Must precede the inventory that {@link #planRepairs} gets. */
  void beginRound() {
    scheduler.beginRound();
  }

  /**
   * Gives the buckets new homes if workers have changed their hosts or racks, or if an earlier
   * release has put both homes of a bucket on one host. Returns whether it did.
   */
  boolean separateDomains(Placement placement, List<WorkerStatus> upWorkers) {
    Map<String, Placement.Node> upNodes = DomainSeparation.describeWorkers(upWorkers);
    // While a cluster starts on other machines, a mix of old and new names would move data in vain.
    if (!placement.getNodeIds().stream()
        .allMatch(id -> upNodes.containsKey(id) || placement.replacedNodeIds().contains(id))) {
      return false;
    }
    boolean hasAnyRack =
        upNodes.values().stream()
            .anyMatch(node -> node.rack() != null && placement.isMember(node.nodeId()));
    List<Placement.Node> nodes =
        Placement.normalizeNodes(
            placement.nodes().stream()
                .map(
                    node -> updateNode(node, upNodes.getOrDefault(node.nodeId(), node), hasAnyRack))
                .toList());
    if (nodes.equals(placement.nodes()) && !placement.hasHomesInOneDomain()) {
      return false;
    }
    LOG.info("placement epoch {} follows the workers' hosts and racks", placement.epoch() + 1);
    catalog.commitChanges(List.of(new Change.SetPlacement(placement.withNodes(nodes))));
    return true;
  }

  /** A member without a label keeps its rack, so that one omission does not disable all racks. */
  private static Placement.Node updateNode(
      Placement.Node recorded, Placement.Node reported, boolean hasAnyRack) {
    String rack = hasAnyRack && reported.rack() == null ? recorded.rack() : reported.rack();
    return new Placement.Node(recorded.nodeId(), reported.host(), recorded.diskCount(), rack);
  }

  /** Replaces the workers that have stayed away, and reinstates those that have returned. */
  void updatePlacement(Placement placement, List<WorkerStatus> upWorkers, boolean hasLease) {
    Set<String> absentIds = new TreeSet<>(placement.getNodeIds());
    upWorkers.forEach(worker -> absentIds.remove(worker.getNodeId()));
    if (!hasLease) {
      // Successors do not wait for these workers, so their return must not restore the lease.
      absentIds.addAll(placement.replacedNodeIds());
    }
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

  /** Plans the repair of all loads, and tells each worker whether it lacks a section. */
  PlannedRepairs planRepairs(
      MaintenanceRound round,
      CatalogSnapshot snapshot,
      PinnedLoads pinned,
      ClusterInventory inventory,
      List<WorkerStatus> workers) {
    retryNanosByLoad.values().removeIf(retryNanos -> hasElapsed(retryNanos, Duration.ZERO));
    unwritableSinceNanos
        .values()
        .removeIf(since -> hasElapsed(since, timing.failureTimeout().multipliedBy(2)));
    throttle.updateRates(workers);
    List<Copy> startedCopies = scheduler.beginPlanning();
    MoveSpace space = new MoveSpace(snapshot, inventory, startedCopies);
    List<Repair> repairs = new ArrayList<>();
    Set<Long> loadIds = new HashSet<>();
    Set<String> laggingIds = new HashSet<>();

    Set<String> degradedIds =
        workers.stream()
            .filter(WorkerStatus::isDegraded)
            .map(WorkerStatus::getNodeId)
            .collect(Collectors.toSet());
    Map<Long, RepairPlan> plans =
        RepairPlan.planLoads(
            snapshot, inventory, unwritableSinceNanos.keySet(), degradedIds, throttle, space);
    bypassedIds.removeIf(
        nodeId ->
            !inventory.getNodeIds().contains(nodeId)
                || plans.values().stream().noneMatch(plan -> plan.awaitsMoveTo(nodeId)));
    bypassedIds.addAll(degradedIds);
    Set<Long> liveIds = snapshot.getState().getLiveLoads().keySet();
    snapshot
        .getState()
        .getTableIdsByLoad()
        .forEach(
            (load, tableId) -> {
              RepairPlan plan = Objects.requireNonNull(plans.get(load.loadId()));
              // Dropping a table whose rows are lost must make its workers ready.
              if (liveIds.contains(load.loadId()) || !inventory.lacksSection(load)) {
                laggingIds.addAll(plan.getLaggingNodeIds(bypassedIds));
              }
              if (!plan.isEmpty()) {
                loadIds.add(load.loadId());
                repairs.add(
                    new Repair(plan.getCopies(), () -> confirmMove(round, tableId, load, plan)));
              }
            });

    for (PinnedRepairPlan plan :
        pinned.planRepairs(snapshot, inventory, unwritableSinceNanos.keySet(), space)) {
      laggingIds.addAll(plan.getLaggingNodeIds());
      plan.createRepair(round, pinned.coordinatorIds()).ifPresent(repairs::add);
    }
    startedCopies.forEach(copy -> loadIds.add(copy.request().loadId()));
    repairs.forEach(repair -> loadIds.add(repair.copies.getLoadId()));
    laggingIds.addAll(
        pinned.findPendingCopyTargets(
            new DomainSeparation(snapshot.getPlacement(), inventory.nodesById())));
    loadIds.addAll(pinned.unreplacedWorkers().keySet());
    pinned.unreplacedWorkers().values().forEach(laggingIds::addAll);
    laggingIds.addAll(pinned.findUnverifiedWorkers(snapshot.getPlacement(), workers));
    fullNodeIds.removeIf(id -> laggingIds.isEmpty() || !inventory.getNodeIds().contains(id));
    reportProgress(round, workers, inventory, laggingIds);
    return new PlannedRepairs(snapshot.getPlacement().epoch(), repairs, loadIds);
  }

  /**
   * Starts the planned copies, and records those of earlier rounds that have ended, so the catalog
   * never names a copy that is not synced.
   */
  void runRepairs(MaintenanceRound round, PlannedRepairs planned) {
    scheduler.submitTasks(
        planned.repairs.stream()
            .flatMap(repair -> createTasks(round, repair.copies).stream())
            .toList());
    long startNanos = clock.getNanoTime();
    List<Change> moves = new ArrayList<>();
    for (List<Repair> batch :
        planned.repairs.stream().gather(Gatherers.windowFixed(CONFIRMATION_BATCH_SIZE)).toList()) {
      if (moves.size() >= MAX_MOVES_PER_ROUND || hasElapsed(startNanos, timing.failureTimeout())) {
        break;
      }
      Futures.awaitAll(
              batch.stream().map(repair -> Futures.supplyAsync(repair.confirmMove)).toList())
          .forEach(move -> move.ifPresent(moves::add));
    }
    if (!moves.isEmpty()) {
      moves.addFirst(new Change.RequireEpoch(planned.epoch));
      catalog.commitChanges(moves);
    }
  }

  private List<CopyScheduler.Task> createTasks(MaintenanceRound round, CopyPlan plan) {
    List<CopyScheduler.Task> tasks = new ArrayList<>();
    List<Copy> reconstructions = new ArrayList<>();
    for (Copy copy : plan.listCopies()) {
      if (copy.purpose() == Purpose.RECONSTRUCTION) {
        reconstructions.add(copy);
      } else {
        tasks.add(
            new CopyScheduler.Task(
                List.of(copy), () -> copySections(round, Map.of(copy.targetId(), copy.request()))));
      }
    }
    if (!reconstructions.isEmpty() && !retryNanosByLoad.containsKey(plan.getLoadId())) {
      tasks.add(
          new CopyScheduler.Task(
              reconstructions,
              () -> reconstructSections(round, plan.getLoadId(), reconstructions)));
    }
    return tasks;
  }

  private void reconstructSections(MaintenanceRound round, long loadId, List<Copy> copies) {
    Map<Integer, Map<String, CopySections>> requestsByBucket =
        copies.stream()
            .collect(
                Collectors.groupingBy(
                    copy -> copy.request().sections().getFirst().bucket(),
                    Collectors.toMap(Copy::targetId, Copy::request)));
    long failedNanos = 0;
    // Failures must not delay other loads for long, nor always precede the same sections.
    List<Map<String, CopySections>> remaining = new ArrayList<>(requestsByBucket.values());
    Collections.shuffle(remaining);
    while (!remaining.isEmpty() && failedNanos < timing.failureTimeout().toNanos()) {
      Map<String, CopySections> requests = remaining.removeLast();
      long startNanos = clock.getNanoTime();
      if (!copySections(round, requests)) {
        failedNanos += clock.getNanoTime() - startNanos;
        long delayNanos =
            Math.max(RETRY_DELAY_RATIO * failedNanos, timing.failureTimeout().toNanos());
        retryNanosByLoad.put(loadId, clock.getNanoTime() + delayNanos);
      }
    }
  }

  private static Optional<Change> confirmMove(
      MaintenanceRound round, long tableId, StoredLoad load, RepairPlan plan) {
    if (!plan.canChangeMap()) {
      return Optional.empty();
    }
    ReplicaMap repaired =
        plan.getRepairedMap(round.confirmCopies(load.loadId(), plan.streamMoveTargets()));
    return repaired.id() == load.replicaMapId()
        ? Optional.empty()
        : Optional.of(
            new Change.MoveReplicas(tableId, load.loadId(), load.replicaMapId(), repaired));
  }

  private static void reportProgress(
      MaintenanceRound round,
      List<WorkerStatus> workers,
      ClusterInventory inventory,
      Set<String> laggingIds) {
    Map<String, SetCaughtUp> verdicts = new HashMap<>();
    for (WorkerStatus worker : workers) {
      boolean caughtUp = !laggingIds.contains(worker.getNodeId());
      if (inventory.getNodeIds().contains(worker.getNodeId())
          && caughtUp != (worker.state() == NodeState.READY)) {
        verdicts.put(worker.getNodeId(), new SetCaughtUp(round.id(), caughtUp));
      }
    }
    round.callWorkers(verdicts);
  }

  /** Returns whether all copies succeeded. */
  private boolean copySections(MaintenanceRound round, Map<String, CopySections> requests) {
    Map<String, TrivetException> errors = round.callWorkers(requests).errors();
    requests.forEach(
        (nodeId, request) -> {
          TrivetException error = errors.get(nodeId);
          if (error != null && error.getSqlState() == SqlState.DISK_FULL) {
            fullNodeIds.add(nodeId);
          } else {
            fullNodeIds.remove(nodeId);
          }
          if (error != null) {
            LOG.warn(
                "could not copy load {} to {}: {}", request.loadId(), nodeId, error.getMessage());
            if (WRITE_FAILURES.contains(error.getSqlState())) {
              unwritableSinceNanos.put(nodeId, clock.getNanoTime());
            }
          }
        });
    return errors.isEmpty();
  }

  private boolean hasElapsed(long startNanos, Duration duration) {
    return clock.getNanoTime() - startNanos >= duration.toNanos();
  }
}
