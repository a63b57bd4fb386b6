package dev.trivet.storage.write;

import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;

/**
 * Stages rows on a worker. The payload is a sequence of entries, each a bucket, a {@link
 * BatchSummary}, a length and that many bytes of a {@code BatchCodec} batch. Without a payload it
 * tests liveness.
 *
 * @param sequence with {@code writerId}, orders the messages of a load alike on both replicas
 */
@MessageId("storage.append_rows")
public record AppendRows(long loadId, long writerId, int sequence) implements Request<Void> {
  static final int MAX_BATCH_ROW_COUNT = 4096;
}
