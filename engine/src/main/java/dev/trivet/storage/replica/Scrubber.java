package dev.trivet.storage.replica;

import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.scheduling.IoAccount;
import dev.trivet.storage.format.ChunkRun;
import dev.trivet.storage.format.Rowset;
import dev.trivet.storage.resource.BackgroundAccounts;
import dev.trivet.storage.resource.PeerCalls;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Finds damage in rowsets that no scan reads, so that repair happens before the other replica is
 * needed. It verifies all checksums, in a quarter of the time of idle disks. Once a pass is
 * overdue, it also takes a hundredth of the time of busy ones. As soon as any read finds damage, it
 * also probes every file, idle or not, because a whole disk may have failed.
 */
public final class Scrubber {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);
  private static final Duration MIN_IDLE_TIME = Duration.ofSeconds(20);
  private static final Duration PASS_INTERVAL = Duration.ofMinutes(15);

  private static final Duration MIN_PAUSE = Duration.ofMillis(50);
  private static final int IDLE_PAUSE_TO_READ_RATIO = 3;
  private static final int BUSY_PAUSE_TO_READ_RATIO = 99;

  private final RowsetStore store;
  private final List<Disk> disks;
  private final Clock clock;
  private final IoAccount account = BackgroundAccounts.createForMaintenance();
  private long foreignDiskBytes;
  private long lastActivityNanos;
  private long passStartNanos;
  private long unpausedReadNanos;

  public Scrubber(RowsetStore store, List<Disk> disks, Clock clock) {
    this.store = store;
    this.disks = disks;
    this.clock = clock;
    lastActivityNanos = clock.getNanoTime();
  }

  /** Scrubs until the thread is interrupted. */
  public void runUntilInterrupted() {
    try {
      while (true) {
        verifyAllRowsets();
        pause(PASS_INTERVAL);
      }
    } catch (TrivetException e) {
      if (!Thread.currentThread().isInterrupted()) {
        throw e;
      }
    }
  }

  public void verifyAllRowsets() {
    passStartNanos = clock.getNanoTime();
    awaitTurn(0);
    for (Rowset rowset : store.listIntactRowsets()) {
      try {
        ChunkRun.cutRowset(rowset.index(), store.getRequestBytes())
            .forEach(run -> verifyChunks(rowset, run));
      } catch (TrivetException _) {
        // The store has marked the rowset, unless it was deleted meanwhile.
        Futures.checkInterrupted();
      }
    }
  }

  /** Marks all rowsets of each file that has a part which cannot be read. */
  public void probeFiles() {
    store.listIntactRowsets().stream()
        .collect(Collectors.groupingBy(Rowset::file))
        .forEach(
            (file, rowsets) -> {
              try {
                file.probeParts(account);
              } catch (TrivetException e) {
                PeerCalls.rethrowStatementError(e);
                rowsets.forEach(rowset -> store.markCorrupt(rowset, e.getMessage()));
              }
            });
  }

  /** Pauses in proportion to the read's time, which includes its wait behind queries. */
  private void verifyChunks(Rowset rowset, ChunkRun run) {
    long startNanos = clock.getNanoTime();
    store.readChunks(rowset, run, account);
    unpausedReadNanos += clock.getNanoTime() - startNanos;
    Duration idlePause = Duration.ofNanos(unpausedReadNanos * IDLE_PAUSE_TO_READ_RATIO);
    if (idlePause.compareTo(MIN_PAUSE) >= 0) {
      pause(idlePause);
      awaitTurn(unpausedReadNanos * BUSY_PAUSE_TO_READ_RATIO);
      unpausedReadNanos = 0;
    }
  }

  /** Waits until the disks are idle, or the pass is overdue and {@code busyNanos} have passed. */
  private void awaitTurn(long busyNanos) {
    long startNanos = clock.getNanoTime();
    long waitNanos = Math.max(busyNanos, passStartNanos + PASS_INTERVAL.toNanos() - startNanos);
    while (!areDisksIdle() && clock.getNanoTime() - startNanos < waitNanos) {
      pause(POLL_INTERVAL);
    }
  }

  private boolean areDisksIdle() {
    long bytes =
        disks.stream().mapToLong(disk -> disk.getUsage().bytes()).sum() - account.getDiskBytes();
    if (bytes != foreignDiskBytes) {
      foreignDiskBytes = bytes;
      lastActivityNanos = clock.getNanoTime();
    }
    return clock.getSecondsSince(lastActivityNanos) >= MIN_IDLE_TIME.toSeconds();
  }

  private void pause(Duration duration) {
    for (Duration left = duration; left.isPositive(); left = left.minus(POLL_INTERVAL)) {
      clock.sleep(left.compareTo(POLL_INTERVAL) < 0 ? left : POLL_INTERVAL);
      if (store.takeNewCorruption()) {
        probeFiles();
      }
    }
  }
}
