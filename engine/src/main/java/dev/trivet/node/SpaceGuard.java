package dev.trivet.node;

import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import dev.trivet.storage.Storage;
import dev.trivet.storage.table.StorageMessages.Inventory;
import dev.trivet.storage.table.StorageMessages.LoadInventory;
import dev.trivet.storage.table.TableSpace;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Holds a worker's writes while its disks are nearly full and the leader can release retained
 * files. A fast load would otherwise fill a disk between two maintenance rounds. Thread-safe.
 */
public final class SpaceGuard {
  /** Of the space that is free or holds table data. */
  public static final double MIN_FREE_FRACTION = 0.1;

  private static final long MAX_UNCHECKED_BYTES = 1 << 20;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(10);

  /** After a wait that has freed too little, writes proceed for this many times its duration. */
  private static final int RETRY_DELAY_RATIO = 9;

  /** Names the worker's loads. The reply tells whether the coordinator may soon delete some. */
  @MessageId("maintenance.report_low_space")
  public record ReportLowSpace(List<Long> loadIds) implements Request<Boolean> {}

  private final Node node;
  private final Storage storage;
  private final Clock clock;
  private final AtomicLong uncheckedBytes = new AtomicLong();

  /** Of the admitted writes that have not ended, which the disks' free space may not show yet. */
  private final AtomicLong reservedBytes = new AtomicLong();

  private volatile long capacityBytes = Long.MAX_VALUE;
  private volatile long retryNanos;

  public SpaceGuard(Node node, Storage storage) {
    this.node = node;
    this.storage = storage;
    clock = node.getClock();
    retryNanos = clock.getNanoTime();
  }

  /**
   * Returns when {@code bytes} may be written, or when no release can make room for them. They
   * count as used until the caller runs the result, after the write.
   */
  public Runnable reserveSpace(long bytes) {
    long totalBytes = reservedBytes.addAndGet(bytes);
    Runnable release = () -> reservedBytes.addAndGet(-bytes);
    if (uncheckedBytes.addAndGet(-bytes) >= 0) {
      return release;
    }
    try {
      if (clock.getNanoTime() - retryNanos >= 0
          && storage.getFreeBytes() + storage.getQueryBytes() - totalBytes
              < MIN_FREE_FRACTION * capacityBytes) {
        awaitRelease(bytes, totalBytes);
      }
      uncheckedBytes.set(Math.min(MAX_UNCHECKED_BYTES, storage.getFreeBytes() / 64));
      return release;
    } catch (RuntimeException e) {
      release.run();
      throw e;
    }
  }

  /**
   * Each measurement follows the read of {@code totalBytes}, so a concurrent write is in at least
   * one of them. A waiting write reserves nothing, or the waiting ones would hold each other.
   */
  private void awaitRelease(long bytes, long totalBytes) {
    long startNanos = clock.getNanoTime();
    while (true) {
      Inventory inventory = storage.listInventory();
      TableSpace space = inventory.space();
      if (space.capacityBytes() == 0) {
        return;
      }
      capacityBytes = space.capacityBytes();
      // The leader releases nothing for the temporary files of queries.
      if (space.computeShortageBytes(MIN_FREE_FRACTION) + totalBytes <= storage.getQueryBytes()) {
        return;
      }
      reservedBytes.addAndGet(-bytes);
      try {
        // The leader releases nothing for a worker that lacks a disk.
        if (!space.hasAllDisks()
            || clock.getSecondsSince(startNanos) > RELEASE_TIMEOUT.toSeconds()
            || !reportLowSpace(inventory)) {
          long waitNanos = Math.max(POLL_INTERVAL.toNanos(), clock.getNanoTime() - startNanos);
          retryNanos = clock.getNanoTime() + RETRY_DELAY_RATIO * waitNanos;
          return;
        }
        clock.sleep(POLL_INTERVAL);
      } finally {
        totalBytes = reservedBytes.addAndGet(bytes);
      }
    }
  }

  /** Returns whether a release may follow. A late reply may be the leader's. */
  private boolean reportLowSpace(Inventory inventory) {
    var report = new ReportLowSpace(inventory.loads().stream().map(LoadInventory::loadId).toList());
    Collection<CompletableFuture<Boolean>> replies =
        node.getTransport().callAll(node.getConfig().getCoordinatorIds(), report).values();
    Futures.awaitQuietly(replies, REPLY_TIMEOUT);
    return replies.stream()
        .anyMatch(
            reply ->
                !reply.isDone() || (reply.state() == Future.State.SUCCESS && reply.resultNow()));
  }
}
