package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.Table;
import dev.trivet.io.Futures;
import dev.trivet.io.message.Request;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.table.CatalogHistory;
import dev.trivet.storage.table.StorageMessages.GetHistory;
import dev.trivet.storage.table.StorageMessages.RecordHistory;
import dev.trivet.storage.table.StorageMessages.RecordRemoval;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Records commits on workers, so that a rollback of the catalog or of the workers is noticed. */
public record CommitRecorder(Transport transport, Predicate<String> isUsable) {
  private static final long TIMEOUT_MILLIS = 2000;
  private static final Duration STRAGGLER_TIMEOUT = Duration.ofMillis(100);

  /**
   * Asks one worker more than it waits for, so that a frozen one causes no delay. If they are slow,
   * it asks all, and waits until enough have answered or the rest have failed. Returns whether
   * enough have answered.
   */
  public boolean recordOnAnyWorkers(CatalogState state, RecordHistory request) {
    List<String> nodeIds = listUsableWorkers(state);
    Placement placement = Objects.requireNonNull(state.placement());
    List<String> firstIds = chooseFirstWorkers(nodeIds, placement);
    return Futures.await(
            sendRecord(firstIds, request, placement::isSingleFailure)
                .completeOnTimeout(false, TIMEOUT_MILLIS, TimeUnit.MILLISECONDS))
        || Futures.await(
            sendRecord(
                nodeIds.stream().filter(isUsable).toList(), request, placement::isSingleFailure));
  }

  /**
   * Returns whether the workers rule out an acknowledged commit that this coordinator's {@code
   * state} lacks, which needs no quorum. By {@link CommitWitnesses}, such a commit is recorded on
   * more workers than a single failure.
   */
  public static boolean containsRecordedCommits(Transport transport, CatalogState state) {
    Placement placement = Objects.requireNonNull(state.placement());
    List<String> nodeIds =
        placement.getNodeIds().stream().filter(id -> !state.foreignNodeIds().contains(id)).toList();
    Map<String, CompletableFuture<CatalogHistory>> calls =
        transport.callAll(nodeIds, new GetHistory());
    Futures.awaitQuietly(calls.values(), Duration.ofMillis(TIMEOUT_MILLIS));
    Map<String, CatalogHistory> histories = Futures.getResults(calls);
    calls.values().forEach(call -> call.cancel(false));
    return histories.values().stream().allMatch(state.history()::containsAll)
        && placement.isSingleFailure(
            nodeIds.stream().filter(id -> !histories.containsKey(id)).toList());
  }

  /** Returns whether {@code changes} together take a load of {@code table} out of the catalog. */
  static boolean removesLoads(List<Change> changes, Table table) {
    Map<Long, Long> deletedCounts = new HashMap<>();
    for (Change change : changes) {
      if ((change instanceof Change.DropTable drop && drop.tableId() == table.id())
          || (change instanceof Change.RefreshView refresh && refresh.tableId() == table.id())
          || (change instanceof Change.TruncateTable truncate
              && truncate.tableId() == table.id())) {
        return !table.loads().isEmpty();
      }
      if (change instanceof Change.DeleteRows delete && delete.tableId() == table.id()) {
        delete
            .rowCounts()
            .forEach((loadId, count) -> deletedCounts.merge(loadId, count, Long::sum));
      }
    }
    return !deletedCounts.isEmpty()
        && table.loads().stream()
            .anyMatch(
                load -> deletedCounts.getOrDefault(load.loadId(), 0L) >= load.getLiveRowCount());
  }

  /** Lets the only worker that has recorded a commit reveal a rollback of all coordinators. */
  void markSingleRecord(Catalog catalog, RecordHistory request) {
    CatalogState state = catalog.getLocalState();
    if (!listUsableWorkers(state).isEmpty()) {
      long version = catalog.commitChanges(List.of(new Change.MarkSingleRecord()));
      RecordHistory marked = new RecordHistory(request.history().withSingleRecord(version));
      var _ = Futures.await(sendRecord(listUsableWorkers(state), marked, Set::isEmpty));
    }
  }

  /** Leaves the evidence that reveals workers which are restored to before a removal. */
  void recordRemoval(Catalog catalog, RecordRemoval request) {
    CatalogState state = catalog.getLocalState();
    Map<String, CompletableFuture<Void>> replies =
        transport.callAll(listUsableWorkers(state), request);
    var _ =
        Futures.await(
            countCopies(replies, Objects.requireNonNull(state.placement())::isSingleFailure));
    // Each worker that is named can reveal a restore by itself. The leader adds the others later.
    Futures.awaitQuietly(replies.values(), STRAGGLER_TIMEOUT);
    List<String> nodeIds =
        replies.entrySet().stream()
            .filter(reply -> reply.getValue().state() == Future.State.SUCCESS)
            .map(Map.Entry::getKey)
            .toList();
    if (!nodeIds.isEmpty()) {
      catalog.commitChanges(List.of(new Change.ConfirmRemoval(request.version(), nodeIds)));
    }
  }

  /** Prefers workers of different failure domains. */
  private static List<String> chooseFirstWorkers(List<String> nodeIds, Placement placement) {
    Map<String, String> firstIdsByDomain = new LinkedHashMap<>();
    nodeIds.forEach(id -> firstIdsByDomain.putIfAbsent(placement.getFailureDomain(id), id));
    return Stream.concat(firstIdsByDomain.values().stream(), nodeIds.stream())
        .distinct()
        .limit(placement.getReplicaCount() + 1L)
        .toList();
  }

  private List<String> listUsableWorkers(CatalogState state) {
    Placement placement = Objects.requireNonNull(state.placement());
    return placement.getNodeIds().stream()
        .filter(nodeId -> !placement.replacedNodeIds().contains(nodeId))
        .filter(nodeId -> !state.foreignNodeIds().contains(nodeId) && isUsable.test(nodeId))
        .toList();
  }

  private CompletableFuture<Boolean> sendRecord(
      List<String> nodeIds, Request<Void> request, Predicate<Set<String>> isInsufficient) {
    return countCopies(transport.callAll(nodeIds, request), isInsufficient);
  }

  /**
   * Completes with true once the workers whose calls have succeeded suffice, or else when all calls
   * have ended.
   */
  private static CompletableFuture<Boolean> countCopies(
      Map<String, CompletableFuture<Void>> calls, Predicate<Set<String>> isInsufficient) {
    Set<String> recordedIds = ConcurrentHashMap.newKeySet();
    CompletableFuture<Boolean> isRecorded = new CompletableFuture<>();
    Consumer<String> addRecord =
        nodeId -> {
          recordedIds.add(nodeId);
          if (!isInsufficient.test(Set.copyOf(recordedIds))) {
            isRecorded.complete(true);
          }
        };
    CompletableFuture<?>[] replies =
        calls.entrySet().stream()
            .map(call -> call.getValue().thenRun(() -> addRecord.accept(call.getKey())))
            .toArray(CompletableFuture[]::new);
    var _ = CompletableFuture.allOf(replies).handle((_, _) -> isRecorded.complete(false));
    return isRecorded;
  }
}
