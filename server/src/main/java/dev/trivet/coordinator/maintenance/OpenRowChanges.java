package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.LoadRecord;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.table.StoredLoad;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The DELETE and UPDATE statements of open transactions. Other loads of their tables can be merged,
 * however long the statements and transactions last.
 *
 * @param addressedLoadIds by the id of each deletion load, the loads whose rows must not move
 * @param candidateLoadIds likewise, the loads that a running statement may mark. A merge avoids
 *     them only after {@link #addRunningStatements}, and otherwise waits for the statement.
 */
record OpenRowChanges(
    Map<Long, Set<Long>> addressedLoadIds, Map<Long, Set<Long>> candidateLoadIds) {
  static final OpenRowChanges NONE = new OpenRowChanges(Map.of(), Map.of());

  /** Asks a coordinator for those of its transactions. */
  @MessageId("maintenance.list_row_changes")
  record ListRowChanges() implements Request<OpenRowChanges> {}

  /** Leaves out those of a silent coordinator, which thus still prevent every merge of rows. */
  static OpenRowChanges fetch(Transport transport, CatalogState state, long tableId) {
    List<String> coordinatorIds =
        state.runningLoads().values().stream()
            .filter(load -> load.deletion() && load.tableId() == tableId)
            .map(LoadRecord::coordinatorId)
            .distinct()
            .toList();
    Map<Long, Set<Long>> loadIds = new HashMap<>();
    Map<Long, Set<Long>> candidateIds = new HashMap<>();
    for (OpenRowChanges reply :
        NodePolls.pollNodes(transport, coordinatorIds, new ListRowChanges()).values()) {
      loadIds.putAll(reply.addressedLoadIds);
      candidateIds.putAll(reply.candidateLoadIds);
    }
    return new OpenRowChanges(loadIds, candidateIds);
  }

  /**
   * Treats the running statements with {@code deletionLoadIds} as if they had marked every
   * candidate.
   */
  OpenRowChanges addRunningStatements(Set<Long> deletionLoadIds) {
    Map<Long, Set<Long>> loadIds = new HashMap<>(candidateLoadIds);
    loadIds.keySet().retainAll(deletionLoadIds);
    loadIds.putAll(addressedLoadIds);
    return new OpenRowChanges(loadIds, Map.of());
  }

  List<Long> getDeletionLoadIds() {
    return List.copyOf(addressedLoadIds.keySet());
  }

  /** Returns the ids of the deletion loads that address none of {@code sourceIds}. */
  List<Long> selectUnaffectedIds(List<Long> sourceIds) {
    return addressedLoadIds.entrySet().stream()
        .filter(change -> Collections.disjoint(change.getValue(), sourceIds))
        .map(Map.Entry::getKey)
        .toList();
  }

  List<StoredLoad> selectMovableLoads(List<StoredLoad> loads) {
    return loads.stream()
        .filter(
            load ->
                addressedLoadIds.values().stream().noneMatch(ids -> ids.contains(load.loadId())))
        .toList();
  }
}
