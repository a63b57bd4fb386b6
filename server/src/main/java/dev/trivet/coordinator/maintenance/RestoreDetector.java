package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.RemovalState;
import dev.trivet.storage.table.CatalogHistory;
import dev.trivet.storage.table.StorageMessages.Inventory;
import dev.trivet.storage.table.StoredLoad;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether workers or the catalog have been restored without the other. It is a pure
 * function of the catalog and the workers' inventories. {@link WorkerCase} and {@link CatalogCase}
 * are its tables; in each, the first case whose evidence is present applies.
 *
 * <p>A <em>removal</em> is a commit that takes loads out of the catalog. A load is <em>unused</em>
 * if it is neither running nor in a table, and <em>missing</em> if it is in a table and one of its
 * sections is on no worker that answered. "Two" stands for the replica count.
 */
final class RestoreDetector {
  /** What the leader does with a worker. */
  enum WorkerVerdict {
    /** Records it in the catalog. Until a release, it deletes nothing and receives no history. */
    FOREIGN,
    /** Deletes nothing on it, and sends it no removal version. */
    SUSPECT,
    /** Deletes its unused files, but sends it no removal version. */
    DEFERRED,
    /** Deletes its unused files, and sends it the removal version. */
    LAGGING,
    /** Deletes its unused files, and sends it the ids of the missing loads. */
    CURRENT
  }

  /** The cases of a worker that has answered. */
  enum WorkerCase {
    /**
     * Evidence: it stores a load, or knows of an entry, that the catalog's history lacks.
     *
     * <p>Safety: workers learn only committed entries, and the catalog was read after the
     * inventory. So another catalog committed the entry, and may need any of the worker's files.
     */
    UNKNOWN_ENTRY(WorkerVerdict.FOREIGN),

    /**
     * Evidence: it stores unused loads and lacks a confirmed start of the coordinators. Either the
     * workers that have the start do not rule out a restore, or a load is missing. The removal
     * versions do not show that it was only down, and it is not newly emptied.
     *
     * <p>Safety: two workers stored the start before its confirmation, so a restore of all workers
     * to before it leaves none that has it. A false alarm ends when the absent workers return.
     */
    LOST_START(WorkerVerdict.FOREIGN),

    /**
     * Evidence: that of {@link #POSSIBLY_LOST_REMOVAL}, and all members have answered.
     *
     * <p>Safety: with no member absent, some worker reports less than it has synced, which only a
     * restore causes. No further evidence can arrive, so an operator must decide.
     */
    LOST_REMOVAL(WorkerVerdict.FOREIGN),

    /**
     * Evidence: it stores unused loads, and lacks a removal version that a worker has lost or that
     * an absent member has confirmed. The workers that have the version do not rule out a restore.
     *
     * <p>Safety: workers miss removals in most outages, so this must not stop the cluster. The
     * files stay, and so does the old version, until the absent members decide the case.
     */
    POSSIBLY_LOST_REMOVAL(WorkerVerdict.SUSPECT),

    /**
     * Evidence: it stores unused loads and lacks the last removal. A load is missing that was not
     * when the worker was last current.
     *
     * <p>Safety: the unused loads may be the sources of the missing one, and so the only copy of
     * its rows. A worker that has the last removal, or knew of all missing loads before it missed
     * one, deletes only what it would have deleted if it had kept running.
     */
    POSSIBLE_SOURCE(WorkerVerdict.SUSPECT),

    /**
     * Evidence: it lacks the version of {@link #POSSIBLY_LOST_REMOVAL}. Either another worker is
     * suspect, or fewer than two have that version while a member is absent.
     *
     * <p>Safety: with the version it would count as a worker that was not restored, and so rule out
     * the restore of the others.
     */
    UNVERIFIED_VERSION(WorkerVerdict.DEFERRED),

    /**
     * Evidence: it lacks the target version or any version, or the catalog lacks its confirmation.
     *
     * <p>Safety: it was down, is empty, or is an old disk beside current workers. Its unused loads
     * were aborted, or removed by commits of this history. Workers that were restored before any
     * had recorded a removal have the same files, so that removal takes effect on them too.
     */
    MISSED_REMOVAL(WorkerVerdict.LAGGING),

