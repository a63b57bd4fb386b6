package dev.trivet.storage.file;

import dev.trivet.io.Clock;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The disks or nodes that failed in the last 30 seconds, and are avoided if there is a choice. */
public final class RecentFailures<T> {
  private static final long RETENTION_NANOS = 30_000_000_000L;

  private final Map<T, Long> failureNanos = new ConcurrentHashMap<>();

  static long getNanoTime() {
    return Clock.getSystemClock().getNanoTime();
  }

  public void add(T resource) {
    failureNanos.put(resource, getNanoTime());
  }

  public boolean contains(T resource) {
    return hasFailedAfter(resource, getNanoTime() - RETENTION_NANOS);
  }

  boolean hasFailedAfter(T resource, long nanos) {
    return failureNanos.getOrDefault(resource, nanos) - nanos > 0;
  }
}
