package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.network.Transport;
import dev.trivet.node.DiskMessages.GetKnownDisks;
import dev.trivet.node.DiskMessages.GetLegacyMounts;
import dev.trivet.node.DiskMessages.KnownDisks;
import dev.trivet.node.DiskMessages.LegacyMounts;
import dev.trivet.node.DiskMessages.PutDiskRecords;
import dev.trivet.storage.file.RecordFiles;
import dev.trivet.storage.table.BucketSet;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StoredLoad;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads and commits the records of the workers' disks at their request. */
public final class DiskRecordService {
  /** Release 4b242d6e wrote it to a coordinator's first data directory. */
  private static final String LEGACY_MOUNTS_FILE_NAME = "worker-mounts";

  record LegacyMountsFile(Map<String, LegacyMounts> mountsByNode) {}

  private DiskRecordService() {}

  public static void registerHandlers(Transport transport, Disk disk, Catalog catalog) {
    transport.register(GetLegacyMounts.class, request -> readLegacyMounts(disk, request.nodeId()));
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
        request.includesSections() ? listAssignedSections(state, nodeId) : Map.of());
  }

  private static Map<Long, BucketSet> listAssignedSections(CatalogState state, String nodeId) {
    Map<Long, BucketSet> bucketsByLoad = new HashMap<>();
    for (StoredLoad load : state.getStoredLoads().values()) {
      ReplicaMap map = state.getReplicaMap(load);
      bucketsByLoad.put(
          load.loadId(),
          BucketSet.of(
              load.buckets().stream().filter(bucket -> map.getReplicas(bucket).contains(nodeId))));
    }
    return bucketsByLoad;
  }

  private static LegacyMounts readLegacyMounts(Disk disk, String nodeId) {
    return RecordFiles.readRecord(disk, LEGACY_MOUNTS_FILE_NAME, LegacyMountsFile.class)
        .map(contents -> contents.mountsByNode.get(nodeId))
        .orElse(new LegacyMounts(Map.of()));
  }
}
