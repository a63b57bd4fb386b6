package dev.trivet.node;

import dev.trivet.columnar.DataType;
import dev.trivet.execution.BlockDecoder;
import dev.trivet.io.IoAccount;
import dev.trivet.io.message.Reply;
import dev.trivet.io.network.Transport;
import dev.trivet.node.QueryMessages.ReadBlock;
import dev.trivet.node.QueryMessages.StoredOutput;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads the outputs of one query's fragments from the workers that hold them. */
public record StoredOutputs(Transport transport, long queryId, IoAccount account) {
  /**
   * Starts reading one task's output, with up to {@code maxReadAhead} blocks in flight.
   *
   * @param firstBlock the output's first block, if the caller already has it
   */
  public BlockDecoder openReader(
      StoredOutput output,
      int task,
      List<DataType> types,
      int maxReadAhead,
      byte @Nullable [] firstBlock) {
    return new BlockDecoder(
        types,
        output.blockCounts()[task],
        maxReadAhead,
        index ->
            index == 0 && firstBlock != null
                ? CompletableFuture.completedFuture(firstBlock)
                : readBlock(output, task, index));
  }

  /** Starts reading one encoded block. */
  public CompletableFuture<byte[]> readBlock(StoredOutput output, int task, int index) {
    String nodeId = output.nodeIds().get(task);
    ReadBlock request = new ReadBlock(queryId, output.attemptId(), task, index);
    return PeerDiskFailure.attributeErrors(
            nodeId, transport.call(nodeId, request, Reply.NO_PAYLOAD, account))
        .thenApply(Reply::payload);
  }
}