    /**
     * Evidence: none of the above.
     *
     * <p>Safety: it accepts a removal only if it has the previous one, or from the leader in {@link
     * #MISSED_REMOVAL}. So none of its unused loads has returned from a backup unexamined.
     */
    NO_GAP(WorkerVerdict.CURRENT);

    final WorkerVerdict verdict;

    WorkerCase(WorkerVerdict verdict) {
      this.verdict = verdict;
    }
  }

  /** What a coordinator does with a catalog that no quorum of verified processes confirms. */
  enum CatalogVerdict {
    /** Refuses reads, commits and deletions with SQLSTATE 55000, until a restore or a release. */
    BEHIND,
    /** Refuses them with SQLSTATE 57P03, until more workers have answered or retired. */
    UNDECIDED,
    /** Serves it. */
    COMPLETE
  }

  /** The cases of the catalog. */
  enum CatalogCase {
    /**
     * Evidence: two workers are foreign.
     *
     * <p>Safety: they suffice to store an acknowledged commit. One alone suggests a worker on the
     * wrong directory, which must not stop the cluster.
     */
    FOREIGN_WORKERS(CatalogVerdict.BEHIND),

    /**
     * Evidence: a worker has a later single-record mark than the catalog.
     *
     * <p>Safety: the mark says that a commit was acknowledged with one worker's record, so no
     * second worker can confirm the loss.
     */
    LOST_SINGLE_RECORD(CatalogVerdict.BEHIND),

    /**
     * Evidence: the workers that are foreign, or absent without a substitute, are more than a
     * {@linkplain Placement#isSingleFailure single failure}.
     *
     * <p>Safety: they may be all that recorded a lost commit.
     */
    UNCOMPARED_WORKERS(CatalogVerdict.UNDECIDED),

    /**
     * Evidence: one member is in that state, and a worker has retired without a comparison.
     *
     * <p>Safety: the retired worker may have had the other record.
     */
    UNCOMPARED_RETIREMENT(CatalogVerdict.UNDECIDED),

    /**
     * Evidence: none of the above.
     *
     * <p>Safety: the workers that recorded a commit are more than a single failure, so one has
     * answered and is not foreign.
     */
    NO_UNKNOWN_COMMIT(CatalogVerdict.COMPLETE);

    final CatalogVerdict verdict;

    CatalogCase(CatalogVerdict verdict) {
      this.verdict = verdict;
    }
  }

  /**
   * The evidence of one worker.
   *
   * @param version its removal version; 0 on an empty disk
   * @param hasLostVersion whether its disk is not empty, and lacks a version that it has confirmed
   * @param isNewlyEmptied whether it has no history, no removal version and no load from before
   *     histories. A worker gets the history with the commit of each of its loads, so no backup of
   *     committed loads is in that state.
   */
  private record Worker(
      String nodeId,
      long version,
      boolean hasLostVersion,
      boolean hasUnknownEntry,
      boolean hasUnusedLoads,
      boolean lacksStart,
      boolean isNewlyEmptied,
      Set<Long> knownMissingIds) {}

  private final CatalogState earlier;
  private final ClusterInventory inventory;
  private final CatalogState state;
  private final RemovalState removals;
  private final Placement placement;
  private final List<Worker> workers;
  private final List<String> absentIds;

  /** The highest version that a worker has confirmed and lost, or 0. */
  private final long lostVersion;

  /** At least {@link #lostVersion}, and what the absent members may turn out to have lost. */
  private final long possiblyLostVersion;

  private final boolean mayHaveLostStart;
  private final boolean mayHaveLostRemoval;
  private final boolean hasSuspects;
  private final Map<String, WorkerCase> casesByNode = new TreeMap<>();
  private @Nullable Set<Long> missingLoadIds;

