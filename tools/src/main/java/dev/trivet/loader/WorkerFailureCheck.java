package dev.trivet.loader;

import dev.trivet.node.NodeState;
import dev.trivet.storage.table.ReplicaMap;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Asks a load's coordinator whether a silent worker has failed. It uses connections of its own,
 * because an error would abort the load's transaction. Thread-safe.
 */
final class WorkerFailureCheck {
  /** For this long, all writers share one answer. */
  private static final Duration CACHE_DURATION = Duration.ofMillis(500);

  private final SqlUrl coordinatorUrl;
  private final ReplicaMap replicaMap;
  private Set<String> upIds = Set.of();
  private long expiryNanos = System.nanoTime();

  WorkerFailureCheck(SqlUrl coordinatorUrl, ReplicaMap replicaMap) {
    this.coordinatorUrl = coordinatorUrl;
    this.replicaMap = replicaMap;
  }

  /** If the worker's partners are down too, the coordinator may be the one that is cut off. */
  synchronized boolean canOmitWorker(String nodeId) {
    if (System.nanoTime() - expiryNanos >= 0) {
      upIds = fetchUpIds();
      expiryNanos = System.nanoTime() + CACHE_DURATION.toNanos();
    }
    return !upIds.contains(nodeId)
        && IntStream.range(0, replicaMap.getBucketCount())
            .mapToObj(replicaMap::getReplicas)
            .filter(nodeIds -> nodeIds.contains(nodeId))
            .allMatch(nodeIds -> nodeIds.stream().anyMatch(upIds::contains));
  }

  /** Returns no id after an error, so that the writer's timeout decides. */
  private Set<String> fetchUpIds() {
    try (Connection connection = coordinatorUrl.connect();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT node_id, state FROM system.nodes")) {
      Set<String> nodeIds = new HashSet<>();
      while (rows.next()) {
        if (isUp(rows.getString(2))) {
          nodeIds.add(rows.getString(1));
        }
      }
      return nodeIds;
    } catch (SQLException _) {
      return Set.of();
    }
  }

  private static boolean isUp(String stateName) {
    return Arrays.stream(NodeState.values())
        .anyMatch(state -> state.isUp() && state.toString().equals(stateName));
  }
}
