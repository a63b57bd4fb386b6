package dev.trivet.storage;

import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.Disk;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds damage in sections that no scan reads, so that repair happens before the other replica is
 * needed. It verifies all checksums in small reads while the disks are idle. As soon as any read
 * finds damage, it also probes every file, idle or not, because a whole disk may have failed.
 */
final class Scrubber {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);
  private static final double MIN_IDLE_SECONDS = 20;
  private static final double PASS_INTERVAL_SECONDS = 900;

  /** A query that arrives waits for at most one read of about this size. */
  private static final int READ_BYTES = 64 << 10;

  private static final long MIN_PAUSE_NANOS = 50_000_000;
  private static final int PAUSE_TO_READ_RATIO = 3;

  private final SectionStore store;
  private final List<Disk> disks;
  private final Clock clock;
  private final IoAccount account = BackgroundAccounts.createForMaintenance();
  private long foreignDiskBytes;
  private long lastActivityNanos;
  private int unpausedBytes;

  Scrubber(SectionStore store, List<Disk> disks, Clock clock) {
    this.store = store;
    this.disks = disks;
    this.clock = clock;
    lastActivityNanos = clock.getNanoTime();
  }

  /** Scrubs until the thread is interrupted. */
  void runUntilInterrupted() {
    try {
      while (true) {
        verifyAllSections();
        long endNanos = clock.getNanoTime();
        while (clock.getSecondsSince(endNanos) < PASS_INTERVAL_SECONDS) {
          pause(POLL_INTERVAL);
        }
      }
    } catch (TrivetException e) {
      if (!Thread.currentThread().isInterrupted()) {
        throw e;
      }
    }
  }

  void verifyAllSections() {
    awaitIdleDisks();
    for (Section section : store.listIntactSections()) {
      try {
        section.index().readRowGroups().forEach(rowGroup -> verifyRowGroup(section, rowGroup));
      } catch (TrivetException _) {
        // The store has marked the section, unless it was deleted meanwhile.
        Futures.checkInterrupted();
      }
    }
  }

  /** Marks all sections of each file that has a part which cannot be read. */
  void probeFiles() {
    store.listIntactSections().stream()
        .collect(Collectors.groupingBy(Section::file))
        .forEach(
            (file, sections) -> {
              try {
                file.probeParts(account);
              } catch (TrivetException e) {
                PeerCalls.checkNotCanceled(e);
                sections.forEach(section -> store.markCorrupt(section, e.getMessage()));
              }
            });
  }

  private void verifyRowGroup(Section section, RowGroupIndex rowGroup) {
    for (int column = 0; column < rowGroup.getColumnCount(); column++) {
      int[] offsets = rowGroup.getChunk(column).blockOffsets();
      int first = 0;
      for (int next = 1; next < offsets.length; next++) {
        if (offsets[next] - offsets[first] >= READ_BYTES || next == offsets.length - 1) {
          int[] blocks = IntStream.range(first, next).toArray();
          verifySlice(section, new Slice(rowGroup, new int[] {column}, blocks));
          first = next;
        }
      }
    }
  }

  private void verifySlice(Section section, Slice slice) {
    awaitIdleDisks();
    long startNanos = clock.getNanoTime();
    store.readSlice(section, slice, account);
    unpausedBytes += slice.getLength();
    if (unpausedBytes >= READ_BYTES) {
      unpausedBytes = 0;
      long readNanos = clock.getNanoTime() - startNanos;
      pause(Duration.ofNanos(Math.max(MIN_PAUSE_NANOS, PAUSE_TO_READ_RATIO * readNanos)));
    }
  }

  private void awaitIdleDisks() {
    while (!areDisksIdle()) {
      pause(POLL_INTERVAL);
    }
  }

  private boolean areDisksIdle() {
    long bytes =
        disks.stream().mapToLong(disk -> disk.getBucket().getUsage().bytes()).sum()
            - account.getDiskBytes();
    if (bytes != foreignDiskBytes) {
      foreignDiskBytes = bytes;
      lastActivityNanos = clock.getNanoTime();
    }
    return clock.getSecondsSince(lastActivityNanos) >= MIN_IDLE_SECONDS;
  }

  private void pause(Duration duration) {
    clock.sleep(duration);
    if (store.takeNewCorruption()) {
      probeFiles();
    }
  }
}
