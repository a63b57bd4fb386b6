package dev.trivet.storage.write;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.storage.file.DiskSet;
import dev.trivet.storage.file.StorageMemory;
import dev.trivet.storage.write.StagedRowTransfer.Substitutes;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The unsealed loads of one worker. They share a fifth of its memory and spill beyond that. Only
 * {@link #saveLoads} lets them survive a restart; otherwise the seal fails its row count check.
 */
public final class StagingArea {

  private static final int MAX_CLOSED_LOAD_COUNT = 1024;

  /** While the pool is full, this much is staged all the same, to keep spill writes large. */
  private static final int MIN_STAGED_REQUEST_COUNT = 16;

  /** Spills start at this share of the limit, so that most appends never wait for one. */
  private static final double SPILL_START_FRACTION = 0.9;

  private final DiskSet disks;
  private final Semaphore spillPermits;
  private final StorageMemory memory;
  private final IoAccount account;
  private final AtomicLong stagedBytes = new AtomicLong();
  private final Map<Long, StagedLoad> loads = new HashMap<>();
  private final SequencedSet<Long> closedLoadIds = new LinkedHashSet<>();
  private volatile boolean isPoolFull;
  private volatile boolean isShuttingDown;

  public StagingArea(DiskSet disks, StorageMemory memory, IoAccount account) {
    this.disks = disks;
    this.memory = memory;
    spillPermits = new Semaphore(disks.getDisks().size(), true);
    this.account = account;
    StagingManifest.restoreLoads(disks, this::openLoad, account);
  }

  /** Refuses further requests, and stores the staged rows for the next start. Never throws. */
  public void saveLoads() {
    Map<Long, StagedLoad> openLoads;
    synchronized (this) {
      isShuttingDown = true;
      openLoads = Map.copyOf(loads);
    }
    StagingManifest.saveLoads(disks, openLoads, account);
  }

  /** Throws if the load was closed recently, or if its rows are redirected. */
  public synchronized void checkAcceptsRows(long loadId) {
    checkNotClosed(loadId);
    if (!getSubstitutes(loadId).nodeIdsByBucket().isEmpty()) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the worker is degraded, and redirects the rows of load " + loadId);
    }
  }

  public synchronized Substitutes getSubstitutes(long loadId) {
    StagedLoad load = loads.get(loadId);
    return load == null ? Substitutes.NONE : load.getSubstitutes();
  }

  /** Returns the buckets of a load that have rows, without opening it. */
  synchronized Map<Integer, StagedBucket> getWrittenBuckets(long loadId) {
    checkRunning();
    StagedLoad load = loads.get(loadId);
    return load == null ? Map.of() : load.getWrittenBuckets();
  }

  /** Returns the size of a load's rows, in memory and on disk. */
  public long sumStagedBytes(long loadId) {
    return getWrittenBuckets(loadId).values().stream()
        .mapToLong(bucket -> bucket.getSize().bytes())
        .sum();
  }

  /** Like {@link #openLoad}, also for a load that this worker has sealed. */
  synchronized StagedLoad reopenLoad(long loadId) {
    closedLoadIds.remove(loadId);
    return openLoad(loadId);
  }

  private void checkRunning() {
    if (isShuttingDown) {
      throw new TrivetException(SqlState.CONNECTION_FAILURE, "the worker is shutting down");
    }
  }

  private void checkNotClosed(long loadId) {
    checkRunning();
    if (closedLoadIds.contains(loadId)) {
      throw StagedLoad.createClosedError(loadId);
    }
  }

  /** Returns a load, which is empty at first. Throws if it was closed recently. */
  public synchronized StagedLoad openLoad(long loadId) {
    checkNotClosed(loadId);
    return loads.computeIfAbsent(
        loadId, _ -> new StagedLoad(loadId, disks, account, this::addStagedBytes));
  }

  /**
   * Stages the entries of a message. Blocks while it spills, which is the writer's backpressure.
   */
  public void appendRows(AppendRows request, byte[] payload) {
    ByteInput input = new ByteInput(payload, 0);
    while (input.getPosition() < payload.length) {
      checkAcceptsRows(request.loadId());
      addEntry(request.loadId(), request.writerId(), BatchEntry.read(input));
    }
  }

  void addEntry(long loadId, long writerId, BatchEntry entry) {
    int rowCount = entry.summary().rowCount();
    if (rowCount < 1
        || rowCount > AppendRows.MAX_BATCH_ROW_COUNT
        || new ByteInput(entry.bytes(), 0).readVarLong() != rowCount) {
      throw new TrivetException(
          SqlState.PROTOCOL_VIOLATION,
          "a batch of load %d has the invalid row count %d".formatted(loadId, rowCount));
    }
    try {
      addBatch(
          openLoad(loadId),
          entry.bucket(),
          new StagedBatch(writerId, entry.sequence(), entry.summary(), entry.bytes()));
    } catch (TrivetException error) {
      // A saved bucket refuses rows as that of an aborted load does.
      checkRunning();
      throw error;
    }
  }

  public void addBatch(StagedLoad load, int bucket, StagedBatch batch) {
    load.openBucket(bucket).addBatch(batch);
    double usedFraction = getUsedFraction();
    if (usedFraction > 1) {
      Futures.acquirePermits(spillPermits, 1);
    } else if (usedFraction <= SPILL_START_FRACTION || !spillPermits.tryAcquire()) {
      return;
    }
    try {
      // After a wait, spill only if still necessary, so that the other waiters can leave too.
      if (usedFraction <= 1 || getUsedFraction() > 1) {
        findLargestBucket().ifPresent(StagedBucket::spillBatches);
      }
    } finally {
      spillPermits.release();
    }
  }

  /** Discards a load's rows, and refuses those that are still in transit. */
  public void closeLoad(long loadId) {
    StagedLoad load;
    synchronized (this) {
      load = loads.remove(loadId);
      closedLoadIds.add(loadId);
      if (closedLoadIds.size() > MAX_CLOSED_LOAD_COUNT) {
        closedLoadIds.removeFirst();
      }
    }
    if (load != null) {
      load.discard();
    }
  }

  public synchronized List<Long> listLoadIds() {
    return List.copyOf(loads.keySet());
  }

  private double getUsedFraction() {
    long limitBytes = memory.getSizing().getStagingBytes();
    long minBytes = (long) MIN_STAGED_REQUEST_COUNT * disks.getRequestBytes();
    return (double) stagedBytes.get() / (isPoolFull ? Math.min(minBytes, limitBytes) : limitBytes);
  }

  private synchronized Optional<StagedBucket> findLargestBucket() {
    return loads.values().stream()
        .flatMap(load -> load.listBuckets().stream())
        .max(Comparator.comparingLong(StagedBucket::getSpillWeight));
  }

  private void addStagedBytes(long bytes) {
    stagedBytes.addAndGet(bytes);
    isPoolFull = !memory.addBytes(bytes);
  }
}
