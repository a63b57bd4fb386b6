package dev.trivet.pgwire;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** The CopyData messages of one COPY FROM STDIN as a stream. Message boundaries have no meaning. */
final class CopyInputStream extends InputStream {
  private final MessageQueue queue;
  private ByteBuffer current = ByteBuffer.allocate(0);
  private boolean done;

  CopyInputStream(MessageQueue queue) {
    this.queue = queue;
  }

  @Override
  public int read() {
    return awaitData() ? Byte.toUnsignedInt(current.get()) : -1;
  }

  @Override
  public int read(byte[] destination, int offset, int length) {
    if (length == 0) {
      return 0;
    }
    if (!awaitData()) {
      return -1;
    }
    int count = Math.min(length, current.remaining());
    current.get(destination, offset, count);
    return count;
  }

  private boolean awaitData() {
    while (!done && !current.hasRemaining()) {
      current = ByteBuffer.allocate(0); // The next call releases its reservation.
      switch (queue.take()) {
        case FrontendMessage.CopyData(byte[] data) -> current = ByteBuffer.wrap(data);
        case FrontendMessage.CopyDone _ -> done = true;
        // Clients that start COPY with Execute send these before they know that it is a COPY.
        case FrontendMessage.Flush _, FrontendMessage.Sync _ -> {}
        case FrontendMessage.CopyFail(String reason) ->
            throw new TrivetException(SqlState.QUERY_CANCELED, "COPY from stdin failed: " + reason);
        case FrontendMessage.Invalid invalid -> throw invalid.error();
        case FrontendMessage other ->
            throw new TrivetException(
                SqlState.PROTOCOL_VIOLATION,
                "unexpected %s message during COPY from stdin"
                    .formatted(other.getClass().getSimpleName()));
      }
    }
    return !done;
  }
}
