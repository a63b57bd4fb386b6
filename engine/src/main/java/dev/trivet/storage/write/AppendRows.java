package dev.trivet.storage.write;

import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;

/**
 * Stages rows on a worker. The payload is a sequence of {@link BatchEntry}. Without a payload it
 * tests liveness.
 */
@MessageId("storage.append_rows")
public record AppendRows(long loadId, long writerId) implements Request<Void> {
  static final int MAX_BATCH_ROW_COUNT = 4096;
}
