package dev.trivet.io.disk;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Detects a disk on which a system call does not return. Time in a queue or a throttle does not
 * count, so a saturated disk is not stalled. Time passes in ticks, so neither does a pause of the
 * process.
 */
public final class DiskWatchdog {
  /** Any call may wait for the running syncs, which get this rate in addition to the timeout. */
  private static final long MIN_SYNC_BYTES_PER_SECOND = 10_000_000;

  private final Disk disk;
  private final Duration tickInterval;
  private final Duration timeout;
  private final Map<Disk.RunningOperation, Duration> ages = new HashMap<>();

  public DiskWatchdog(Disk disk, Duration tickInterval, Duration timeout) {
    this.disk = disk;
    this.tickInterval = tickInterval;
    this.timeout = timeout;
  }

  public Disk getDisk() {
    return disk;
  }

  /** Advances the time by one tick, and returns whether the disk has stalled. */
  public boolean advanceTick() {
    List<Disk.RunningOperation> operations = disk.listRunningOperations();
    ages.keySet().retainAll(operations);
    operations.forEach(operation -> ages.merge(operation, tickInterval, Duration::plus));
    long syncBytes = operations.stream().mapToLong(Disk.RunningOperation::syncBytes).sum();
    Duration limit = timeout.plusSeconds(syncBytes / MIN_SYNC_BYTES_PER_SECOND);
    return ages.values().stream().anyMatch(age -> age.compareTo(limit) > 0);
  }
}
