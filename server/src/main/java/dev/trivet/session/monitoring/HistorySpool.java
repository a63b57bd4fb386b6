package dev.trivet.session.monitoring;

import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFile;
import dev.trivet.io.message.Serialization;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps on the coordinator's disk those entries of an open transaction's writes that its session
 * has no memory for. After the outcome they enter the {@link HistoryBuffer} as it has room. Like
 * the buffer, the files do not survive a crash. Thread-safe.
 */
final class HistorySpool {
  private static final Logger LOG = LoggerFactory.getLogger(HistorySpool.class);
  private static final String DIRECTORY = "history-spool";

  /** The files leave this much of the disk to the catalog. */
  private static final long MIN_FREE_BYTES = 256 << 20;

  /** {@code estimatedBytes} is the heap that the entries would take. */
  record SpoolFile(String name, int entryCount, long estimatedBytes) {}

  private record ResolvedFile(SpoolFile file, UnaryOperator<HistoryEntry> applyOutcome) {}

  private record SpooledEntry(
      HistoryEntry.Stored stored,
      @Nullable QueryMeasurements measurements,
      boolean keepsPlan,
      HistorySeries series) {
    static SpooledEntry of(HistoryEntry entry) {
      return new SpooledEntry(
          entry.toStored(), entry.awaitMeasurements(), entry.keepsPlan(), entry.series());
    }

    HistoryEntry toEntry() {
      return new HistoryEntry(
          stored.status(),
          stored.origin(),
          stored.tag(),
          stored.sqlState(),
          measurements == null ? null : CompletableFuture.completedFuture(measurements),
          keepsPlan,
          series,
          false);
    }
  }

  private record Contents(List<SpooledEntry> entries) {}

  private final Disk disk;
  private final Duration writeTimeout;
  private final AtomicLong lastFileNumber = new AtomicLong();
  private final AtomicLong usedBytes = new AtomicLong();
  private final Queue<ResolvedFile> resolvedFiles = new ConcurrentLinkedQueue<>();

  /** A write that has timed out. Until it ends, no statement waits for another. */
  private volatile CompletableFuture<?> stalledWrite = CompletableFuture.completedFuture(null);

  HistorySpool(Disk disk, Duration writeTimeout) {
    this.disk = disk;
    this.writeTimeout = writeTimeout;
    disk.list(DIRECTORY).forEach(name -> disk.discardFile(DIRECTORY + "/" + name));
  }

  /**
   * Returns nothing if the disk has failed, is nearly full or takes over {@code writeTimeout}, or
   * if all files would exceed {@code maxBytes}.
   */
  Optional<SpoolFile> writeEntries(List<HistoryEntry> entries, long maxBytes) {
    SpoolFile file =
        new SpoolFile(
            "%s/%d-%d"
                .formatted(DIRECTORY, System.currentTimeMillis(), lastFileNumber.incrementAndGet()),
            entries.size(),
            entries.stream().mapToLong(HistoryEntry::estimateBytes).sum());
    if (usedBytes.addAndGet(file.estimatedBytes) > maxBytes || !stalledWrite.isDone()) {
      usedBytes.addAndGet(-file.estimatedBytes);
      return Optional.empty();
    }
    CompletableFuture<Boolean> write =
        CompletableFuture.supplyAsync(() -> writeFile(file, entries), Thread::startVirtualThread);
    // A late cancel request must not fail a statement that has run, so this ignores interrupts.
    if (write
        .copy()
        .completeOnTimeout(false, writeTimeout.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(_ -> false)
        .join()) {
      return Optional.of(file);
    }
    stalledWrite = write;
    var _ = write.whenCompleteAsync((_, _) -> deleteFile(file), Thread::startVirtualThread);
    return Optional.empty();
  }

  /** Queues {@code file} for {@link #moveEntries}, which applies the outcome to each entry. */
  void resolveFile(SpoolFile file, UnaryOperator<HistoryEntry> applyOutcome) {
    resolvedFiles.add(new ResolvedFile(file, applyOutcome));
  }

  boolean hasResolvedFiles() {
    return !resolvedFiles.isEmpty();
  }

  /** Fills {@code buffer} until it needs a write. Only the thread that writes batches calls it. */
  void moveEntries(HistoryBuffer buffer) {
    while (hasResolvedFiles() && !buffer.needsEarlyWrite()) {
      ResolvedFile resolved = resolvedFiles.remove();
      try {
        Serialization.fromBytes(disk.readFile(resolved.file.name, new IoAccount()), Contents.class)
            .entries()
            .forEach(entry -> buffer.addEntry(resolved.applyOutcome.apply(entry.toEntry()), false));
      } catch (TrivetException error) {
        Futures.checkInterrupted();
        LOG.warn("Cannot read {}: {}", resolved.file.name, error.getMessage());
        buffer.addDroppedCount(resolved.file.entryCount);
      }
      deleteFile(resolved.file);
    }
  }

  private boolean writeFile(SpoolFile file, List<HistoryEntry> entries) {
    try {
      if (disk.getFreeBytes() < MIN_FREE_BYTES) {
        return false;
      }
      Contents contents = new Contents(entries.stream().map(SpooledEntry::of).toList());
      try (DiskFile output = disk.create(file.name)) {
        output.append(Serialization.toBytes(contents), new IoAccount());
      }
      return true;
    } catch (TrivetException error) {
      LOG.warn("Cannot write {}: {}", file.name, error.getMessage());
      return false;
    }
  }

  private void deleteFile(SpoolFile file) {
    disk.discardFile(file.name);
    usedBytes.addAndGet(-file.estimatedBytes);
  }
}
