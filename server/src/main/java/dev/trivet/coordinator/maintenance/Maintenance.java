package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.User;
import dev.trivet.catalog.raft.RaftCatalog;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.maintenance.Collector.Activity;
import dev.trivet.coordinator.maintenance.Collector.GetActivity;
import dev.trivet.coordinator.maintenance.RestoreDetector.WorkerVerdict;
import dev.trivet.coordinator.membership.CoordinatorLease;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.coordinator.transaction.DomainSeparation;
import dev.trivet.coordinator.transaction.LastReplicaMaps;
import dev.trivet.coordinator.transaction.Transactions;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import dev.trivet.node.Node;
import dev.trivet.node.NodeMessages.PlacementWarnings;
import dev.trivet.node.NodeState;
import dev.trivet.node.PeriodicTask;
import dev.trivet.storage.table.CatalogHistory;
import dev.trivet.storage.table.StorageMessages.RecordHistory;
import dev.trivet.storage.table.StoredLoad;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the rounds on the leader. On an idle cluster it rarely contacts a worker. */
public final class Maintenance implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Maintenance.class);

  /** Only a worker's inventory tells of a corrupt section, so rounds also run without a cause. */
  private static final int MAX_SKIPPED_ROUNDS = 10;

  /** Asks the leader what waits for disk space. Other coordinators reply with no message. */
  @MessageId("maintenance.get_space_warnings")
  public record GetSpaceWarnings() implements Request<PlacementWarnings> {}

  /** A round that left nothing to do need not repeat until one of these changes. */
  private record Inputs(long catalogVersion, List<String> workerStates) {}

  private final Node node;
  private final RaftCatalog catalog;
  private final Membership membership;
  private final CoordinatorLease lease;

  private final LastReplicaMaps lastReplicaMaps;
  private final int workerCount;
  private final Supplier<User> createAdmin;
  private final PeriodicTask rounds;

  /**
   * One for each tier. Each runs only when a round triggers it, on its own thread, so that neither
   * repair nor a small merge waits for a large one.
   */
  private final List<PeriodicTask> compactions = new ArrayList<>();

  private volatile Set<Long> format1LoadIds = Set.of();
  private volatile MergeSpace mergeSpace = new MergeSpace(Map.of());

  private volatile @Nullable Leadership leadership;

  /** Starts maintenance. A new catalog gets {@code workerCount} workers and the given user. */
  public Maintenance(
      Node node,
      RaftCatalog catalog,
      Membership membership,
      CoordinatorLease lease,
      Transactions transactions,
      int workerCount,
      Supplier<User> createAdmin) {
    this.node = node;
    this.catalog = catalog;
    this.membership = membership;
    this.lease = lease;

    lastReplicaMaps = transactions.getLastReplicaMaps();
    this.workerCount = workerCount;
    this.createAdmin = createAdmin;
    node.getTransport()
        .register(
            GetActivity.class,
            request ->
                new Activity(
                    catalog.getLeases().summarizeBefore(request.version()),
                    transactions.findAbandonedLoads(request.runningLoadIds()),
                    transactions.getTemporarySchemas().findAbandonedIds(request.schemaIds()),
                    PinnedLoads.collectLocal(
                        catalog.getLeases(), transactions, request.version())));
    node.getTransport()
        .register(
            OpenRowChanges.ListRowChanges.class,
            _ ->
                new OpenRowChanges(
                    transactions.getAddressedLoadIds(), transactions.getCandidateLoadIds()));
    PinnedRepairPlan.registerHandler(node.getTransport(), lastReplicaMaps);
    RetiringWorkers.registerHandler(node.getTransport(), catalog, transactions);
    List<Compactor> compactors = new ArrayList<>();
    for (CompactionTier tier : CompactionTier.values()) {
      Compactor compactor =
          new Compactor(
              tier,
              new LoadMerger(
                  catalog, transactions, membership, node.getTransport(), node.getClock()),
              () -> mergeSpace);
      compactors.add(compactor);
      compactions.add(
          new PeriodicTask("compaction", Duration.ofDays(1), () -> compactTables(compactor)));
    }
    node.getTransport().register(GetSpaceWarnings.class, _ -> listSpaceWarnings(compactors));
    rounds =
        new PeriodicTask(
            "maintenance", node.getConfig().timing().maintenanceInterval(), this::runRound);
    compactions.forEach(PeriodicTask::start);
    rounds.start();
  }

  @Override
  public void close() {
    rounds.close();
    compactions.forEach(PeriodicTask::close);
  }

  private PlacementWarnings listSpaceWarnings(List<Compactor> compactors) {
    Leadership current = leadership;
    return new PlacementWarnings(
        current != null && catalog.isLeader()
            ? Stream.concat(
                    compactors.stream().flatMap(Compactor::streamSpaceWarnings),
                    current.repairer.streamSpaceWarnings())
                .sorted()
                .map(cause -> cause + "; " + catalog.getLocalState().retention().describeRelease())
                .toList()
            : List.of());
  }

  private void compactTables(Compactor compactor) {
    if (catalog.isLeader()) {
      // It only chooses the sources. Each merge holds a lease of its own table.
      CatalogSnapshot snapshot = catalog.openSnapshot();
      snapshot.close();
      compactor.compactTables(snapshot, format1LoadIds);
    }
  }

  private void runRound() {
    lastReplicaMaps.updateMaps(catalog.getLeases());
    followPlacement(catalog.getLocalState());
    if (!catalog.isLeader()) {
      leadership = null;
    }
    if (!catalog.isReady()) {
      catalog.openSnapshot().close();
    }
    long clusterId = catalog.getLocalState().history().clusterId();
    // A follower may lack the id only because it has not yet received the first entry.
    if (clusterId != CatalogHistory.NO_ID || catalog.isLeader()) {
      membership.setClusterId(clusterId);
    }
    if (catalog.isLeader()) {
      membership.awaitStableView();
      if (leadership == null) {
        LOG.info("this coordinator is the leader");
        leadership = new Leadership();
      }
      leadership.runRound();
    }
  }

  private void followPlacement(CatalogState state) {
    if (state.placement() != null) {
      membership.setMembers(state.placement().nodes().size(), state::usesWorker);
    }
  }

  private void initializeCatalog(List<WorkerStatus> workers) {
    checkUnusedWorkers(
        membership.getWorkers().stream()
            .filter(worker -> worker.state() == NodeState.FOREIGN)
            .map(WorkerStatus::getNodeId)
            .toList());
    if (workers.size() >= workerCount) {
      checkUnusedWorkers(fetchInventory(workers).findForeignNodes(CatalogHistory.EMPTY));
      List<Placement.Node> nodes = workers.stream().map(DomainSeparation::describeWorker).toList();
      catalog.commitChanges(
          List.of(new Change.Initialize(Placement.create(nodes), createAdmin.get())));
      rounds.trigger();
    }
    catalog.refuseRequests(null);
  }

  /** Workers with data and an empty catalog mean that every coordinator has lost its disk. */
  private void checkUnusedWorkers(List<String> usedNodeIds) {
    if (!usedNodeIds.isEmpty()) {
      String message =
          ("the catalog is empty, but workers %s store a cluster's data: restore the coordinators'"
                  + " data directories, or empty the workers' to start a new cluster")
              .formatted(usedNodeIds);
      LOG.error(message);
      catalog.refuseRequests(message);
      throw new TrivetException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, message);
    }
  }

  private ClusterInventory fetchInventory(List<WorkerStatus> workers) {
    return ClusterInventory.fetch(node.getTransport(), membership, workers);
  }

  /** Does not wait for the workers' disks; the next round repeats what has failed. */
  private void distributeHistory(CatalogState state, ClusterInventory inventory) {
    List<String> nodeIds =
        inventory.replies().entrySet().stream()
            .filter(reply -> !reply.getValue().history().containsAll(state.history()))
            .map(Map.Entry::getKey)
            .filter(nodeId -> !state.foreignNodeIds().contains(nodeId))
            .toList();
    var _ = node.getTransport().callAll(nodeIds, new RecordHistory(state.history()));
  }

  private static boolean hasMovedReplicas(CatalogState earlier, CatalogState later) {
    Map<Long, StoredLoad> laterLoads = later.getStoredLoads();
    return !Objects.equals(earlier.placement(), later.placement())
        || earlier.getStoredLoads().values().stream()
            .anyMatch(
                load ->
                    laterLoads.getOrDefault(load.loadId(), load).replicaMapId()
                        != load.replicaMapId());
  }

  /** The timers of one term of leadership. A later term starts them again. */
  private final class Leadership {
    private final Repairer repairer =
        new Repairer(catalog, node.getClock(), node.getConfig().timing());
    private final Collector collector = new Collector(node, catalog);
    private final ForeignFiles foreignFiles =
        new ForeignFiles(catalog, membership, node.getTransport());
    private final RemovalDistributor removalDistributor =
        new RemovalDistributor(catalog, node.getTransport());
    private @Nullable Inputs settledInputs;
    private int skippedRoundCount;
    private boolean isCatalogComplete;
    private List<String> suspectedIds = List.of();

    void runRound() {
      List<WorkerStatus> workers = membership.getUpWorkers();
      Placement placement = catalog.getLocalState().placement();
      if (placement == null) {
        initializeCatalog(workers);
        return;
      }
      if (!isCatalogComplete) {
        try (CatalogSnapshot snapshot = catalog.openSnapshot()) {
          isCatalogComplete = !snapshot.mayBeBehind();
        }
      }
      // RollbackGuard does not wait for a worker that has a substitute.
      if (isCatalogComplete && !repairer.separateDomains(placement, workers)) {
        repairer.updatePlacement(placement, workers, lease.isHeld());
      }
      removalDistributor.confirmStoredVersions();
      Inputs inputs =
          new Inputs(
              catalog.getLocalState().version(),
              workers.stream().map(worker -> worker.incarnation() + " " + worker.state()).toList());
      if (!inputs.equals(settledInputs) || ++skippedRoundCount >= MAX_SKIPPED_ROUNDS) {
        skippedRoundCount = 0;
        settledInputs = null;
        if (reconcileWorkers(workers)) {
          settledInputs = inputs;
        }
      }
    }

    /** Returns the workers on which this round deletes nothing. */
    private List<String> findProtectedWorkers(RestoreDetector detector, CatalogState state) {
      List<String> nodeIds = detector.listWorkers(WorkerVerdict.SUSPECT);
      if (!suspectedIds.containsAll(nodeIds)) {
        LOG.warn(
            "workers {} may have been restored from a backup; they keep their unused files while other workers or sections are missing (cases {})",
            nodeIds,
            nodeIds.stream().map(detector.getWorkerCases()::get).distinct().toList());
      }
      suspectedIds = nodeIds;
      return Stream.concat(nodeIds.stream(), state.foreignNodeIds().stream()).toList();
    }

    /**
     * The inventory follows the snapshot and the poll, so it shows every intact section of their
     * loads.
     */
    private boolean reconcileWorkers(List<WorkerStatus> workers) {
      try (CatalogSnapshot snapshot = catalog.openSnapshot()) {
        Activity activity = collector.pollCoordinators(snapshot.getState());
        MaintenanceRound round = new MaintenanceRound(node.getTransport(), membership);
        repairer.beginRound();
        ClusterInventory inventory = round.fetchInventory(workers);
        CatalogState checked = foreignFiles.recordWorkers(snapshot.getState(), inventory);
        // The workers' fences cover a pause after the inventory, and this covers one before it.
        if (!catalog.isLeader() || hasMovedReplicas(snapshot.getState(), checked)) {
          return false;
        }
        Repairer.PlannedRepairs repairs =
            repairer.planRepairs(round, snapshot, activity.pinnedLoads(), inventory, workers);
        if (checked.isBehind() || snapshot.mayBeBehind()) {
          repairer.runRepairs(round, repairs);
          return false;
        }
        distributeHistory(checked, inventory);
        RestoreDetector detector = new RestoreDetector(snapshot.getState(), inventory, checked);
        List<String> protectedIds = findProtectedWorkers(detector, checked);
        removalDistributor.distributeVersion(
            detector, snapshot.getState().removals(), checked.removals());
        removalDistributor.distributeMissingLoads(detector, inventory, checked.removals());
        collector.abortLoads(activity);
        collector.dropTemporarySchemas(activity);
        repairer.runRepairs(round, repairs);
        boolean isCollected =
            collector.collectGarbage(
                round,
                snapshot.getState(),
                activity,
                inventory.excludeSections(protectedIds),
                repairs.loadIds());
        new DamagedFiles(snapshot.getState(), inventory.excludeSections(protectedIds))
            .deleteObstructingFiles(round);
        if (new HistoryReleaser(catalog).releaseExpiredHistory(snapshot.getState())) {
          rounds.trigger();
        }
        FileChecks.requestChecks(
            round, inventory.excludeSections(protectedIds), checked.getStoredLoads().keySet());
        // Also during repair: a merge goes straight to the homes, and replaces many small copies.
        // After two failures, a source may be unreadable.
        List<String> absentIds =
            snapshot.getPlacement().replicas().stream()
                .flatMap(List::stream)
                .distinct()
                .filter(nodeId -> !inventory.getNodeIds().contains(nodeId))
                .toList();
        if (snapshot.getPlacement().isSingleFailure(absentIds)) {
          format1LoadIds = inventory.findFormat1Loads();
          mergeSpace = new MergeSpace(inventory.replies());
          compactions.forEach(PeriodicTask::trigger);
        }
        return repairs.loadIds().isEmpty()
            && isCollected
            && protectedIds.isEmpty()
            && inventory.getNodeIds().size() == workers.size();
      }
    }
  }
}