  /** The arguments must have been read in their order. */
  RestoreDetector(CatalogState earlier, ClusterInventory inventory, CatalogState state) {
    this.earlier = earlier;
    this.inventory = inventory;
    this.state = state;
    removals = earlier.removals();
    placement = Objects.requireNonNull(state.placement());
    workers = collectEvidence();
    absentIds =
        placement.getNodeIds().stream().filter(id -> !inventory.replies().containsKey(id)).toList();
    lostVersion =
        removals.findMaxConfirmedVersion(
            workers.stream().filter(Worker::hasLostVersion).map(Worker::nodeId).toList());
    // A member with a substitute may never return, so it is awaited only after a proven restore.
    List<String> awaitedIds =
        absentIds.stream()
            .filter(id -> lostVersion > 0 || !placement.replacedNodeIds().contains(id))
            .toList();
    possiblyLostVersion = Math.max(lostVersion, removals.findMaxConfirmedVersion(awaitedIds));
    mayHaveLostStart = isRestorePossible(Worker::lacksStart, absentIds.size());
    mayHaveLostRemoval = isRestorePossible(this::lacksPossiblyLostVersion, awaitedIds.size());
    hasSuspects =
        Stream.of(WorkerCase.values())
            .filter(row -> row.verdict == WorkerVerdict.SUSPECT)
            .anyMatch(row -> workers.stream().anyMatch(worker -> hasEvidence(row, worker)));
    for (Worker worker : workers) {
      casesByNode.put(
          worker.nodeId, findFirstCase(WorkerCase.values(), row -> hasEvidence(row, worker)));
    }
  }

  private boolean hasEvidence(WorkerCase row, Worker worker) {
    return switch (row) {
      case UNKNOWN_ENTRY -> worker.hasUnknownEntry;
      case LOST_START ->
          worker.hasUnusedLoads
              && worker.lacksStart
              && !worker.isNewlyEmptied
              && !hasOnlyMissedRemovals(worker)
              && (mayHaveLostStart || !getMissingLoadIds().isEmpty());
      case LOST_REMOVAL ->
          absentIds.isEmpty() && hasEvidence(WorkerCase.POSSIBLY_LOST_REMOVAL, worker);
      case POSSIBLY_LOST_REMOVAL ->
          worker.hasUnusedLoads && lacksPossiblyLostVersion(worker) && mayHaveLostRemoval;
      case POSSIBLE_SOURCE ->
          worker.hasUnusedLoads
              && worker.version < removals.lastRemovalVersion()
              && !worker.knownMissingIds.containsAll(getMissingLoadIds());
      case UNVERIFIED_VERSION ->
          lacksPossiblyLostVersion(worker)
              && (hasSuspects
                  || (!absentIds.isEmpty() && !hasTwoWitnesses(this::lacksPossiblyLostVersion)));
      case MISSED_REMOVAL ->
          worker.version < Math.max(1, removals.targetVersion())
              || state.removals().getConfirmedVersion(worker.nodeId) < removals.targetVersion();
      case NO_GAP -> true;
    };
  }

  private boolean hasEvidence(CatalogCase row) {
    return switch (row) {
      case FOREIGN_WORKERS ->
          listWorkers(WorkerVerdict.FOREIGN).size() >= placement.getReplicaCount();
      case LOST_SINGLE_RECORD -> lacksSingleRecord();
      case UNCOMPARED_WORKERS -> !placement.isSingleFailure(listUncomparedWorkers());
      case UNCOMPARED_RETIREMENT ->
          state.history().hasUncomparedRetirement()
              && listUncomparedWorkers().stream().anyMatch(placement::isMember);
      case NO_UNKNOWN_COMMIT -> true;
    };
  }

  /** Returns the best outcome for the catalog if only the workers {@code nodeIds} answer. */
  static RestoreDetector assumeAgreement(CatalogState state, Collection<String> nodeIds) {
    Inventory reply = new Inventory(List.of(), List.of(), state.history(), 0);
    Map<String, Inventory> replies =
        nodeIds.stream().collect(Collectors.toMap(nodeId -> nodeId, _ -> reply));
    return new RestoreDetector(
        state, new ClusterInventory(Map.of(), replies, Map.of(), Map.of()), state);
  }

  /** Returns the case of each worker that has answered, by node id. */
  Map<String, WorkerCase> getWorkerCases() {
    return casesByNode;
  }

  CatalogCase findCatalogCase() {
    return findFirstCase(CatalogCase.values(), this::hasEvidence);
  }

