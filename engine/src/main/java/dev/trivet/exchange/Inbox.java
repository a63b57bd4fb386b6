package dev.trivet.exchange;

import dev.trivet.io.Wait;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The payloads that wait for the lanes of one receiver. Their senders' credits bound it. */
final class Inbox {
  private record Entry(byte[] payload, Runnable onRelease) {}

  private record BacklogWatch(long maxBytes, Signal signal) {}

  /** About a batch of rows, which a reader collects anyway before it returns any. */
  private static final int MAX_UNANNOUNCED_BYTES = 32 << 10;

  private final Signal signal;
  private final Wait wait;
  private final Runnable onEnd;
  private final Queue<Entry> entries = new ArrayDeque<>();
  private long addedCount;
  private long totalCount;
  private long queuedBytes;
  private @Nullable BacklogWatch backlogWatch;
  private int openSourceCount;
  private volatile boolean discarding;

  /** Creates an inbox. {@code onEnd} runs at least once after its last payload is released. */
  Inbox(Signal signal, Wait wait, int sourceCount, Runnable onEnd) {
    openSourceCount = sourceCount;
    this.signal = signal;
    this.wait = wait;
    this.onEnd = onEnd;
  }

  /** Adds a payload. {@code onRelease} runs when it is taken or discarded. */
  void add(byte[] payload, Runnable onRelease) {
    add(payload, onRelease, true);
  }

  /**
   * Unless a sender awaits its release, a payload wakes a reader only if it completes a batch or
   * the input.
   */
  void add(byte[] payload, Runnable onRelease, boolean isReleaseAwaited) {
    boolean queued;
    boolean wakesReader;
    synchronized (this) {
      addedCount++;
      queued = !discarding;
      if (queued) {
        entries.add(new Entry(payload, onRelease));
        queuedBytes += payload.length;
      }
      wakesReader = isReleaseAwaited || queuedBytes > MAX_UNANNOUNCED_BYTES || hasAllPayloads();
    }
    if (!queued) {
      onRelease.run();
      reportEnd();
    } else if (wakesReader) {
      wakeReader();
    }
  }

  void wakeReader() {
    signal.wakeFirst();
  }

  /** Ends one source, which adds {@code count} payloads in all. Some may still be in flight. */
  void addSourceCount(long count) {
    synchronized (this) {
      totalCount += count;
      openSourceCount--;
    }
    signal.wakeAll();
    reportEnd();
  }

  /** Returns the next payload, or null at the end. */
  byte @Nullable [] take() {
    while (true) {
      signal.await(wait, this::isReadable);
      Entry entry = releaseNextEntry();
      if (isReadable()) {
        signal.wakeFirst();
      }
      if (entry != null) {
        return entry.payload;
      }
      if (discarding || hasEnded()) {
        return null;
      }
    }
  }

  /**
   * Waits until at most {@code maxBytes} are queued, which must be more than a batch. All callers
   * pass the same arguments.
   */
  void awaitBacklog(long maxBytes, Signal backlogSignal) {
    backlogSignal.await(Wait.LOCAL_THREAD, () -> checkBacklog(maxBytes, backlogSignal));
  }

  private synchronized boolean checkBacklog(long maxBytes, Signal backlogSignal) {
    if (queuedBytes > maxBytes) {
      backlogWatch = new BacklogWatch(maxBytes, backlogSignal);
    }
    return queuedBytes <= maxBytes;
  }

  boolean isDiscarding() {
    return discarding;
  }

  /** Releases all present and future payloads unread. */
  void discard() {
    synchronized (this) {
      discarding = true;
    }
    while (releaseNextEntry() != null) {}
  }

  synchronized boolean hasEnded() {
    return hasAllPayloads() && entries.isEmpty();
  }

  private synchronized boolean hasAllPayloads() {
    return openSourceCount == 0 && addedCount == totalCount;
  }

  private synchronized boolean isReadable() {
    return !entries.isEmpty() || hasEnded() || discarding;
  }

  private @Nullable Entry releaseNextEntry() {
    Entry entry;
    synchronized (this) {
      entry = entries.poll();
      queuedBytes -= entry == null ? 0 : entry.payload.length;
      if (backlogWatch != null && queuedBytes <= backlogWatch.maxBytes) {
        backlogWatch.signal.wakeAll();
        backlogWatch = null;
      }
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
