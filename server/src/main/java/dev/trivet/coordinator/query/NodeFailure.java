package dev.trivet.coordinator.query;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.List;

/** An attempt failed because of a node or a connection, so another attempt may succeed. */
final class NodeFailure extends TrivetException {
  final String nodeId;

  /** The peers that {@link #nodeId} could not reach; empty if that node itself failed. */
  final transient List<String> lostPeerIds;

  NodeFailure(String nodeId, List<String> lostPeerIds, SqlState sqlState, String message) {
    super(sqlState, "worker " + nodeId + ": " + message);
    this.nodeId = nodeId;
    this.lostPeerIds = lostPeerIds;
  }

  /** Returns whether an error with {@code sqlState} is a property of a node, not of the query. */
  static boolean isCausedByNode(SqlState sqlState) {
    return switch (sqlState) {
      case CONNECTION_FAILURE, CANNOT_CONNECT_NOW, ADMIN_SHUTDOWN, IO_ERROR, DISK_FULL -> true;
      default -> false;
    };
  }
}