  /** Returns the sorted ids of the workers with {@code verdict}. */
  List<String> listWorkers(WorkerVerdict verdict) {
    return casesByNode.entrySet().stream()
        .filter(entry -> entry.getValue().verdict == verdict)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns whether any worker, even a foreign one, has the evidence of a suspect. */
  boolean hasSuspects() {
    return hasSuspects;
  }

  /** Returns the workers that may know of commits which the catalog lacks. */
  Set<String> listUncomparedWorkers() {
    Set<String> nodeIds = new TreeSet<>(absentIds);
    placement.replacedNodeIds().forEach(nodeIds::remove);
    nodeIds.addAll(listWorkers(WorkerVerdict.FOREIGN));
    return nodeIds;
  }

  /** Returns whether the evidence of {@link CatalogCase#LOST_SINGLE_RECORD} is present. */
  boolean lacksSingleRecord() {
    long version = state.history().findSingleRecordVersion();
    return inventory.replies().values().stream()
        .anyMatch(reply -> reply.history().findSingleRecordVersion() > version);
  }

  /** Returns the missing loads, without those that may have committed after the inventory. */
  Set<Long> getMissingLoadIds() {
    if (missingLoadIds == null) {
      Set<Long> earlierIds = earlier.getStoredLoads().keySet();
      missingLoadIds =
          state.getLiveLoads().values().stream()
              .filter(load -> earlierIds.contains(load.loadId()) && inventory.lacksSection(load))
              .map(StoredLoad::loadId)
              .collect(Collectors.toUnmodifiableSet());
    }
    return missingLoadIds;
  }

  private List<Worker> collectEvidence() {
    Set<Long> usedIds = new HashSet<>(state.getStoredLoads().keySet());
    usedIds.addAll(state.runningLoads().keySet());
    List<Long> startOffsets = earlier.history().listConfirmedStarts();
    List<String> newerIds = inventory.findForeignNodes(state.history());
    return inventory.replies().entrySet().stream()
        .map(
            entry -> {
              String nodeId = entry.getKey();
              Inventory reply = entry.getValue();
              long version = reply.removalVersion();
              boolean hasLostVersion =
                  version > 0 && version < removals.getConfirmedVersion(nodeId);
              Set<Long> loadIds = inventory.loadsByNode().getOrDefault(nodeId, Map.of()).keySet();
              return new Worker(
                  nodeId,
                  version,
                  hasLostVersion,
                  newerIds.contains(nodeId),
                  !usedIds.containsAll(loadIds),
                  !reply.history().lastVersions().keySet().containsAll(startOffsets),
                  version == 0
                      && reply.history().equals(CatalogHistory.EMPTY)
                      && loadIds.stream().allMatch(id -> id >= CatalogHistory.MIN_ID_OFFSET),
                  // A backup may list the loads of the workers that were stopped before this one.
                  hasLostVersion ? Set.of() : reply.missingLoadIds());
            })
        .toList();
  }

  /**
   * Returns whether the workers that lack a record may all have been restored: none has it, or only
   * one does while two others store unused loads or are absent.
   */
  private boolean isRestorePossible(Predicate<Worker> lacksRecord, int absentCount) {
    long holderCount = workers.stream().filter(lacksRecord).filter(Worker::hasUnusedLoads).count();
    return workers.stream().allMatch(lacksRecord)
        || (holderCount + absentCount >= placement.getReplicaCount()
            && !hasTwoWitnesses(lacksRecord));
  }

  private boolean hasTwoWitnesses(Predicate<Worker> lacksRecord) {
    return workers.stream().filter(lacksRecord.negate()).count() >= placement.getReplicaCount();
  }

  private boolean lacksPossiblyLostVersion(Worker worker) {
    return worker.version < possiblyLostVersion;
  }

  /**
   * Returns whether no worker has lost a version, and this one took no part in later removals. If
   * one member that did is absent, its restore would be a single old disk, which catches up.
   */
  private boolean hasOnlyMissedRemovals(Worker worker) {
    return lostVersion == 0
        && worker.version > 0
        && worker.version < removals.findMaxConfirmedVersion()
        && absentIds.stream()
                .filter(id -> removals.getConfirmedVersion(id) > worker.version)
                .count()
            < placement.getReplicaCount();
  }

  private static <T> T findFirstCase(T[] rows, Predicate<T> hasEvidence) {
    return Stream.of(rows).filter(hasEvidence).findFirst().orElseThrow();
  }
}
