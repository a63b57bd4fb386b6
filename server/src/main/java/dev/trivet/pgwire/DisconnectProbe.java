package dev.trivet.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.Channel;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Detects a client's disconnect while reading is paused. The end of its stream then lies behind
 * unread requests, so only a failed write reveals it. Runs on the event loop.
 */
final class DisconnectProbe implements AutoCloseable {
  private static final long INTERVAL_MILLIS = 400;

  /** The body of a ParameterStatus message, which the protocol allows at any time. */
  private static final byte[] BODY = "server_encoding\0UTF8\0".getBytes(UTF_8);

  private final Channel channel;
  private final MessageQueue queue;
  private final Future<?> schedule;
  private long takenCount;

  DisconnectProbe(Channel channel, MessageQueue queue) {
    this.channel = channel;
    this.queue = queue;
    schedule =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                this::sendProbe, INTERVAL_MILLIS, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    schedule.cancel(false);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
  private void sendProbe() {
    long previousCount = takenCount;
    takenCount = queue.getTakenCount();
    if (takenCount == previousCount && !channel.config().isAutoRead() && channel.isWritable()) {
      channel.writeAndFlush(
          channel
              .alloc()
              .buffer()
              .writeByte('S')
              .writeInt(Integer.BYTES + BODY.length)
              .writeBytes(BODY));
    }
  }
}
