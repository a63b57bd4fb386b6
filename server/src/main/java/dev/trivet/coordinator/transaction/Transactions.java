package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.LoadRecord;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.Retention;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.FailureDiagnoser;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.network.Transport;
import dev.trivet.node.Node;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.write.AbandonWorker;
import dev.trivet.storage.write.LoadTarget;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts transactions on one coordinator, and knows which loads they still drive. */
public final class Transactions {
  /** How long a rollback waits, so that {@code system.loads} normally shows the abort at once. */
  private static final long ABORT_WAIT_MILLIS = 250;

  /** A table with more tiny loads gets them faster than they are merged. */
  private static final int MAX_UNDELAYED_LOAD_COUNT = 128;

  private static final long DELAY_MILLIS_PER_LOAD = 10;
  private static final long MAX_DELAY_MILLIS = 2000;

  /** Covers the drift since a sample, and commit times that were raised to be distinct. */
  private static final long CLOCK_TOLERANCE_MICROS = TimeUnit.MILLISECONDS.toMicros(100);

  private final Catalog catalog;
  private final Membership membership;
  private final FailureDiagnoser diagnoser;
  private final Transport transport;
  private final Clock clock;
  private final Duration failureTimeout;
  private final CommitWitnesses witnesses;
  private final LastReplicaMaps lastReplicaMaps;
  private final Set<Long> activeLoadIds = ConcurrentHashMap.newKeySet();
  private final Map<Long, LoadReplicas> openLoads = new ConcurrentHashMap<>();
  private final Map<Long, StagedRowReplicator> replicators = new ConcurrentHashMap<>();
  private final Map<Long, Set<Long>> addressedLoadIds = new ConcurrentHashMap<>();
  private final Map<Long, Set<Long>> candidateLoadIds = new ConcurrentHashMap<>();
  private final Set<CatalogSnapshot> statementSnapshots = ConcurrentHashMap.newKeySet();
  private final TemporarySchemas temporarySchemas = new TemporarySchemas(this);
  private final TemporaryTableLimit temporaryTableLimit = new TemporaryTableLimit(this);
  private final AtomicInteger registeringCount = new AtomicInteger();

  public Transactions(
      Catalog catalog, Membership membership, FailureDiagnoser diagnoser, Node node) {
    this.diagnoser = diagnoser;
    this.catalog = catalog;
    this.membership = membership;
    transport = node.getTransport();
    clock = node.getClock();
    witnesses = new CommitWitnesses(node, catalog, membership);
    lastReplicaMaps = new LastReplicaMaps(catalog, openLoads.keySet());
    failureTimeout = node.getConfig().timing().failureTimeout();
    var _ =
        membership.addFailureListener(
            worker ->
                replicators
                    .values()
                    .forEach(replicator -> replicator.recordFailure(worker.getNodeId())));
    long graceNanos = failureTimeout.toNanos();
    var _ = membership.addDegradationListener(worker -> scheduleStopOfStaging(worker, graceNanos));
    transport.register(AbandonWorker.class, this::tryAbandonWorker);
  }

  private boolean tryAbandonWorker(AbandonWorker request) {
    LoadReplicas replicas = openLoads.get(request.loadId());
    return replicas != null
        && replicas.getDegradedReplicas().tryAbandonFailedWorker(request.nodeId());
  }

  /**
   * A bucket of a load can replace a replica only once. So it keeps a degraded worker for as long
   * as a silent one, which covers verdicts that end soon.
   */
  private void scheduleStopOfStaging(WorkerStatus worker, long delayNanos) {
    Runnable stopStaging =
        () -> {
          if (membership.getDegradedIds().contains(worker.getNodeId())) {
            openLoads.values().forEach(replicas -> replicas.stopStaging(worker));
          }
        };
    clock.schedule(delayNanos, () -> Thread.startVirtualThread(stopStaging));
  }

  /**
   * Starts a transaction, which holds nothing until it is used.
   *
   * @param repeatableRead whether all its statements read the snapshot of the first one
   */
  public Transaction begin(boolean repeatableRead, @Nullable ConstraintQueries queries) {
    return new Transaction(this, repeatableRead, queries);
  }

  /** Starts a transaction that writes no table with an enforced constraint. */
  public Transaction begin(boolean repeatableRead) {
    return begin(repeatableRead, null);
  }

  /** Returns those of this coordinator's running loads that nothing here will ever commit. */
  public List<Long> findAbandonedLoads(List<Long> runningLoadIds) {
    // A load whose id is still on its way here is running but not yet active.
    return registeringCount.get() > 0
        ? List.of()
        : runningLoadIds.stream().filter(id -> !activeLoadIds.contains(id)).toList();
  }

