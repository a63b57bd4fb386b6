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
}
