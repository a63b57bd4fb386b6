package dev.trivet.execution;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.PlatformThreads;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFile;
import dev.trivet.io.disk.TemporaryUsage;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's files for spills, fragment outputs and results. None outlives the process. */
public final class TemporarySpace {
  /** The limit on a node's temporary files, per disk. */
  public static final long DEFAULT_LIMIT_BYTES_PER_DISK = 256L << 30;

  private static final Logger LOG = LoggerFactory.getLogger(TemporarySpace.class);
  private static final String DIRECTORY = "temporary";
  private static final long CATALOG_HEADROOM_BYTES = 1L << 30;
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
  private final AtomicLong usedBytes;

  /** Counts the node's files that are no load's input; null in the space of such an input. */
  private final @Nullable TemporaryUsage queryUsage;

  private volatile LongSupplier catalogFreeBytes = () -> Long.MAX_VALUE;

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
    usedBytes = new AtomicLong();
    queryUsage = new TemporaryUsage(Clock.getSystemClock());
    writtenBytes = new long[disks.size()];
    diskFreeBytes = new long[disks.size()];
    buffers = new SpillBuffers(disks, pool);
    disks.forEach(disk -> runCleanup(() -> disk.deleteDirectory(DIRECTORY)));
  }

  private TemporarySpace(
      TemporarySpace parent, AtomicLong usedBytes, @Nullable TemporaryUsage queryUsage) {
    this.parent = parent;
    this.usedBytes = usedBytes;
    this.queryUsage = queryUsage;
    disks = parent.disks;
    limitBytes = Long.MAX_VALUE;
    writtenBytes = parent.writtenBytes;
    diskFreeBytes = parent.diskFreeBytes;
    buffers = parent.buffers;
  }

  /** Returns a space for one query, whose files also count against this one's limit. */
  public TemporarySpace createQuerySpace() {
    return new TemporarySpace(this, new AtomicLong(), queryUsage);
  }

  /**
   * Returns a view of this query's space, with its current limit, for the rows that it loads into a
   * table. {@link #getQueryUsage} omits them, so that retained data makes room for them.
   */
  public TemporarySpace createLoadInputSpace() {
    return new TemporarySpace(Objects.requireNonNull(parent), usedBytes, null)
        .applyLimit(limitBytes);
  }

  /** Returns the usage of all query spaces of the node. */
  public TemporaryUsage getQueryUsage() {
    return Objects.requireNonNull(queryUsage);
  }

  /** Sets the limit of a query's space, and returns that space. */
  public TemporarySpace applyLimit(long newLimitBytes) {
    limitBytes = newLimitBytes;
    return this;
  }

  /** Makes the files leave a gigabyte of {@code freeBytes}, or at least as much as they take. */
  public void protectCatalog(LongSupplier freeBytes) {
    catalogFreeBytes = freeBytes;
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
      return Futures.await(creation);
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
    addQueryUsage(byteCount);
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
    if (totalBytes % FREE_SPACE_CHECK_BYTES < byteCount
        && catalogFreeBytes.getAsLong() < Math.min(CATALOG_HEADROOM_BYTES, totalBytes)) {
      usedBytes.addAndGet(-byteCount);
      throw new TrivetException(
          SqlState.DISK_FULL,
          "temporary files of %d bytes leave too little of the coordinator's disk for its catalog"
              .formatted(totalBytes));
    }
    if (totalBytes > limitBytes) {
      usedBytes.addAndGet(-byteCount);
      throw new TrivetException(
          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
          "temporary files exceed the limit of " + limitBytes + " bytes on one node");
    }
  }

  void releaseBytes(long byteCount) {
    if (parent != null) {
      parent.releaseBytes(byteCount);
      addQueryUsage(-byteCount);
    }
    usedBytes.addAndGet(-byteCount);
  }

  private void addQueryUsage(long byteCount) {
    if (queryUsage != null && byteCount != 0) {
      queryUsage.addBytes(byteCount);
    }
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