  /** Enters a running load in the catalog. {@link #releaseLoad} must follow. */
  public LoadRecord registerLoad(
      Table table, @Nullable String label, boolean compaction, boolean deletion) {
    return registerLoad(
        new LoadRecord(
            0,
            table.id(),
            table.name(),
            label,
            transport.getNodeId(),
            clock.getEpochMillis(),
            compaction,
            deletion,
            LoadRecord.State.RUNNING,
            0));
  }

  /** Enters a hidden load without rows, which the leader aborts if this coordinator fails. */
  LoadRecord registerHiddenLoad(LoadRecord.@Nullable CommitTicket ticket) {
    return registerLoad(
        new LoadRecord(
            0,
            ObjectIds.NONE,
            "",
            null,
            transport.getNodeId(),
            clock.getEpochMillis(),
            /* compaction= */ true,
            /* deletion= */ false,
            LoadRecord.State.RUNNING,
            0,
            ticket));
  }

  private LoadRecord registerLoad(LoadRecord record) {
    registeringCount.incrementAndGet();
    try {
      long loadId = catalog.getIdOffset() + reserveId(List.of(new Change.BeginLoad(record)));
      activeLoadIds.add(loadId);
      return record.withId(loadId);
    } finally {
      registeringCount.decrementAndGet();
    }
  }

  /**
   * Has the workers that store the loads of this process's entry {@code version} record it. A copy
   * of the catalog from before the entry would otherwise abort those loads and delete their files.
   * Throws {@code TRANSACTION_RESOLUTION_UNKNOWN} if the entry lacks {@link CommitWitnesses}.
   *
   * @param removesLoads whether the entry has taken loads out of the catalog
   */
  public void recordCommit(long version, Stream<String> nodeIds, boolean removesLoads) {
    witnesses.awaitWitnesses(version, nodeIds.distinct().toList(), removesLoads);
  }

  /** Leaves the load to the leader, which aborts it unless it has committed. */
  public void releaseLoad(long loadId) {
    activeLoadIds.remove(loadId);
    openLoads.remove(loadId);
    Optional.ofNullable(replicators.remove(loadId)).ifPresent(StagedRowReplicator::close);
    addressedLoadIds.remove(loadId);
    candidateLoadIds.remove(loadId);
  }

  /** Returns, by the id of each staged deletion load, the loads whose rows must not move. */
  public Map<Long, Set<Long>> getAddressedLoadIds() {
    return Map.copyOf(addressedLoadIds);
  }

  void setAddressedLoadIds(long deletionLoadId, Set<Long> loadIds) {
    addressedLoadIds.put(deletionLoadId, Set.copyOf(loadIds));
    candidateLoadIds.remove(deletionLoadId);
  }

  /** Returns, by the id of each running statement's deletion load, the loads that it may mark. */
  public Map<Long, Set<Long>> getCandidateLoadIds() {
    return Map.copyOf(candidateLoadIds);
  }

  void setCandidateLoadIds(long deletionLoadId, Set<Long> loadIds) {
    candidateLoadIds.put(deletionLoadId, Set.copyOf(loadIds));
  }

  /** A restarted deletion load belongs to the same statement, with the same snapshot. */
  void copyCandidateLoadIds(long previousLoadId, long nextLoadId) {
    Set<Long> loadIds = candidateLoadIds.get(previousLoadId);
    if (loadIds != null) {
      candidateLoadIds.put(nextLoadId, loadIds);
    }
  }

  /** Returns the states that running statements read. */
  public List<CatalogState> listStatementStates() {
    return statementSnapshots.stream().map(CatalogSnapshot::getState).toList();
  }

  /** Returns a statement's snapshot: a new one, or the rows of {@code fixed} where they are now. */
  CatalogSnapshot openStatementSnapshot(@Nullable CatalogSnapshot fixed) {
    CatalogSnapshot snapshot =
        fixed == null
            ? catalog.openSnapshot()
            : fixed.withState(
                FixedSnapshots.followMoves(fixed.getState(), lastReplicaMaps), () -> {});
    statementSnapshots.add(snapshot);
    return snapshot.withState(
        snapshot.getState(),
        () -> {
          statementSnapshots.remove(snapshot);
          snapshot.close();
        });
  }

  /** Returns the loads of this coordinator's open transactions. */
  public List<LoadReplicas.OpenLoad> listOpenLoads() {
    return openLoads.values().stream().map(LoadReplicas::getOpenLoad).toList();
  }

  /** Returns, by load id, the workers whose failure has left staged rows with one copy. */
  public Map<Long, Set<String>> findUnreplacedWorkers() {
    Map<Long, Set<String>> nodeIdsByLoad = new HashMap<>();
    replicators.forEach(
        (loadId, replicator) -> nodeIdsByLoad.put(loadId, replicator.getPendingIds()));
    nodeIdsByLoad.values().removeIf(Set::isEmpty);
    return nodeIdsByLoad;
  }

