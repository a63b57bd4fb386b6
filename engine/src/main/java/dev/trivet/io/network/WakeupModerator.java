package dev.trivet.io.network;

import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadEventLoop;
import java.util.concurrent.locks.LockSupport;

/**
 * Interrupt moderation for the event loop of a slow link. A wakeup with cold caches costs more than
 * the message that caused it, so during a stream of data the loop pauses between its rounds and
 * then handles several messages at once. Sparse traffic and fast links never see a pause.
 */
final class WakeupModerator {
  private static final long MIN_PAUSE_NANOS = 1_000_000;
  private static final long MAX_PAUSE_NANOS = 8_000_000;

  /** A pause lets about this much data queue up, far less than the streams' windows. */
  private static final long BYTES_PER_PAUSE = 96 << 10;

  /** This many frames, none later than a pause after the one before, are a stream. */
  private static final int MIN_STREAM_FRAME_COUNT = 16;

  private final EventLoop eventLoop;
  private final Link link;
  private long lastFrameNanos;
  private int frameCount;
  private boolean pauseScheduled;

  WakeupModerator(EventLoop eventLoop, Link link) {
    this.eventLoop = eventLoop;
    this.link = link;
  }

  /** Call on the event loop for each data frame that it reads. */
  void onDataFrame() {
    long nowNanos = System.nanoTime();
    frameCount = nowNanos - lastFrameNanos < 2 * MAX_PAUSE_NANOS ? frameCount + 1 : 0;
    lastFrameNanos = nowNanos;
    if (frameCount >= MIN_STREAM_FRAME_COUNT && !pauseScheduled) {
      long pauseNanos =
          Math.min(MAX_PAUSE_NANOS, (long) (BYTES_PER_PAUSE * 1e9 / link.getMeasuredRate()));
      if (pauseNanos >= MIN_PAUSE_NANOS) {
        pauseScheduled = true;
        ((SingleThreadEventLoop) eventLoop).executeAfterEventLoopIteration(() -> pause(pauseNanos));
      }
    }
  }

  private void pause(long pauseNanos) {
    LockSupport.parkNanos(pauseNanos);
    pauseScheduled = false;
  }
}
