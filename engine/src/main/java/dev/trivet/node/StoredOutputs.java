package dev.trivet.node;

import dev.trivet.columnar.DataType;
import dev.trivet.execution.BlobDecoder;
import dev.trivet.io.rpc.Reply;
import dev.trivet.io.rpc.Transport;
import dev.trivet.io.scheduling.IoAccount;
import dev.trivet.node.QueryMessages.ReadBlob;
import dev.trivet.node.QueryMessages.StoredOutput;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads the outputs of one query's fragments from the workers that hold them. */
public record StoredOutputs(Transport transport, long queryId, IoAccount account) {
  /**
   * Starts reading one task's output, with up to {@code maxReadAhead} blobs in flight.
   *
   * @param firstBlob the output's first blob, if the caller already has it
   */
  public BlobDecoder openReader(
      StoredOutput output,
      int task,
      List<DataType> types,
      int maxReadAhead,
      byte @Nullable [] firstBlob) {
    return new BlobDecoder(
        types,
        output.blobCounts()[task],
        maxReadAhead,
        index ->
            index == 0 && firstBlob != null
                ? CompletableFuture.completedFuture(firstBlob)
                : readBlob(output, task, index));
  }

  /** Starts reading one encoded blob. */
  public CompletableFuture<byte[]> readBlob(StoredOutput output, int task, int index) {
    String nodeId = output.nodeIds().get(task);
    ReadBlob request = new ReadBlob(queryId, output.attemptId(), task, index);
    return PeerDiskFailure.attributeErrors(
            nodeId, transport.call(nodeId, request, Reply.NO_PAYLOAD, account))
        .thenApply(Reply::payload);
  }
}