  /** Replaces the load's replicator by one that learns of failures until the load is released. */
  StagedRowReplicator createReplicator(Placement placement, LoadTarget target) {
    StagedRowReplicator created = new StagedRowReplicator(this, placement, target);
    Optional.ofNullable(replicators.put(target.loadId(), created))
        .ifPresent(StagedRowReplicator::close);
    return created;
  }

  /** Lists the load in {@link #listOpenLoads} until it is released. */
  void trackReplicas(long loadId, LoadReplicas replicas) {
    openLoads.put(loadId, replicas);
  }

  /**
   * Aborts those of the loads that have not committed, and never throws. The abort is an entry like
   * the commit, so after an unknown outcome the log's order decides.
   */
  public void abortLoads(List<Long> loadIds) {
    if (!loadIds.isEmpty()) {
      commitCleanup(new Change.AbortLoads(loadIds));
      loadIds.forEach(this::releaseLoad);
    }
  }

  /**
   * Submits a change that the leader repeats if it fails, waits briefly for it, and never throws.
   */
  void commitCleanup(Change change) {
    var _ =
        Futures.supplyAsync(() -> catalog.commitChanges(List.of(change)))
            .exceptionally(_ -> 0L)
            .completeOnTimeout(0L, ABORT_WAIT_MILLIS, TimeUnit.MILLISECONDS)
            .join();
  }

  public PastTables createPastTables() {
    return new PastTables(this, clock);
  }

  public TemporaryTableLimit getTemporaryTableLimit() {
    return temporaryTableLimit;
  }

  public TemporarySchemas getTemporarySchemas() {
    return temporarySchemas;
  }

  /**
   * Delays a new load while compaction is behind, since each load slows every scan of its table.
   */
  void applyBackpressure(long tableId) {
    long tinyCount =
        catalog.getLocalState().tables().values().stream()
            .filter(table -> table.id() == tableId)
            .flatMap(table -> table.loads().stream())
            .filter(StoredLoad::isTiny)
            .count();
    if (tinyCount > MAX_UNDELAYED_LOAD_COUNT) {
      long delayMillis = (tinyCount - MAX_UNDELAYED_LOAD_COUNT) * DELAY_MILLIS_PER_LOAD;
      clock.sleep(Duration.ofMillis(Math.min(delayMillis, MAX_DELAY_MILLIS)));
    }
  }

  /**
   * Throws unless the local clock may give the time of a commit or of a read of the past. Records
   * in the catalog if commit times are ahead of it, which is invisible once they have passed.
   */
  void checkClock() {
    Retention retention = catalog.getLocalState().retention();
    long beforeMicros = clock.getEpochMicros();
    catalog.getClock().checkLocalClock();
    // A step during the check leaves one of the two readings unchecked.
    long nowMicros = Math.max(beforeMicros, clock.getEpochMicros());
    if (hasUnmarkedFutureCommits(retention, nowMicros)) {
      // The check may have used an old sample of the coordinator that committed last, or none.
      catalog.getClock().samplePeerClocks();
      if (hasUnmarkedFutureCommits(retention, nowMicros)) {
        var _ = reserveId(List.of(new Change.MarkFutureCommits(nowMicros)));
      }
    }
  }

  /** Returns whether the last commit time is unmarked and ahead of every coordinator's clock. */
  private boolean hasUnmarkedFutureCommits(Retention retention, long nowMicros) {
    long toleratedMicros =
        nowMicros + catalog.getClock().getMaxPeerLeadMicros() + CLOCK_TOLERANCE_MICROS;
    return retention.commitMicros() > toleratedMicros
        && !retention.anomalies().containsFutureRange(toleratedMicros, retention.commitMicros());
  }

  /** Commits an entry that no client can see, and returns its version as a new id. */
  long reserveId(List<Change> changes) {
    try {
      return catalog.commitChanges(changes);
    } catch (TrivetException e) {
      Futures.checkInterrupted();
      throw e.getSqlState() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN
          ? new TrivetException(
              SqlState.CANNOT_CONNECT_NOW, "the catalog lost its quorum; nothing was committed", e)
          : e;
    }
  }

  CompactionBarrier getBarrier(Table table) {
    return getBarrier(table, List.of());
  }

  /** Returns a barrier that does not wait for the row changes {@code ignoredLoadIds}. */
  public CompactionBarrier getBarrier(Table table, List<Long> ignoredLoadIds) {
    return new CompactionBarrier(catalog, clock, table, ignoredLoadIds);
  }

  public LastReplicaMaps getLastReplicaMaps() {
    return lastReplicaMaps;
  }

  Clock getClock() {
    return clock;
  }

  Catalog getCatalog() {
    return catalog;
  }

  Membership getMembership() {
    return membership;
  }

  public FailureDiagnoser getDiagnoser() {
    return diagnoser;
  }

  Duration getFailureTimeout() {
    return failureTimeout;
  }

  Transport getTransport() {
    return transport;
  }
}
