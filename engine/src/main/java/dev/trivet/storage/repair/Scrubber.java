package dev.trivet.storage.repair;

import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.disk.Disk;
import dev.trivet.storage.file.BackgroundAccounts;
import dev.trivet.storage.file.PeerCalls;
import dev.trivet.storage.file.SectionStore;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds damage in sections that no scan reads, so that repair happens before the other replica is
 * needed. It verifies all checksums, in a quarter of the time of idle disks. Once a pass is
 * overdue, it also takes a hundredth of the time of busy ones. As soon as any read finds damage, it
 * also probes every file, idle or not, because a whole disk may have failed. It reads suspect
 * sections and unreadable files again every few seconds, in at most a tenth of the time.
 */
public final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);
  private static final Duration MIN_IDLE_TIME = Duration.ofSeconds(20);
  private static final Duration PASS_INTERVAL = Duration.ofMinutes(15);

  /** Between two polls. An idle worker reads small records too, such as its disk ids. */
  private static final long MAX_IDLE_BYTES_PER_DISK = 4 << 10;

  private static final Duration MIN_PAUSE = Duration.ofMillis(50);
  private static final int IDLE_PAUSE_TO_READ_RATIO = 3;
  private static final int BUSY_PAUSE_TO_READ_RATIO = 99;
  private static final int RETRY_PAUSE_TO_READ_RATIO = 9;

  private final SectionStore store;
  private final List<Disk> disks;
  private final LongSupplier cacheLookupCount;
  private final Clock clock;
  private final IoAccount account = BackgroundAccounts.createForMaintenance();
  private final SectionVerifier verifier;
  private long nextRetryNanos;
  private long lastDiskBytes;
  private long lastLookupCount;
  private long lastActivityNanos;
  private long passStartNanos;
  private long unpausedReadNanos;

  /** Scans that the cache serves need the cores, so {@code cacheLookupCount} counts as disk use. */
  public Scrubber(
      SectionStore store, List<Disk> disks, LongSupplier cacheLookupCount, Clock clock) {
    this.cacheLookupCount = cacheLookupCount;
    this.store = store;
    this.disks = disks;
    this.clock = clock;
    verifier = new SectionVerifier(store, account);
    nextRetryNanos = clock.getNanoTime();
    lastActivityNanos = clock.getNanoTime();
  }

  /** Scrubs until the thread is interrupted. */
  public void runUntilInterrupted() {
    try {
      while (true) {
        runPassAndPause();
      }
    } catch (TrivetException e) {
      if (!Thread.currentThread().isInterrupted()) {
        throw e;
      }
    }
  }

  /** No error ends the scrubbing, because the worker would stay ready without it. */
  private void runPassAndPause() {
    try {
      verifyAllSections();
      pause(PASS_INTERVAL);
    } catch (RuntimeException e) {
      Futures.checkInterrupted();
      LOG.error("the checksum pass failed, and starts again", e);
      clock.sleep(POLL_INTERVAL);
    }
  }

  void verifyAllSections() {
    passStartNanos = clock.getNanoTime();
    awaitTurn(0);
    SectionVerifier.groupByFile(store.listIntactSections())
        .forEach(
            (file, sections) -> {
              runPacedRead(() -> verifier.verifyIndexes(file, sections));
              sections.forEach(section -> verifier.verifyChunks(section, this::runPacedRead));
            });
  }

  void probeFiles() {
    verifier.probeFiles();
  }

  /** Returns to the inventory what has failed a read but is intact. */
  void retryFailedReads() {
    long startNanos = clock.getNanoTime();
    verifier.verifySuspectSections();
    try {
      store.retryRecovery(verifier.account());
    } catch (TrivetException e) {
      PeerCalls.checkNotCanceled(e);
      LOG.error("could not recover a data file: {}", e.getMessage());
    }
    long endNanos = clock.getNanoTime();
    nextRetryNanos = endNanos + RETRY_PAUSE_TO_READ_RATIO * (endNanos - startNanos);
  }

  /** Pauses in proportion to the read's time, which includes its wait behind queries. */
  private void runPacedRead(Runnable read) {
    long startNanos = clock.getNanoTime();
    read.run();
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

  boolean areDisksIdle() {
    long bytes =
        disks.stream().mapToLong(disk -> disk.getUsage().bytes()).sum() - account.getDiskBytes();
    long lookupCount = cacheLookupCount.getAsLong();
    if (bytes - lastDiskBytes > MAX_IDLE_BYTES_PER_DISK * disks.size()
        || lookupCount != lastLookupCount) {
      lastActivityNanos = clock.getNanoTime();
    }
    lastDiskBytes = bytes;
    lastLookupCount = lookupCount;
    return clock.getSecondsSince(lastActivityNanos) >= MIN_IDLE_TIME.toSeconds();
  }

  private void pause(Duration duration) {
    for (Duration left = duration; left.isPositive(); left = left.minus(POLL_INTERVAL)) {
      clock.sleep(left.compareTo(POLL_INTERVAL) < 0 ? left : POLL_INTERVAL);
      disks.forEach(Disk::retryDeletions);
      if (store.takeNewCorruption()) {
        probeFiles();
      }
      if (clock.getNanoTime() - nextRetryNanos >= 0) {
        retryFailedReads();
      }
    }
  }
}
