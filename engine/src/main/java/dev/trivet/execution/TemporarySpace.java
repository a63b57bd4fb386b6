package dev.trivet.execution;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.PlatformThreads;
import dev.trivet.io.Wait;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFile;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's files for spills, fragment outputs and results. None outlives the process. They take at
 * most as much space as they leave free, so that loads and the catalog can still be written, also
 * if several nodes share a file system.
 */
public final class TemporarySpace {
  /** The limit on a node's temporary files, per disk. */
  public static final long DEFAULT_LIMIT_BYTES_PER_DISK = 256L << 30;

  private static final Logger LOG = LoggerFactory.getLogger(TemporarySpace.class);
  private static final String DIRECTORY = "temporary";
  private static final long FREE_SPACE_CHECK_BYTES = 4 << 20;
  private static final Duration FREE_SPACE_CHECK_INTERVAL = Duration.ofMillis(100);

  /** A margin for the writes that are queued, or that follow the last check. */
  private static final long MIN_FREE_BYTES = 64 << 20;

  final SpillBuffers buffers;
  private final List<Disk> disks;
  private volatile long limitBytes;

  /** The node's space, if this is the part of one query. It decides which disk takes a file. */
  private final @Nullable TemporarySpace parent;

  private final long[] writtenBytes;
  private final AtomicLong nextFileNumber = new AtomicLong();
  private final AtomicLong usedBytes = new AtomicLong();

  /** The bytes that the node may reserve before it measures the free space again. */
  private final AtomicLong allowanceBytes = new AtomicLong();

  /** Null if the callers' own threads create and delete the files. */
  private volatile @Nullable FileExecutors fileExecutors;

  // Guarded by this.
  private final long[] diskFreeBytes;
  private long uncheckedBytes;
  private long nextCheckNanos = System.nanoTime();

  /** They are separate, because the deletion of a large file is slow. */
  private record FileExecutors(Executor creation, Executor deletion) {}

  /** An open temporary file. */
  record File(Disk disk, DiskFile contents) {}

  public TemporarySpace(List<Disk> disks, MemoryPool pool) {
    this(disks, pool, DEFAULT_LIMIT_BYTES_PER_DISK * disks.size());
  }

  /** Deletes the files that an earlier process left on {@code disks}. */
  public TemporarySpace(List<Disk> disks, MemoryPool pool, long limitBytes) {
    this.disks = disks;
    this.limitBytes = limitBytes;
    parent = null;
    writtenBytes = new long[disks.size()];
    diskFreeBytes = new long[disks.size()];
    buffers = new SpillBuffers(disks, pool);
    disks.forEach(disk -> runCleanup(() -> disk.deleteDirectory(DIRECTORY)));
  }

  private TemporarySpace(TemporarySpace parent) {
    this.parent = parent;
    disks = parent.disks;
    limitBytes = Long.MAX_VALUE;
    writtenBytes = parent.writtenBytes;
    diskFreeBytes = parent.diskFreeBytes;
    buffers = parent.buffers;
  }

  /** Returns a space for one query, whose files also count against this one's limit. */
  public TemporarySpace createQuerySpace() {
    return new TemporarySpace(this);
  }

  /** Sets the limit of a query's space, and returns that space. */
  public TemporarySpace applyLimit(long newLimitBytes) {
    limitBytes = newLimitBytes;
    return this;
  }

