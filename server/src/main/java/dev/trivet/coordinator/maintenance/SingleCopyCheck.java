package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.statistics.ColumnStatistics;
import dev.trivet.storage.statistics.SketchComparison.FindUnknownValue;
import dev.trivet.storage.table.CatalogHistory;
import dev.trivet.storage.table.Deletions;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableVersion;
import java.util.Comparator;
import java.util.List;

/**
 * Compares the loads of a cluster of one worker with the catalog's sketches, because they have no
 * replica whose checksums could identify them.
 */
record SingleCopyCheck(Transport transport, CatalogState state, String nodeId) {
  /** Bounds the delay of an admission. Small loads are the likeliest to be equal in size. */
  private static final int MAX_LOAD_COUNT = 256;

  /** Returns whether the worker stores a value that the catalog has never seen. */
  boolean hasUnknownValue() {
    return state.tables().values().stream()
        .flatMap(
            table ->
                table.loads().stream()
                    .filter(this::isComparable)
                    .map(load -> createRequest(table, load)))
        .sorted(
            Comparator.comparingLong(request -> request.table().loads().getFirst().storedBytes()))
        .limit(MAX_LOAD_COUNT)
        .anyMatch(this::findUnknownValue);
  }

  /** The sketch of a column that was added later has not seen the load's rows. */
  private boolean isComparable(StoredLoad load) {
    return load.loadId() < CatalogHistory.MIN_ID_OFFSET
        && load.columns().indexes() == null
        && state.getReplicaMap(load).nodeIds().equals(List.of(nodeId));
  }

  private FindUnknownValue createRequest(Table table, StoredLoad load) {
    ReplicaMap map = state.getReplicaMap(load);
    return new FindUnknownValue(
        new TableVersion(
            table.id(),
            table.name(),
            table.layout().getTypes(),
            List.of(load.withDeletions(Deletions.NONE)),
            List.of(map),
            map.getBucketCount()),
        table.statistics().columns().stream().map(ColumnStatistics::distinct).toList());
  }

  private boolean findUnknownValue(FindUnknownValue request) {
    try {
      return Futures.await(transport.call(nodeId, request));
    } catch (TrivetException e) {
      if (e.getSqlState() == SqlState.CONNECTION_FAILURE) {
        throw e;
      }
      // An unreadable section proves nothing, and must not make the other tables unavailable.
      return false;
    }
  }
}
