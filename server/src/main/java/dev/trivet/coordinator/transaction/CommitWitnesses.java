package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Placement;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerReplies;
import dev.trivet.io.Futures;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import dev.trivet.io.network.Transport;
import dev.trivet.node.Node;
import dev.trivet.storage.table.StorageMessages.RecordHistory;
import dev.trivet.storage.table.StorageMessages.RecordRemoval;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;

/**
 * Delays the acknowledgment of a committed entry until it rests on more than a Raft quorum, whose
 * disks can be rolled back together. Either two workers that are no {@linkplain
 * Placement#isSingleFailure single failure} have recorded it, and reveal a catalog that lacks it,
 * or all coordinators have it, so that one is left to restore it.
 */
final class CommitWitnesses {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final int FAILURE_TIMEOUT_COUNT = 2;

  /** To a coordinator: whether it has applied the entry, which it does after syncing it. */
  @MessageId("transaction.has_entry")
  record HasEntry(long entryId) implements Request<Boolean> {}

  private final Node node;
  private final Transport transport;
  private final Catalog catalog;
  private final Membership membership;
  private final CommitRecorder recorder;

  CommitWitnesses(Node node, Catalog catalog, Membership membership) {
    this.node = node;
    this.catalog = catalog;
    this.membership = membership;
    transport = node.getTransport();
    recorder = new CommitRecorder(transport, membership::isUp);
    transport.registerOnEventLoop(
        HasEntry.class,
        request -> catalog.getLocalState().history().containsEntry(request.entryId));
  }

  /** See {@link Transactions#recordCommit}. */
  void awaitWitnesses(long version, List<String> holderIds, boolean removesLoads) {
    PendingCommit commit = new PendingCommit(version);
    // Time is counted in attempts, so a slow sync or a pause of this process does not use it up.
    long attemptCount =
        FAILURE_TIMEOUT_COUNT * node.getConfig().timing().failureTimeout().dividedBy(POLL_INTERVAL);
    try {
      commit.awaitRecords(() -> commit.writeRecords(holderIds, removesLoads));
      for (long attempt = 0; attempt < attemptCount && !commit.hasWitnesses(); attempt++) {
        commit.askCoordinators();
        node.getClock().sleep(POLL_INTERVAL);
        if (!commit.hasWitnesses()) {
          commit.awaitRecords(commit::retryWorkers);
        }
      }
    } catch (TrivetException _) {
      // The statement was canceled. The witnesses so far decide its outcome.
    }
    if (!commit.hasWitnesses()) {
      throw new TrivetException(
          SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
          ("the commit may or may not last: neither two workers nor coordinators %s have confirmed"
                  + " catalog version %d")
              .formatted(commit.missingCoordinatorIds, version));
    }
  }

  private final class PendingCommit {
    private final CatalogState state = catalog.getLocalState();
    private final long version;
    private final RecordHistory request;
    private final Set<String> missingCoordinatorIds = new ConcurrentSkipListSet<>();
    private final Set<String> askedIds = ConcurrentHashMap.newKeySet();
    private volatile boolean isOnWorkers;

    PendingCommit(long version) {
      this.version = version;
      request = new RecordHistory(state.history().withEntry(catalog.getIdOffset(), version));
      List<String> coordinatorIds = node.getConfig().getCoordinatorIds();
      // The quorum of a smaller group is all of it.
      if (coordinatorIds.size() > 2) {
        missingCoordinatorIds.addAll(coordinatorIds);
      }
    }

    boolean hasWitnesses() {
      return isOnWorkers || missingCoordinatorIds.isEmpty();
    }

    /** Writes on another thread, so that a statement's cancellation ends only the wait. */
    void awaitRecords(Runnable writer) {
      CompletableFuture<Void> records =
          CompletableFuture.runAsync(writer, Thread::startVirtualThread);
      while (!Futures.awaitQuietly(List.of(records), POLL_INTERVAL)) {
        askCoordinators();
      }
    }

    void askCoordinators() {
      for (String nodeId : missingCoordinatorIds) {
        if (askedIds.add(nodeId)) {
          var _ =
              transport
                  .call(nodeId, new HasEntry(catalog.getIdOffset() + version))
                  .thenApply(hasEntry -> hasEntry && missingCoordinatorIds.remove(nodeId))
                  .whenComplete((_, _) -> askedIds.remove(nodeId));
        }
      }
    }

    void writeRecords(List<String> holderIds, boolean removesLoads) {
      Map<String, RecordHistory> requests =
          holderIds.stream()
              .filter(nodeId -> !state.foreignNodeIds().contains(nodeId))
              .collect(Collectors.toMap(nodeId -> nodeId, _ -> request));
      Set<String> recordedIds =
          WorkerReplies.callWorkers(transport, membership, requests).responses().keySet();
      Placement placement = Objects.requireNonNull(state.placement());
      isOnWorkers =
          !placement.isSingleFailure(recordedIds)
              || recorder.recordOnAnyWorkers(catalog.getLocalState(), request);
      if (!isOnWorkers) {
        recorder.markSingleRecord(catalog, request);
      }
      if (removesLoads) {
        recorder.recordRemoval(catalog, new RecordRemoval(state.removals().version(), version));
      }
    }

    void retryWorkers() {
      isOnWorkers = recorder.recordOnAnyWorkers(catalog.getLocalState(), request);
    }
  }
}
