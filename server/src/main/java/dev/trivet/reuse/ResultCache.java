package dev.trivet.reuse;

import dev.trivet.storage.table.CatalogHistory;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** One coordinator's results and states. The least recently used are evicted. Thread-safe. */
public final class ResultCache {
  private static final int HEAP_DIVISOR = 16;
  private static final int MIN_ENTRY_COUNT = 16;

  /**
   * A state is in no order, so it cannot stand for the result of the same plan. The session's
   * limits decide whether a plan fails.
   */
  record Key(String fingerprint, boolean isState, long maxResultBytes, long maxMemoryBytes) {}

  final RunningComputations computations = new RunningComputations();
  final ExpansionMemory expansionMemory;

  private final long capacityBytes;
  private final SequencedMap<Key, CacheEntry> entries = new LinkedHashMap<>();
  private final Map<Reuse, Long> queryCounts = new EnumMap<>(Reuse.class);
  private long retainedBytes;

  ResultCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    expansionMemory = new ExpansionMemory(capacityBytes);
  }

  public static ResultCache createForHeap(long heapBytes) {
    return new ResultCache(heapBytes / HEAP_DIVISOR);
  }

  public synchronized long getRetainedBytes() {
    return retainedBytes;
  }

  public synchronized long getQueryCount(Reuse reuse) {
    return queryCounts.getOrDefault(reuse, 0L);
  }

  synchronized void countQuery(Reuse reuse) {
    queryCounts.merge(reuse, 1L, Long::sum);
  }

  /** Returns the limit on the decoded size of one entry's rows. */
  long getMaxEntryBytes() {
    return capacityBytes / MIN_ENTRY_COUNT;
  }

  /** Returns the entry of {@code key} at any watermarks that are comparable in {@code history}. */
  synchronized @Nullable CacheEntry findEntry(Key key, CatalogHistory history) {
    CacheEntry entry = entries.get(key);
    if (entry == null || !entry.sharesHistory(history)) {
      return null;
    }
    entries.putLast(key, entry);
    return entry;
  }

  /** Stores {@code entry}, unless {@code key} has one of a later snapshot. */
  synchronized void putEntry(Key key, CacheEntry entry) {
    CacheEntry previous = entries.get(key);
    if (previous != null && previous.isAfter(entry)) {
      return;
    }
    entries.putLast(key, entry);
    retainedBytes +=
        entry.getRetainedBytes() - (previous == null ? 0 : previous.getRetainedBytes());
    while (retainedBytes > capacityBytes) {
      retainedBytes -= entries.pollFirstEntry().getValue().getRetainedBytes();
    }
  }
}
