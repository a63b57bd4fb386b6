package dev.trivet.storage.file;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Sizing;
import dev.trivet.io.disk.Disk;
import dev.trivet.storage.table.BucketSet;
import dev.trivet.storage.table.TableSpace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's disks. New files avoid a disk for a while after a write to it has failed. */
public final class DiskSet {
  private static final Logger LOG = LoggerFactory.getLogger(DiskSet.class);

  private static final long MIN_WRITABLE_BYTES = 1 << 20;

  private final List<Disk> disks;
  private final Sizing sizing;
  private final RecentFailures<Disk> failedDisks = new RecentFailures<>();
  private final RecentFailures<Disk> fullDisks = new RecentFailures<>();
  private final AtomicInteger rotation = new AtomicInteger();
  private volatile DiskCheck check = new DiskCheck() {};

  public DiskSet(List<Disk> disks, Sizing sizing) {
    if (disks.isEmpty()) {
      throw new IllegalArgumentException("a worker needs at least one disk");
    }
    this.disks = disks;
    this.sizing = sizing;
  }

  public void setDiskCheck(DiskCheck check) {
    this.check = check;
  }

  BucketSet fetchAssignedBuckets(long loadId) {
    return check.fetchAssignedBuckets(loadId);
  }

  /** Throws, and records a failure of {@code disk}, if its file system has changed. */
  void checkFileSystem(Disk disk) {
    runWrite(disk, () -> check.checkFileSystem(disk));
  }

  public static boolean isDiskFailure(TrivetException error) {
    return switch (error.getSqlState()) {
      case IO_ERROR, DISK_FULL, UNDEFINED_FILE, DATA_CORRUPTED -> true;
      default -> false;
    };
  }

  /** Returns the result of {@code read}, or nothing if a disk failure ends it. */
  public static <T> Optional<T> tryRead(Supplier<T> read) {
    try {
      return Optional.of(read.get());
    } catch (TrivetException e) {
      if (!isDiskFailure(e)) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Returns the size of a sequential request of a load, a copy or a scrub. */
  public int getRequestBytes() {
    return sizing.getBackgroundRequestBytes(
        disks.stream().mapToLong(disk -> disk.getRates().getRequestBytes()).max().orElseThrow());
  }

  /** Returns false if each disk is full, is read-only, or has recently failed a write. */
  public boolean hasWritableDisk() {
    return listUsableDisks().stream()
        .anyMatch(
            disk ->
                !failedDisks.contains(disk)
                    && disk.getFreeBytes() >= MIN_WRITABLE_BYTES
                    && disk.isWritable());
  }

  /** Returns the free space of the disks that new files use. */
  public long getFreeBytes() {
    return listUsableDisks().stream().mapToLong(Disk::getFreeBytes).sum();
  }

  /**
   * Measures the disks that new files use, and those that they avoid only for being full. A disk
   * that cannot tell, or whose directory is on another file system now, counts with none of its
   * sizes.
   */
  TableSpace measureSpace(Map<Disk, Long> storedBytesByDisk, Map<Disk, Long> damagedBytesByDisk) {
    List<Disk> usableDisks = listUsableDisks();
    long freeBytes = 0;
    long storedBytes = 0;
    long damagedBytes = 0;
    boolean hasAllDisks = check.hasOpenedAllDirectories();
    for (Disk disk : disks) {
      OptionalLong diskBytes = disk.findFreeBytes();
      if (diskBytes.isEmpty() || !check.isOnAcceptedFileSystem(disk)) {
        hasAllDisks = false;
      } else if (usableDisks.contains(disk) || fullDisks.contains(disk)) {
        freeBytes += diskBytes.getAsLong();
        storedBytes += storedBytesByDisk.getOrDefault(disk, 0L);
        damagedBytes += damagedBytesByDisk.getOrDefault(disk, 0L);
      } else {
        hasAllDisks = false;
      }
    }
    return new TableSpace(
        freeBytes, freeBytes + storedBytes + damagedBytes, damagedBytes, hasAllDisks);
  }

  /** Returns the accepted disks without a recent failure, or all of them if each has one. */
  private List<Disk> listUsableDisks() {
    List<Disk> accepted = disks.stream().filter(disk -> !check.isRefused(disk)).toList();
    List<Disk> usable = accepted.stream().filter(disk -> !failedDisks.contains(disk)).toList();
    return usable.isEmpty() ? accepted : usable;
  }

  public List<Disk> getDisks() {
    return disks;
  }

  /**
   * Runs {@code writer} on the usable disks, starting with a different one each time, and again
   * without any disk on which its {@link #runWrite} failed.
   */
  public <T> T writeWithFailover(Function<List<Disk>, T> writer) {
    check.awaitRecord();
    List<Disk> targets = new ArrayList<>(listUsableDisks());
    if (targets.isEmpty()) {
      throw new TrivetException(
          SqlState.IO_ERROR, "none of the worker's data directories has its recorded disk");
    }
    Collections.rotate(targets, rotation.getAndIncrement());
    while (true) {
      long startNanos = RecentFailures.getNanoTime();
      try {
        return writer.apply(List.copyOf(targets));
      } catch (TrivetException e) {
        boolean hasFailedDisk =
            targets.removeIf(disk -> failedDisks.hasFailedAfter(disk, startNanos));
        if (!hasFailedDisk || targets.isEmpty() || e.getSqlState() == SqlState.QUERY_CANCELED) {
          throw e;
        }
      }
    }
  }

  /** Runs a write to {@code disk}, and records its failure. */
  public void runWrite(Disk disk, Runnable write) {
    try {
      write.run();
    } catch (TrivetException e) {
      if (isDiskFailure(e)) {
        LOG.warn("a write to disk {} failed: {}", disk.getRoot(), e.getMessage());
        failedDisks.add(disk);
        if (e.getSqlState() == SqlState.DISK_FULL) {
          fullDisks.add(disk);
        }
      }
      throw e;
    }
  }

  /** Runs a cleanup whose failure costs only disk space. */
  public static void runCleanup(Runnable cleanup) {
    try {
      cleanup.run();
    } catch (TrivetException e) {
      LOG.warn("a file could not be cleaned up: {}", e.getMessage());
    }
  }
}
