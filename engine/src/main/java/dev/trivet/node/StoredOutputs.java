package dev.trivet.node;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.DataType;
import dev.trivet.execution.BlockDecoder;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Reply;
import dev.trivet.io.Transport;
import dev.trivet.node.QueryMessages.ReadBlock;
import dev.trivet.node.QueryMessages.StoredOutput;
import java.util.List;

/** Reads the outputs of one query's fragments from the workers that hold them. */
public record StoredOutputs(Transport transport, long queryId, IoAccount account) {
  /** Starts reading one lane's output, with up to {@code maxReadAhead} blocks in flight. */
  public BatchReader openReader(
      StoredOutput output, int lane, List<DataType> types, int maxReadAhead) {
    String nodeId = output.nodeIds().get(lane);
    return new BlockDecoder(
        types,
        output.blockCounts()[lane],
        maxReadAhead,
        index ->
            PeerDiskFailure.attributeErrors(
                    nodeId,
                    transport.call(
                        nodeId,
                        new ReadBlock(queryId, output.attemptId(), lane, index),
                        Reply.NO_PAYLOAD,
                        account))
                .thenApply(Reply::payload));
  }
}
