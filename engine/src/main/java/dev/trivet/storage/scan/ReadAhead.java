package dev.trivet.storage.scan;

import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskRates;
import dev.trivet.io.scheduling.IoAccount;
import dev.trivet.storage.file.StripedFileReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Turns a scan's chunk ranges into long disk runs, and keeps as many queued as its budget allows.
 *
 * <p>A run starts at the first chunk range that the scan lacks and follows the file, over row
 * groups and buckets. So each column is read at its own pace: a narrow one in a single run, a wide
 * one in many. A run is split over buffers that are released one by one. The runs that a lane waits
 * for ignore the budget, so scans cannot block each other. Not thread-safe.
 */
final class ReadAhead {
  private final ScanResources resources;
  private final IoAccount account;
  private final long maxGapBytes;
  private final long efficientRunBytes;

  /** In the order of need. Chunk ranges that an earlier run has taken are dropped at the head. */
  private final Deque<ChunkRangeRead> pendingChunkRanges = new ArrayDeque<>();

  private final Set<BufferRead> reads = new LinkedHashSet<>();
  private long heldBytes;
  private boolean isConsumed;
  private boolean hasDiskLag;

  ReadAhead(ScanResources resources, IoAccount account) {
    this.resources = resources;
    this.account = account;
    List<Disk> disks = resources.disks();
    DiskRates rates = disks.getFirst().getRates();
    for (Disk disk : disks) {
      rates = disk.getRates().getSeekBytes() > rates.getSeekBytes() ? disk.getRates() : rates;
    }
    // Each disk sees only its stripes of a gap or a run.
    maxGapBytes = rates.getSeekBytes() * disks.size();
    efficientRunBytes = (long) rates.getRequestBytes() * disks.size();
  }

  /** Adds the next row groups. No run extends beyond them. */
  void addRowGroups(List<RowGroupRead> rowGroups) {
    List<ChunkRangeRead> chunkRanges = new ArrayList<>();
    for (RowGroupRead rowGroup : rowGroups) {
      int previousCount = chunkRanges.size();
      for (ChunkRangeRead chunkRange : rowGroup.chunkRanges) {
        if (chunkRange.isPending) {
          chunkRanges.add(chunkRange);
        }
      }
      divideBudget(chunkRanges.subList(previousCount, chunkRanges.size()));
    }
    ChunkRangeLinker.linkSuccessors(chunkRanges, maxGapBytes);
    pendingChunkRanges.addAll(chunkRanges);
  }

  boolean hasPendingChunkRanges() {
    while (!pendingChunkRanges.isEmpty() && !pendingChunkRanges.element().isPending) {
      pendingChunkRanges.remove();
    }
    return !pendingChunkRanges.isEmpty();
  }

  /** Starts the runs that {@code rowGroup} still lacks. */
  void requireRowGroup(RowGroupRead rowGroup, StripedFileReader files) {
    isConsumed = true;
    for (ChunkRangeRead chunkRange : rowGroup.chunkRanges) {
      if (chunkRange.isPending) {
        startRun(chunkRange, getRunBytes(chunkRange), files);
      }
    }
  }

  /** Starts the next runs while they fit the budget. */
  void startRuns(StripedFileReader files) {
    long limitBytes = resources.buffers().getLimitBytes(heldBytes, isConsumed);
    while (hasPendingChunkRanges()) {
      long runBytes = getRunBytes(pendingChunkRanges.element());
      if (heldBytes + runBytes > limitBytes) {
        return;
      }
      startRun(pendingChunkRanges.element(), runBytes, files);
    }
  }

  /** Releases the chunk ranges of a row group that is finished or no longer needed. */
  void releaseRowGroup(RowGroupRead rowGroup) {
    for (ChunkRangeRead chunkRange : rowGroup.chunkRanges) {
      chunkRange.isPending = false;
      BufferRead read = chunkRange.getSource();
      if (read != null && read.releaseChunkRange() && reads.remove(read)) {
        setHeldBytes(heldBytes - read.length);
        read.close();
      }
    }
  }

  /** Reads what the disks have not delivered yet, and all later runs, from the other replicas. */
  void moveToReplicas() {
    hasDiskLag = true;
    reads.forEach(BufferRead::cancelLocalRead);
  }

  void close() {
    setHeldBytes(0);
    reads.forEach(BufferRead::close);
    reads.clear();
    pendingChunkRanges.clear();
  }

  /**
   * Gives the budget to one run of each column and one more. The seeks per row are fewest if each
   * run's length follows the square root of its column's width.
   */
  private static void divideBudget(List<ChunkRangeRead> columns) {
    double sum = 0;
    double maximum = 1;
    for (ChunkRangeRead chunkRange : columns) {
      sum += Math.sqrt(chunkRange.length);
      maximum = Math.max(maximum, Math.sqrt(chunkRange.length));
    }
    for (ChunkRangeRead chunkRange : columns) {
      chunkRange.budgetFraction = Math.sqrt(chunkRange.length) / (sum + maximum);
    }
  }

  private long getRunBytes(ChunkRangeRead first) {
    long limitBytes = resources.buffers().getLimitBytes(heldBytes, true);
    return Math.max(
        first.length, Math.min(efficientRunBytes, (long) (first.budgetFraction * limitBytes)));
  }

  private void startRun(ChunkRangeRead first, long maxRunBytes, StripedFileReader files) {
    List<ChunkRangeRead> chunkRanges = new ArrayList<>();
    long runBytes = 0;
    long bufferBytes = 0;
    ChunkRangeRead next = first;
    do {
      if (!chunkRanges.isEmpty()
          && bufferBytes + next.length > resources.buffers().getMaxLength()) {
        startBuffer(chunkRanges, files);
        chunkRanges = new ArrayList<>();
        bufferBytes = 0;
      }
      chunkRanges.add(next);
      runBytes += next.length;
      bufferBytes += next.length;
      next = next.takeSuccessor();
    } while (next != null && next.isPending && runBytes + next.length <= maxRunBytes);
    startBuffer(chunkRanges, files);
  }

  private void startBuffer(List<ChunkRangeRead> chunkRanges, StripedFileReader files) {
    BufferRead read = new BufferRead(resources, chunkRanges, account);
    reads.add(read);
    setHeldBytes(heldBytes + read.length);
    read.startRead(hasDiskLag ? null : files);
  }

  private void setHeldBytes(long bytes) {
    resources.buffers().changeHeldBytes(heldBytes, bytes);
    heldBytes = bytes;
  }
}
