package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.LoadRecord;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.FailureDiagnoser;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.write.LoadTarget;
import dev.trivet.storage.write.WriteSummary;
import java.util.List;
import java.util.Objects;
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
  private final LoadReplicas replicas;
  private @Nullable StoredLoad storedLoad;

  Load(Transactions transactions, LoadDefinition definition, Placement placement) {
    Table table = definition.table();
    this.transactions = transactions;
    this.definition = definition;
    catalog = transactions.getCatalog();
    lastMaps = transactions.getLastReplicaMaps();
    diagnoser = transactions.getDiagnoser();
    List<List<String>> nodeIds =
        diagnoser.callWithConfirmedView(
            () -> LoadReplicas.chooseNodes(transactions.getMembership(), placement, table.name()));
    record = transactions.registerLoad(table, definition.label(), false, definition.isDeletion());
    replicas =
        new LoadReplicas(
            transactions.getTransport(),
            transactions.getMembership(),
            table,
            record.loadId(),
            nodeIds);
    transactions.trackReplicas(record.loadId(), replicas);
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
    replicas.sealRows(summary);
    updateCopies(() -> replicas.restoreCopies(getLocalPlacement()));
  }

  /** The second step of {@link #finish}. */
  public void stageRows(WriteSummary summary) {
    updateStoredLoad();
    definition.onFinish().accept(this, summary.statistics().withSections(replicas.getSections()));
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
