package dev.trivet.session.monitoring;

import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.message.Serialization;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the entries of DDL and grants, and of their BEGIN, COMMIT and ROLLBACK, on the
 * coordinator's disk, one file each, until a batch has stored them. One thread applies all changes
 * in order, so a deletion never precedes its file. A failed or stalled disk fails no statement and
 * no batch. Thread-safe.
 */
final class HistoryJournal implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryJournal.class);
  private static final String DIRECTORY = "history-journal";
  private static final String ENTRY_SUFFIX = ".entry";

  /** Bounds the backlog of a stall, behind which later entries are not durable in time. */
  private static final int MAX_UNAWAITED_CHANGE_COUNT = 512;

  private final Disk disk;
  private final LongSupplier nanoTime;
  private final Duration writeTimeout;
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(Thread.ofVirtual().name("history-journal").factory());

  /** The files of an earlier process, until {@link #recoverEntries} succeeds. */
  private final List<String> leftoverNames = new ArrayList<>();

  private @Nullable List<HistoryEntry> leftoverEntries;

  /** The files that may exist. After the construction, only {@code executor} uses it. */
  private final Set<String> writtenNames = new HashSet<>();

  private final AtomicInteger pendingChangeCount = new AtomicInteger();

  /** When the change that {@code executor} is applying began. */
  private volatile OptionalLong changeStartNanos = OptionalLong.empty();

  HistoryJournal(Disk disk, Duration writeTimeout) {
    this(disk, writeTimeout, Clock.getSystemClock()::getNanoTime);
  }

  HistoryJournal(Disk disk, Duration writeTimeout, LongSupplier nanoTime) {
    this.disk = disk;
    this.nanoTime = nanoTime;
    this.writeTimeout = writeTimeout;
    disk.list(DIRECTORY).stream()
        .filter(name -> name.endsWith(ENTRY_SUFFIX))
        .forEach(leftoverNames::add);
    writtenNames.addAll(leftoverNames);
  }

  /**
   * Returns once {@code entry} is durable, or after {@code writeTimeout}, or at once behind a write
   * that has already taken that long. A batch removes its entries from the buffer before it deletes
   * their files, so no file is left of an entry that {@code isUnstored} finds in the buffer.
   */
  void writeEntry(HistoryEntry entry, BooleanSupplier isUnstored) {
    byte[] bytes = Serialization.toBytes(entry.toStored());
    awaitChange(
        () -> {
          if (isUnstored.getAsBoolean()) {
            writtenNames.add(getFileName(entry));
            disk.replaceFile(resolveName(getFileName(entry)), bytes, new IoAccount());
          }
        });
  }

  void deleteEntries(List<HistoryEntry> entries) {
    deleteFiles(listFileNames(entries));
  }

  /**
   * Returns, once, the entries of earlier processes that {@code findStored} does not return. The
   * disk cannot tell which are stored, since it may be an old copy. If {@code findStored} throws or
   * has no result yet, a later call tries again. Only the thread that writes the batches calls it.
   */
  List<HistoryEntry> recoverEntries(
      Function<List<HistoryEntry>, Optional<List<HistoryEntry>>> findStored) {
    if (leftoverNames.isEmpty()) {
      return List.of();
    }
    // A lookup that is still running answers for exactly the entries that it was started with.
    if (leftoverEntries == null) {
      leftoverEntries = List.copyOf(readLeftovers());
    }
    List<HistoryEntry> entries = new ArrayList<>(leftoverEntries);
    List<HistoryEntry> stored = findStored.apply(leftoverEntries).orElse(null);
    if (stored == null) {
      return List.of();
    }
    leftoverNames.clear();
    leftoverEntries = null;
    deleteEntries(stored);
    entries.removeAll(Set.copyOf(stored));
    return entries;
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private List<HistoryEntry> readLeftovers() {
    List<HistoryEntry> values = new ArrayList<>();
    for (String name : leftoverNames) {
      try {
        values.add(
            Serialization.fromBytes(
                    disk.readFile(resolveName(name), new IoAccount()), HistoryEntry.Stored.class)
                .toEntry());
      } catch (TrivetException error) {
        Futures.checkInterrupted();
        LOG.warn("Cannot read {}: {}", resolveName(name), error.getMessage());
      }
    }
    return values;
  }

  private void deleteFiles(List<String> names) {
    if (!names.isEmpty()) {
      awaitChange(
          () -> {
            List<String> existingNames = names.stream().filter(writtenNames::contains).toList();
            if (!existingNames.isEmpty()) {
              existingNames.forEach(writtenNames::remove);
              existingNames.forEach(name -> disk.delete(resolveName(name)));
              disk.syncDirectory(DIRECTORY);
            }
          });
    }
  }

  private void awaitChange(Runnable change) {
    boolean skipsWait =
        pendingChangeCount.incrementAndGet() <= MAX_UNAWAITED_CHANGE_COUNT && isDiskStalled();
    try {
      CompletableFuture<Void> result =
          CompletableFuture.runAsync(() -> applyChange(change), executor)
              .whenComplete(
                  (_, error) -> {
                    if (error != null) {
                      LOG.warn("Cannot write to {}: {}", DIRECTORY, error.getMessage());
                    }
                  });
      if (!skipsWait) {
        boolean _ = Futures.awaitQuietly(List.of(result), writeTimeout);
      }
    } catch (RejectedExecutionException | TrivetException _) {
      // The node is stopping. A statement that has committed must not report an error.
    }
  }

  private void applyChange(Runnable change) {
    changeStartNanos = OptionalLong.of(nanoTime.getAsLong());
    try {
      change.run();
    } finally {
      changeStartNanos = OptionalLong.empty();
      pendingChangeCount.decrementAndGet();
    }
  }

  private boolean isDiskStalled() {
    return changeStartNanos.stream()
        .anyMatch(startNanos -> nanoTime.getAsLong() - startNanos >= writeTimeout.toNanos());
  }

  private static List<String> listFileNames(List<HistoryEntry> entries) {
    return entries.stream()
        .filter(HistoryEntry::mayBeInJournal)
        .map(HistoryJournal::getFileName)
        .toList();
  }

  private static String getFileName(HistoryEntry entry) {
    return entry.status().startMicros() + "-" + entry.status().id() + ENTRY_SUFFIX;
  }

  private static String resolveName(String fileName) {
    return DIRECTORY + "/" + fileName;
  }
}
