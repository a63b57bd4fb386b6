package dev.trivet.coordinator.membership;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Table;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StorageMessages.IntactSections;
import dev.trivet.storage.table.StorageMessages.ListIntactSections;
import dev.trivet.storage.table.StoredLoad;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Asks the workers whether a table is readable. It reads no file, so it finds only the damage that
 * an earlier read or check has found.
 */
public record IntactSectionCheck(Transport transport, Membership membership) {
  /** Returns whether each section of {@code table} is intact on a replica that is up. */
  public boolean hasAllSections(CatalogState state, Table table) {
    Set<Long> loadIds =
        table.streamStoredLoads().map(StoredLoad::loadId).collect(Collectors.toSet());
    ListIntactSections request = new ListIntactSections(loadIds);
    Map<String, ListIntactSections> requests = new HashMap<>();
    for (StoredLoad load : table.streamStoredLoads().toList()) {
      ReplicaMap map = state.getReplicaMap(load);
      load.buckets().stream()
          .forEach(
              bucket -> map.getReplicas(bucket).forEach(nodeId -> requests.put(nodeId, request)));
    }
    Map<String, IntactSections> replies =
        WorkerReplies.callWorkers(transport, membership, requests).responses();
    return table
        .streamStoredLoads()
        .allMatch(load -> hasAllSections(load, state.getReplicaMap(load), replies));
  }

  private static boolean hasAllSections(
      StoredLoad load, ReplicaMap map, Map<String, IntactSections> replies) {
    return load.buckets().stream()
        .allMatch(
            bucket ->
                map.getReplicas(bucket).stream()
                    .map(replies::get)
                    .filter(Objects::nonNull)
                    .anyMatch(reply -> reply.containsSection(load.loadId(), bucket)));
  }
}
