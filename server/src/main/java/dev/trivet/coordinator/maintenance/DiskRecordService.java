package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.io.network.Transport;
import dev.trivet.node.DiskMessages.GetKnownDisks;
import dev.trivet.node.DiskMessages.KnownDisks;
import dev.trivet.node.DiskMessages.PutDiskRecords;
import dev.trivet.storage.table.StorageMessages.LoadInventory;
import dev.trivet.storage.table.StoredLoad;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Reads and commits the records of the workers' disks at their request. */
public final class DiskRecordService {
  private DiskRecordService() {}

  public static void registerHandlers(Transport transport, Catalog catalog) {
    transport.register(
        GetKnownDisks.class,
        request -> {
          // In a local copy that is behind, an existing worker could look like a new one.
          try (CatalogSnapshot snapshot = catalog.openSnapshot()) {
            return describeDisks(snapshot.getState(), request);
          }
        });
    transport.registerAction(
        PutDiskRecords.class,
        request ->
            catalog.commitChanges(
                List.of(new Change.RecordDisks(request.nodeId(), request.records()))));
  }

  private static KnownDisks describeDisks(CatalogState state, GetKnownDisks request) {
    String nodeId = request.nodeId();
    return new KnownDisks(
        state.disksByNode().getOrDefault(nodeId, List.of()),
        state.placement() != null,
        state.placement() == null || !state.usesWorker(nodeId),
        request.loads() != null && hasAllSections(state, nodeId, request.loads()));
  }

  private static boolean hasAllSections(
      CatalogState state, String nodeId, List<LoadInventory> loads) {
    Map<Long, LoadInventory> inventories =
        loads.stream().collect(Collectors.toMap(LoadInventory::loadId, load -> load));
    for (StoredLoad load : state.getStoredLoads().values()) {
      LoadInventory inventory = inventories.get(load.loadId());
      if (load.buckets().stream()
          .filter(bucket -> state.getReplicaMap(load).getReplicas(bucket).contains(nodeId))
          .anyMatch(bucket -> inventory == null || !inventory.buckets().contains(bucket))) {
        return false;
      }
    }
    return true;
  }
}
