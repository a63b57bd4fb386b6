package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.Transport;
import dev.trivet.node.NodeMessages.WorkerDescription;
import dev.trivet.storage.ColumnStatistics;
import dev.trivet.storage.ReplicaMap;
import dev.trivet.storage.StorageMessages.FindUnknownValue;
import dev.trivet.storage.StoredLoad;
import dev.trivet.storage.TableVersion;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Has workers compare the sections that no replica confirms with the catalog's sketches. */
final class LegacyValueChecks {
  /** Bounds the delay of an admission. Small loads are the likeliest to be equal in size. */
  private static final int MAX_LOAD_COUNT = 256;

  private record Check(WorkerDescription worker, Map<Long, List<Integer>> bucketsByLoadId) {}

  private final Transport transport;
  private final Map<Check, CompletableFuture<Boolean>> results = new HashMap<>();

  LegacyValueChecks(Transport transport) {
    this.transport = transport;
  }

  /** Returns by node id whether the worker has an unknown value. An earlier check is reused. */
  Map<String, CompletableFuture<Boolean>> startChecks(
      CatalogState state, List<WorkerDescription> workers, LegacyLoadComparison comparison) {
    results.values().removeIf(CompletableFuture::isCompletedExceptionally);
    Map<String, CompletableFuture<Boolean>> resultsByNode = new HashMap<>();
    for (WorkerDescription worker : workers) {
      String nodeId = worker.address().nodeId();
      resultsByNode.put(
          nodeId,
          results.computeIfAbsent(
              new Check(worker, comparison.findUnconfirmedBuckets(nodeId)),
              check -> Futures.supplyAsync(() -> runCheck(state, check))));
    }
    results.keySet().removeIf(check -> !workers.contains(check.worker));
    return resultsByNode;
  }

  private boolean runCheck(CatalogState state, Check check) {
    return state.tables().values().stream()
        .flatMap(
            table -> table.loads().stream().map(load -> createRequest(state, table, load, check)))
        .filter(request -> !request.buckets().isEmpty())
        .sorted(
            Comparator.comparingLong(request -> request.table().loads().getFirst().storedBytes()))
        .limit(MAX_LOAD_COUNT)
        .anyMatch(request -> hasUnknownValue(check.worker.address().nodeId(), request));
  }

  private boolean hasUnknownValue(String nodeId, FindUnknownValue request) {
    try {
      return Futures.await(transport.call(nodeId, request));
    } catch (TrivetException e) {
      if (e.getSqlState() == SqlState.CONNECTION_FAILURE) {
        throw e;
      }
      // An unreadable section proves nothing, and only an admitted worker is repaired.
      return false;
    }
  }

  private static FindUnknownValue createRequest(
      CatalogState state, Table table, StoredLoad load, Check check) {
    ReplicaMap map = state.getReplicaMap(load);
    return new FindUnknownValue(
        new TableVersion(
            table.id(),
            table.name(),
            table.layout().getTypes(),
            List.of(load),
            List.of(map),
            map.getBucketCount()),
        check.bucketsByLoadId.getOrDefault(load.loadId(), List.of()),
        table.statistics().columns().stream().map(ColumnStatistics::distinct).toList());
  }
}
