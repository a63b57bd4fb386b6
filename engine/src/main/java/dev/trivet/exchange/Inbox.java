package dev.trivet.exchange;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The payloads that wait for one receiver. Their senders' credits bound it. */
final class Inbox {
  private static final long UNKNOWN_COUNT = -1;

  private record Entry(byte[] payload, Runnable onRelease) {}

  private final Attempt.Signal signal;
  private final Runnable onEnd;
  private final Queue<Entry> entries = new ArrayDeque<>();
  private long addedCount;
  private long totalCount = UNKNOWN_COUNT;
  private long queuedBytes;
  private boolean discarding;

  /** Creates an inbox. {@code onEnd} runs at least once after its last payload is released. */
  Inbox(Attempt attempt, Runnable onEnd) {
    signal = attempt.createSignal();
    this.onEnd = onEnd;
  }

  /** Adds a payload. {@code onRelease} runs when it is taken or discarded. */
  void add(byte[] payload, Runnable onRelease) {
    boolean queued;
    synchronized (this) {
      addedCount++;
      queued = !discarding;
      if (queued) {
        entries.add(new Entry(payload, onRelease));
        queuedBytes += payload.length;
      }
    }
    if (queued) {
      signal.wake();
    } else {
      onRelease.run();
      reportEnd();
    }
  }

  /** Sets the number of payloads that the inbox receives in all. Some may still be in flight. */
  void setTotalCount(long count) {
    synchronized (this) {
      totalCount = count;
    }
    signal.wake();
    reportEnd();
  }

  /** Returns the next payload, or null at the end. */
  byte @Nullable [] take() {
    signal.await(this::isReadable);
    Entry entry = releaseNextEntry();
    return entry == null ? null : entry.payload;
  }

  /** Releases all present and future payloads unread. */
  void discard() {
    synchronized (this) {
      discarding = true;
    }
    while (releaseNextEntry() != null) {}
  }

  synchronized long getQueuedBytes() {
    return queuedBytes;
  }

  synchronized boolean hasEnded() {
    return addedCount == totalCount && entries.isEmpty();
  }

  private synchronized boolean isReadable() {
    return !entries.isEmpty() || addedCount == totalCount || discarding;
  }

  private @Nullable Entry releaseNextEntry() {
    Entry entry;
    synchronized (this) {
      entry = entries.poll();
      queuedBytes -= entry == null ? 0 : entry.payload.length;
    }
    if (entry != null) {
      entry.onRelease.run();
      reportEnd();
    }
    return entry;
  }

  private void reportEnd() {
    if (hasEnded()) {
      onEnd.run();
    }
  }
}
