package dev.trivet.node;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.concurrent.CompletableFuture;

/** A call failed on the called node's disk, so a restart must avoid that node, not the caller. */
public final class PeerDiskFailure extends TrivetException {
  private final String nodeId;

  private PeerDiskFailure(String nodeId, TrivetException cause) {
    super(cause.getSqlState(), cause.getMessage(), cause);
    this.nodeId = nodeId;
  }

  /** Returns {@code call}, with a disk error attributed to {@code nodeId}. */
  public static <T> CompletableFuture<T> attributeErrors(String nodeId, CompletableFuture<T> call) {
    return call.exceptionally(
        failure -> {
          TrivetException error = TrivetException.from(failure);
          SqlState state = error.getSqlState();
          boolean isDiskError = state == SqlState.DISK_FULL || state == SqlState.IO_ERROR;
          throw isDiskError ? new PeerDiskFailure(nodeId, error) : error;
        });
  }

  public String getNodeId() {
    return nodeId;
  }
}
