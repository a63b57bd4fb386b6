package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.LoadRecord;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.FailureDiagnoser;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.write.LoadTarget;
import dev.trivet.storage.write.WriteSummary;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One load of a {@link Transaction}: write to {@link #getTarget}, then call {@link #finish}. A load
 * that is not finished is aborted when its transaction ends.
 */
public final class Load {
  private final Transactions transactions;
  private final Catalog catalog;
  private final LoadDefinition definition;
  private final FailureDiagnoser diagnoser;
  private final LastReplicaMaps lastMaps;
  private final LoadRecord record;
  private final Placement placement;
  private LoadReplicas replicas;
  private StagedRowReplicator replicator;
  private @Nullable StoredLoad storedLoad;

  Load(Transactions transactions, LoadDefinition definition, Placement placement) {
    Table table = definition.table();
    this.transactions = transactions;
    this.definition = definition;
    this.placement = placement;
    catalog = transactions.getCatalog();
    lastMaps = transactions.getLastReplicaMaps();
    diagnoser = transactions.getDiagnoser();
    List<List<String>> nodeIds =
        diagnoser.callWithConfirmedView(
            () -> chooseNodes(transactions.getMembership().getAvoidedIds()));
    record = transactions.registerLoad(table, definition.label(), false, definition.isDeletion());
    replicas = createReplicas(nodeIds);
    replicator = transactions.createReplicator(placement, replicas.getTarget());
  }

  /**
   * Replaces the replicas that have failed or stalled since the load began, so that no writer waits
   * for them. Requires that no row has been sent. Returns whether {@link #getTarget} has changed.
   */
  public boolean replaceFailedReplicas(Predicate<String> isStalled) {
    Membership membership = transactions.getMembership();
    Predicate<String> isUsable = nodeId -> membership.isUp(nodeId) && !isStalled.test(nodeId);
    if (getTarget().replicaMap().nodeIds().stream().allMatch(isUsable)) {
      return false;
    }
    Set<String> avoidedIds = new HashSet<>(membership.getAvoidedIds());
    placement.getNodeIds().stream().filter(isStalled).forEach(avoidedIds::add);
    List<List<String>> nodeIds;
    try {
      nodeIds = chooseNodes(avoidedIds);
    } catch (TrivetException _) {
      // Too few workers are up. They may return before the seal, which otherwise names them.
      return false;
    }
    if (!replicas.getDegradedReplicas().tryClose()) {
      return false;
    }
    replicas = createReplicas(nodeIds);
    replicator = transactions.createReplicator(placement, getTarget());
    return true;
  }

  /** See {@link DegradedReplicas#tryAbandonFailedWorker}. */
  public boolean tryAbandonFailedWorker(String nodeId) {
    return replicas.getDegradedReplicas().tryAbandonFailedWorker(nodeId);
  }

  private List<List<String>> chooseNodes(Set<String> avoidedIds) {
    return LoadReplicas.chooseNodes(
        transactions.getMembership(), placement, definition.table().name(), avoidedIds);
  }

  private LoadReplicas createReplicas(List<List<String>> nodeIds) {
    LoadReplicas created =
        new LoadReplicas(
            transactions.getTransport(),
            transactions.getMembership(),
            definition.table(),
            record.loadId(),
            placement,
            nodeIds);
    transactions.trackReplicas(record.loadId(), created);
    return created;
  }

  public LoadTarget getTarget() {
    return replicas.getTarget();
  }

  /**
   * Makes the rows of all writers durable on two workers, and visible to this transaction.
   *
   * @param summary merged over all writers, each of which has finished
   */
  public void finish(WriteSummary summary) {
    sealRows(summary);
    stageRows(summary);
  }

  /**
   * Returns whether a failure domain is {@code catching_up} until this load is sealed and copied to
   * it.
   */
  public boolean isAwaitedByDomain() {
    return !new DomainSeparation(
            getLocalPlacement(),
            DomainSeparation.describeWorkers(transactions.getMembership().getUpWorkers()))
        .findTargets(getTarget().replicaMap())
        .isEmpty();
  }

  /** Aborts the load before its transaction ends, which must not commit. Any thread may call it. */
  public void abortRows() {
    transactions.abortLoads(List.of(record.loadId()));
  }

  /** The first step of {@link #finish}. It may run beside the transaction's own thread. */
  public void sealRows(WriteSummary summary) {
    if (isStaged()) {
      throw new IllegalStateException("load " + record.loadId() + " is already finished");
    }
    replicator.stopCopying();
    try {
      replicas.sealRows(summary);
      new RestartWaiter(transactions.getMembership(), diagnoser, getTarget().replicaMap().nodeIds())
          .runWithRetries(
              () ->
                  updateCopies(
                      () ->
                          replicas.completeSections(
                              summary, getLocalPlacement(), replicator.hasSeenFailure())));
    } finally {
      replicator.close();
    }
  }

  /** The second step of {@link #finish}. */
  public void stageRows(WriteSummary summary) {
    updateStoredLoad();
    definition.onFinish().accept(this, summary.statistics().withSections(replicas.takeSections()));
  }

  /** Replaces the copies that their workers do not confirm. */
  void restoreCopies(Placement currentPlacement) {
    lastMaps.findMap(record.loadId()).ifPresent(replicas::followMove);
    try {
      updateCopies(() -> replicas.confirmCopies(currentPlacement));
    } catch (TrivetException e) {
      // If the leader has aborted the load and deleted its files, this throws the real cause.
      var _ =
          catalog.getLocalState().applyChanges(List.of(new Change.RequireRunning(record.loadId())));
      throw e;
    }
    updateStoredLoad();
  }

  private void updateCopies(Runnable update) {
    diagnoser.callWithConfirmedView(
        () -> {
          update.run();
          return true;
        });
  }

  private void updateStoredLoad() {
    storedLoad = replicas.getStoredLoad().withColumns(definition.columns());
  }

  private Placement getLocalPlacement() {
    return Objects.requireNonNull(catalog.getLocalState().placement());
  }

  boolean isStaged() {
    return storedLoad != null;
  }

  LoadDefinition getDefinition() {
    return definition;
  }

  public boolean isDeletion() {
    return getRecord().deletion();
  }

  LoadRecord getRecord() {
    return record;
  }

  StoredLoad getStoredLoad() {
    return Objects.requireNonNull(storedLoad);
  }

  Stream<String> streamHolderIds() {
    return replicas.streamHolderIds();
  }

  ReplicaMap getReplicaMap() {
    return replicas.getReplicaMap();
  }
}
