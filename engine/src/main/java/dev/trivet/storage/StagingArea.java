package dev.trivet.storage;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.io.IoAccount;
import dev.trivet.storage.StagedLoad.StagedBatch;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The unsealed loads of one worker. They share a fifth of its memory and spill beyond that. None
 * survives a restart; the seal then fails its row count check.
 */
final class StagingArea {

  private static final int MAX_CLOSED_LOAD_COUNT = 1024;

  /** While the pool is full, this much is staged all the same, to keep spill writes large. */
  private static final long MIN_SPILL_BYTES = 1 << 20;

  private final DiskSet disks;
  private final StorageMemory memory;
  private final IoAccount account;
  private final AtomicLong stagedBytes = new AtomicLong();
  private final Map<Long, StagedLoad> loads = new HashMap<>();
  private final SequencedSet<Long> closedLoadIds = new LinkedHashSet<>();
  private volatile boolean isPoolFull;

  StagingArea(DiskSet disks, StorageMemory memory, IoAccount account) {
    this.disks = disks;
    this.memory = memory;
    this.account = account;
    disks
        .getDisks()
        .forEach(disk -> DiskSet.runCleanup(() -> disk.deleteDirectory(StagedLoad.DIRECTORY)));
  }

  /** Returns a load, which is empty at first. Throws if it was closed recently. */
  synchronized StagedLoad openLoad(long loadId) {
    if (closedLoadIds.contains(loadId)) {
      throw StagedLoad.createClosedError(loadId);
    }
    return loads.computeIfAbsent(
        loadId, _ -> new StagedLoad(loadId, disks, account, this::addStagedBytes));
  }

  /**
   * Stages the entries of a message. Blocks while it spills, which is the writer's backpressure.
   */
  void appendRows(AppendRows request, byte[] payload) {
    ByteInput input = new ByteInput(payload, 0);
    while (input.getPosition() < payload.length) {
      int bucket = input.readVarInt();
      int rowCount = input.readVarInt();
      byte[] bytes = input.readBytes(input.readVarInt());
      if (rowCount < 1
          || rowCount > AppendRows.MAX_BATCH_ROW_COUNT
          || new ByteInput(bytes, 0).readVarLong() != rowCount) {
        throw new TrivetException(
            SqlState.PROTOCOL_VIOLATION,
            "a batch of load %d has the invalid row count %d"
                .formatted(request.loadId(), rowCount));
      }
      addBatch(
          openLoad(request.loadId()),
          bucket,
          new StagedBatch(request.writerId(), request.sequence(), rowCount, bytes));
    }
  }

  void addBatch(StagedLoad load, int bucket, StagedBatch batch) {
    load.addBatch(bucket, batch);
    if (isOverLimit()) {
      findLargestLoad().ifPresent(largest -> largest.spillIf(this::isOverLimit));
    }
  }

  /** Discards a load's rows, and refuses those that are still in transit. */
  void closeLoad(long loadId) {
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

  synchronized List<Long> listLoadIds() {
    return List.copyOf(loads.keySet());
  }

  private boolean isOverLimit() {
    long limitBytes = memory.getSizing().getStagingBytes();
    return stagedBytes.get() > (isPoolFull ? Math.min(MIN_SPILL_BYTES, limitBytes) : limitBytes);
  }

  private synchronized Optional<StagedLoad> findLargestLoad() {
    return loads.values().stream().max(Comparator.comparingLong(StagedLoad::getMemoryBytes));
  }

  private void addStagedBytes(long bytes) {
    stagedBytes.addAndGet(bytes);
    isPoolFull = !memory.addBytes(bytes);
  }
}
