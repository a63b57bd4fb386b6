package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.raft.RaftCatalog;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.maintenance.RestoreDetector.WorkerVerdict;
import dev.trivet.coordinator.membership.CoordinatorLease;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.coordinator.transaction.CommitRecorder;
import dev.trivet.io.Clock;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import dev.trivet.io.network.Transport;
import dev.trivet.node.Node;
import dev.trivet.node.NodeConfig;
import dev.trivet.node.PeriodicTask;
import dev.trivet.storage.table.CatalogHistory;
import dev.trivet.storage.table.StorageMessages.RecordHistory;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a coordinator from using a catalog that lacks acknowledged commits, as one may whenever two
 * coordinators have restarted or are gone.
 *
 * <p>A process is <em>verified</em> once its copy is known to be complete. It stays so while it
 * runs, and a quorum of verified processes confirms only complete catalogs. Without such a quorum
 * {@link RestoreDetector} decides from the workers' inventories, and the processes may be the
 * successors of a quorum that still runs. They then wait until its {@link CoordinatorLease} is
 * over.
 */
public final class RollbackGuard implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RollbackGuard.class);

  /** To a coordinator. */
  @MessageId("maintenance.get_verification")
  record GetVerification() implements Request<Verification> {}

  /** {@code clearedIncarnations} is {@link PredecessorRecord#getClearedIncarnations}. */
  record Verification(
      String nodeId,
      long incarnation,
      boolean verified,
      CatalogHistory history,
      long startOffset,
      Set<Long> clearedIncarnations) {

    /** Returns whether an earlier process of {@code nodeId} may hold a lease. */
    boolean mayHavePredecessor(Optional<Map<String, Set<Long>>> seenIncarnations) {
      return !verified
          && (clearedIncarnations.isEmpty()
              || seenIncarnations.isEmpty()
              || !clearedIncarnations.containsAll(
                  seenIncarnations.get().getOrDefault(nodeId, Set.of())));
    }
  }

  private final Node node;
  private final Transport transport;
  private final RaftCatalog catalog;
  private final Membership membership;
  private final Set<Long> verifiedIncarnations = ConcurrentHashMap.newKeySet();
  private final PredecessorRecord predecessor;

  /** By incarnation, when the workers were first found to have connected to that process. */
  private final Map<Long, Long> connectionNanos = new ConcurrentHashMap<>();

  private final PeriodicTask checks;
  private volatile boolean hasChecked;
  private volatile boolean needsConfirmation;

  // Used only by the thread of checks.
  private boolean hasSavedPredecessors;

  /** Starts guarding the snapshots of {@code catalog}. */
  public RollbackGuard(Node node, RaftCatalog catalog, Membership membership) {
    this.node = node;
    this.catalog = catalog;
    this.membership = membership;
    transport = node.getTransport();
    predecessor = new PredecessorRecord(node.getDisks().getFirst(), transport.getIncarnation());
    checks =
        new PeriodicTask(
            "rollback-guard",
            node.getConfig().timing().maintenanceInterval().dividedBy(4),
            this::checkOwnCopy);
    transport.registerOnEventLoop(
        GetVerification.class,
        _ ->
            new Verification(
                transport.getNodeId(),
                transport.getIncarnation(),
                isVerified(),
                catalog.getLocalState().history(),
                CatalogHistory.toStartOffset(catalog.getIdOffset()),
                predecessor.getClearedIncarnations()));
    catalog.setRollbackCheck(this::checkQuorum);
    checks.start();
  }

  /** Returns whether this process has been checked once, with either outcome. */
  public boolean hasChecked() {
    return hasChecked;
  }

  @Override
  public void close() {
    checks.close();
  }

  private boolean isVerified() {
    return verifiedIncarnations.contains(transport.getIncarnation());
  }

  /** Does not wait for the first statement, by which time other nodes may be down. */
  private void checkOwnCopy() {
    if ((!isVerified() || needsConfirmation) && catalog.getLocalState().placement() != null) {
      try (CatalogSnapshot snapshot = catalog.openSnapshot()) {
        var _ = snapshot.mayBeBehind();
        hasChecked = true;
      }
    }
    if (isVerified() && !hasSavedPredecessors) {
      Optional<Map<String, Set<Long>>> seen =
          fetchSeenIncarnations(CoordinatorCalls.collectResponses(node, new GetVerification()));
      if (seen.isPresent()) {
        hasSavedPredecessors = true;
        predecessor.saveRecord(seen.get().getOrDefault(transport.getNodeId(), Set.of()));
      }
    }
  }

  /** The workers count, because they are the only witnesses if all coordinators were replaced. */
  private Optional<Map<String, Set<Long>>> fetchSeenIncarnations(Collection<Verification> peers) {
    Set<String> nodeIds = new TreeSet<>();
    peers.forEach(peer -> nodeIds.add(peer.nodeId));
    membership.getUpWorkers().forEach(worker -> nodeIds.add(worker.getNodeId()));
    return node.getFence().fetchSeenIncarnations(nodeIds);
  }

  /** Throws unless the catalog that the processes {@code incarnations} confirmed is complete. */
  private void checkQuorum(Set<Long> incarnations) {
    if (!isVerified() || !verifiedIncarnations.containsAll(incarnations)) {
      Collection<Verification> peers =
          CoordinatorCalls.collectResponses(node, new GetVerification());
      if (!hasVerifiedQuorum(peers)) {
        checkWorkers();
        awaitEarlierLeases(peers);
        if (!isVerified() || catalog.getLocalState().history().hasUncomparedRetirement()) {
          needsConfirmation = true;
        }
      }
      verifiedIncarnations.add(transport.getIncarnation());
      hasChecked = true;
    }
    if (needsConfirmation) {
      confirmStart();
    }
  }

  /**
   * Leaves the evidence by which {@link RestoreDetector} recognizes workers that are restored to
   * before this start. It makes one attempt, once enough workers are up.
   */
  private void confirmStart() {
    CatalogState state = catalog.getLocalState();
    if (membership.getUpWorkers().size()
        >= Objects.requireNonNull(state.placement()).getReplicaCount()) {
      // A restored worker that received this history would no longer be recognized.
      ClusterInventory inventory =
          ClusterInventory.fetch(transport, membership, membership.getUpWorkers());
      Set<String> nodeIds = new TreeSet<>(inventory.getNodeIds());
      try (CatalogSnapshot snapshot = catalog.openSnapshot()) {
        nodeIds.removeAll(
            new RestoreDetector(state, inventory, snapshot.getState())
                .listWorkers(WorkerVerdict.FOREIGN));
      }
      if (new CommitRecorder(transport, id -> nodeIds.contains(id) && membership.isUp(id))
          .recordOnAnyWorkers(state, new RecordHistory(state.history()))) {
        catalog.confirmStart();
      }
      needsConfirmation = false;
    }
  }

  /**
   * Waits if a quorum of earlier processes may still run. The nodes that have connected to their
   * successors grant them nothing more, but a partition can hide that from them.
   */
  private void awaitEarlierLeases(Collection<Verification> peers) {
    int coordinatorCount = node.getConfig().getCoordinatorIds().size();
    boolean isNewCluster =
        peers.stream()
            .map(Verification::startOffset)
            .toList()
            .containsAll(catalog.getLocalState().history().listStarts());
    if (coordinatorCount == 1 || isNewCluster) {
      return;
    }
    Optional<Map<String, Set<Long>>> seen = fetchSeenIncarnations(peers);
    long earlierCount =
        coordinatorCount - peers.stream().filter(peer -> !peer.mayHavePredecessor(seen)).count();
    if (2 * earlierCount <= coordinatorCount) {
      return;
    }
    Clock clock = node.getClock();
    long nowNanos = clock.getNanoTime();
    long elapsedNanos =
        peers.stream()
            .mapToLong(
                peer -> nowNanos - connectionNanos.computeIfAbsent(peer.incarnation, _ -> nowNanos))
            .min()
            .orElse(0);
    NodeConfig.Timing timing = node.getConfig().timing();
    // The extra interval covers the difference between the rates of two clocks.
    Duration remaining =
        CoordinatorLease.getDuration(timing)
            .plus(timing.heartbeatInterval())
            .minusNanos(elapsedNanos);
    if (remaining.isPositive()) {
      LOG.info("waiting {} ms for the leases of earlier coordinators", remaining.toMillis());
      clock.sleep(remaining);
    }
  }

  private boolean hasVerifiedQuorum(Collection<Verification> peers) {
    try (CatalogSnapshot snapshot = catalog.openSnapshot()) {
      List<Long> incarnations =
          peers.stream()
              .filter(
                  peer -> peer.verified && snapshot.getState().history().containsAll(peer.history))
              .map(Verification::incarnation)
              .toList();
      verifiedIncarnations.addAll(incarnations);
      return 2 * incarnations.size() > node.getConfig().getCoordinatorIds().size();
    }
  }

  private void checkWorkers() {
    List<WorkerStatus> workers = membership.getUpWorkers();
    CatalogState earlier = catalog.getLocalState();
    // Inventories can be large, so none is fetched while too many workers are missing.
    checkVerdict(
        RestoreDetector.assumeAgreement(
            earlier, workers.stream().map(WorkerStatus::getNodeId).toList()));
    ClusterInventory inventory = ClusterInventory.fetch(transport, membership, workers);
    // This snapshot follows the inventory, so it has every entry of this history that a worker has.
    try (CatalogSnapshot snapshot = catalog.openSnapshot()) {
      checkVerdict(new RestoreDetector(earlier, inventory, snapshot.getState()));
    }
  }

  private static void checkVerdict(RestoreDetector detector) {
    switch (detector.findCatalogCase().verdict) {
      case BEHIND ->
          throw new TrivetException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              CatalogState.describeForeignNodes(detector.listWorkers(WorkerVerdict.FOREIGN)));
      case UNDECIDED ->
          throw new TrivetException(
              SqlState.CANNOT_CONNECT_NOW,
              ("coordinators have restarted, and workers %s may know of commits that the catalog lacks:"
                      + " start or retire those that are down, and restore or release the foreign files of the others")
                  .formatted(detector.listUncomparedWorkers()));
      case COMPLETE -> {}
    }
  }
}
