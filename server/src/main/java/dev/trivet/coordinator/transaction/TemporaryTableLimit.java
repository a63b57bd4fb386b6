package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.io.Futures;
import dev.trivet.node.NodeMessages.LoadSpace;
import dev.trivet.node.NodeMessages.MeasureLoads;
import dev.trivet.storage.table.StoredLoad;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Lets the temporary tables of all sessions take at most as much of a worker's disks as they leave
 * free, so that idle sessions cannot block loads. Thread-safe.
 */
public final class TemporaryTableLimit {
  /** A worker that takes longer is not checked. */
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(1);

  private final Transactions transactions;

  /** This coordinator's running loads of temporary tables, which the catalog may not have yet. */
  private final Set<Long> runningLoadIds = ConcurrentHashMap.newKeySet();

  TemporaryTableLimit(Transactions transactions) {
    this.transactions = transactions;
  }

  /** Throws DISK_FULL if the rows that {@code load} has written so far exceed the limit. */
  public void checkLoad(Load load) {
    CatalogState state = transactions.getCatalog().getLocalState();
    runningLoadIds.retainAll(state.runningLoads().keySet());
    runningLoadIds.add(load.getRecord().loadId());
    Stream<Long> committedIds =
        state.tables().values().stream()
            .filter(table -> state.getSchema(table).isTemporary())
            .flatMap(Table::streamStoredLoads)
            .map(StoredLoad::loadId);
    List<String> nodeIds =
        transactions.getMembership().getUpWorkers().stream()
            .filter(worker -> !worker.isDegraded())
            .map(WorkerStatus::getNodeId)
            .toList();
    Map<String, CompletableFuture<LoadSpace>> replies =
        transactions
            .getTransport()
            .callAll(
                nodeIds,
                new MeasureLoads(
                    Stream.concat(committedIds, runningLoadIds.stream()).distinct().toList()));
    Futures.awaitQuietly(replies.values(), REPLY_TIMEOUT);
    Futures.getResults(replies).forEach(TemporaryTableLimit::checkWorker);
  }

  /** A worker without a usable disk reports no free space, and its loads go to substitutes. */
  private static void checkWorker(String nodeId, LoadSpace space) {
    if (space.freeBytes() > 0 && space.loadBytes() > space.freeBytes()) {
      throw new TrivetException(
          SqlState.DISK_FULL,
          "temporary tables of %d bytes exceed the %d bytes that remain free on worker %s"
              .formatted(space.loadBytes(), space.freeBytes(), nodeId));
    }
  }
}
