package dev.trivet.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.trivet.execution.BlobStore;
import dev.trivet.node.PeerDiskFailure;
import dev.trivet.node.QueryMessages.MirrorBlob;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One task's stored rows, with a copy of each blob on another worker. */
final class MirroredStore {
  private final FragmentAttempt attempt;
  private final BlobStore store;
  private final MirrorBlob mirrorRequest;
  private final @Nullable String mirrorId;

  @GuardedBy("this")
  private CompletableFuture<?> lastCopy = CompletableFuture.completedFuture(null);

  /** {@code mirrorNodeIds} has a worker for each task, or is empty if there is no copy. */
  MirroredStore(
      FragmentAttempt attempt,
      long outputId,
      int task,
      double residentFraction,
      List<String> mirrorNodeIds,
      double mirrorResidentFraction) {
    this.attempt = attempt;
    store = attempt.query.openOutput(outputId, task, residentFraction);
    mirrorRequest =
        new MirrorBlob(
            attempt.request.queryId(),
            outputId,
            task,
            mirrorResidentFraction,
            attempt.query.coordinatorId);
    mirrorId = mirrorNodeIds.isEmpty() ? null : mirrorNodeIds.get(task);
  }

  /** Each call to the mirror follows the previous reply, so both copies have one order. */
  synchronized void appendBlob(byte[] blob) {
    String nodeId = mirrorId;
    if (nodeId != null) {
      lastCopy =
          lastCopy.thenCompose(
              _ ->
                  PeerDiskFailure.attributeErrors(
                      nodeId,
                      attempt.worker.transport.call(nodeId, mirrorRequest, blob, attempt.account)));
    }
    store.append(blob, attempt.account);
  }

  /** Returns a future that completes once the mirror has all blobs so far. */
  synchronized CompletableFuture<?> getLastCopy() {
    return lastCopy;
  }

  /** Follows the last blob, and returns {@link #getLastCopy}. */
  CompletableFuture<?> flushBlobs() {
    store.flush();
    return getLastCopy();
  }

  int getBlobCount() {
    return store.getBlobCount();
  }
}
