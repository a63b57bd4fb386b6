package dev.trivet.session.monitoring;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;

/**
 * The history entries that one coordinator has not stored yet. When it is full it counts further
 * ones, so no statement ever waits for it. Thread-safe.
 */
final class HistoryBuffer {
  private final long capacityBytes;
  private final LongFunction<HistoryEntry> gapFactory;
  private final List<HistoryEntry> entries = new ArrayList<>();
  private long usedBytes;
  private long droppedCount;

  /** {@code gapFactory} creates the entry that stands for a count of dropped ones. */
  HistoryBuffer(long capacityBytes, LongFunction<HistoryEntry> gapFactory) {
    this.gapFactory = gapFactory;
    this.capacityBytes = capacityBytes;
  }

  /** The last quarter is reserved for entries that {@code isAudited}, so queries cannot fill it. */
  synchronized void addEntry(HistoryEntry entry, boolean isAudited) {
    if (usedBytes + entry.estimateBytes() > (isAudited ? capacityBytes : capacityBytes / 4 * 3)) {
      droppedCount++;
    } else {
      appendEntry(entry);
    }
  }

  /** Counts entries that were lost before they reached the buffer. */
  synchronized void addDroppedCount(long entryCount) {
    droppedCount += entryCount;
  }

  /** Does nothing if {@code entry} has been removed or dropped. */
  synchronized void replaceEntry(HistoryEntry entry, HistoryEntry replacement) {
    int index = entries.lastIndexOf(entry);
    if (index >= 0) {
      entries.set(index, replacement);
      usedBytes += replacement.estimateBytes() - entry.estimateBytes();
    }
  }

  synchronized boolean containsEntry(HistoryEntry entry) {
    return entries.lastIndexOf(entry) >= 0;
  }

  /** Returns whether a batch should be written before its interval ends. */
  synchronized boolean needsEarlyWrite() {
    return usedBytes >= capacityBytes / 4;
  }

  /** Returns all entries, which stay until {@link #removeEntries}. */
  synchronized List<HistoryEntry> peekEntries() {
    return List.copyOf(entries);
  }

  /** Removes the oldest {@code entryCount} entries. */
  synchronized void removeEntries(int entryCount) {
    List<HistoryEntry> removed = entries.subList(0, entryCount);
    usedBytes -= removed.stream().mapToLong(HistoryEntry::estimateBytes).sum();
    removed.clear();
    if (droppedCount > 0) {
      appendEntry(gapFactory.apply(droppedCount));
      droppedCount = 0;
    }
  }

  private void appendEntry(HistoryEntry entry) {
    entries.add(entry);
    usedBytes += entry.estimateBytes();
  }
}