  /**
   * Makes the creation of a file interruptible and its deletion asynchronous, so that a stalled
   * disk does not delay the end of a query. A worker does not need it: no client awaits its
   * threads.
   */
  public void enableBackgroundFileOperations() {
    fileExecutors =
        new FileExecutors(
            PlatformThreads.createExecutor("temporary-create", 1),
            PlatformThreads.createExecutor("temporary-delete", 1));
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  int getDiskCount() {
    return disks.size();
  }

  /**
   * Returns the disk for a run of {@code byteCount}, and adds the run to its {@code storeBytes}. It
   * is the disk with the least of that store, and among those with the least of all stores. A
   * nearly full disk is chosen only if no other has more free space.
   */
  synchronized int chooseDisk(long[] storeBytes, long byteCount) {
    if (parent != null) {
      return parent.chooseDisk(storeBytes, byteCount);
    }
    int best = 0;
    if (disks.size() > 1) {
      updateFreeBytes(byteCount);
      best =
          IntStream.range(0, disks.size())
              .boxed()
              .min(
                  Comparator.<Integer>comparingLong(
                          disk -> Math.max(0, byteCount + MIN_FREE_BYTES - diskFreeBytes[disk]))
                      .thenComparingLong(disk -> storeBytes[disk])
                      .thenComparingLong(disk -> writtenBytes[disk]))
              .orElseThrow();
    }
    storeBytes[best] += byteCount;
    writtenBytes[best] += byteCount;
    return best;
  }

  private void updateFreeBytes(long runBytes) {
    uncheckedBytes += runBytes;
    long nowNanos = System.nanoTime();
    if (uncheckedBytes >= FREE_SPACE_CHECK_BYTES || nowNanos - nextCheckNanos >= 0) {
      Arrays.setAll(diskFreeBytes, disk -> disks.get(disk).getFreeBytes());
      uncheckedBytes = 0;
      nextCheckNanos = nowNanos + FREE_SPACE_CHECK_INTERVAL.toNanos();
    }
  }

  /** Creates a file on disk {@code diskIndex} or, if that disk has failed, on another. */
  File createFile(int diskIndex) {
    if (parent != null) {
      return parent.createFile(diskIndex);
    }
    FileExecutors executors = fileExecutors;
    if (executors == null) {
      return createFileBlocking(diskIndex);
    }
    CompletableFuture<File> creation =
        CompletableFuture.supplyAsync(() -> createFileBlocking(diskIndex), executors.creation);
    try {
      return Futures.await(creation, Wait.SPILL);
    } catch (TrivetException e) {
      var _ = creation.thenAccept(this::deleteFile);
      throw e;
    }
  }

  private File createFileBlocking(int diskIndex) {
    String name = DIRECTORY + "/" + nextFileNumber.incrementAndGet();
    for (int attempt = 1; ; attempt++) {
      Disk disk = disks.get((diskIndex + attempt - 1) % disks.size());
      try {
        return new File(disk, disk.create(name));
      } catch (TrivetException e) {
        if (attempt == disks.size() || e.getSqlState() == SqlState.QUERY_CANCELED) {
          throw e;
        }
      }
    }
  }

  /** Runs {@code submission}, whose disk requests no other temporary file's may come between. */
  void submitRun(Runnable submission) {
    synchronized (parent == null ? this : parent) {
      submission.run();
    }
  }

  void reserveBytes(long byteCount) {
    if (parent == null) {
      reserveNodeBytes(byteCount);
      return;
    }
    parent.reserveNodeBytes(byteCount);
    if (usedBytes.addAndGet(byteCount) > limitBytes) {
      releaseBytes(byteCount);
      throw new TrivetException(
          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
          "the query's temporary files on one node exceed trivet.max_temporary_bytes = "
              + limitBytes);
    }
  }

  private void reserveNodeBytes(long byteCount) {
    long totalBytes = usedBytes.addAndGet(byteCount);
    if (totalBytes > limitBytes) {
      usedBytes.addAndGet(-byteCount);
      throw new TrivetException(
          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
          "temporary files exceed the limit of " + limitBytes + " bytes on one node");
    }
    if (allowanceBytes.addAndGet(-byteCount) < 0) {
      findFreeBytes().ifPresent(freeBytes -> checkFreeSpace(byteCount, totalBytes, freeBytes));
    }
  }

  /** {@code totalBytes} includes {@code byteCount}, which is not written yet. */
  private void checkFreeSpace(long byteCount, long totalBytes, long freeBytes) {
    long spareBytes = freeBytes - byteCount - totalBytes;
    if (spareBytes < 0) {
      usedBytes.addAndGet(-byteCount);
      throw new TrivetException(
          SqlState.DISK_FULL,
          "temporary files of %d bytes would exceed the %d bytes that remain free in %s"
              .formatted(
                  totalBytes,
                  Math.max(0, freeBytes - byteCount),
                  disks.stream().map(Disk::getRoot).toList()));
    }
    allowanceBytes.set(Math.min(FREE_SPACE_CHECK_BYTES, spareBytes / 8));
  }

  /** Returns nothing if no disk can tell. The write then reports the failure. */
  private OptionalLong findFreeBytes() {
    return disks.stream().flatMapToLong(disk -> disk.findFreeBytes().stream()).reduce(Long::sum);
  }

  void releaseBytes(long byteCount) {
    if (parent != null) {
      parent.releaseBytes(byteCount);
    }
    usedBytes.addAndGet(-byteCount);
  }

  void deleteFile(@Nullable File file) {
    if (file == null) {
      return;
    }
    FileExecutors executors = (parent == null ? this : parent).fileExecutors;
    if (executors == null) {
      deleteFileBlocking(file);
    } else {
      executors.deletion.execute(() -> deleteFileBlocking(file));
    }
  }

  private static void deleteFileBlocking(File file) {
    runCleanup(file.contents()::close);
    file.disk().discardFile(file.contents().getName());
  }

  /** A failed disk must not keep a query from releasing its other resources. */
  private static void runCleanup(Runnable cleanup) {
    try {
      cleanup.run();
    } catch (TrivetException e) {
      LOG.warn("could not remove temporary files: {}", e.getMessage());
    }
  }
}
