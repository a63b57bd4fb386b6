package dev.trivet.storage.scan;

import dev.trivet.io.IoAccount;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskRates;
import dev.trivet.storage.file.StripedFileReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Turns a scan's slices into long disk runs, and keeps as many queued as its budget allows.
 *
 * <p>A run starts at the first slice that the scan lacks and follows the file, over row groups and
 * buckets. So each column is read at its own pace: a narrow one in a single run, a wide one in
 * many. A run is split over buffers that are released one by one. The runs that a lane waits for
 * ignore the budget, so scans cannot block each other. Not thread-safe.
 */
final class ReadAhead {
  /** A scan of less than this fraction of a run delays no other, so its reads are served first. */
  private static final double SHORT_SCAN_RUN_FRACTION = 1.0 / 8;

  /**
   * The length of a run on each disk if seeks seem free. If that is wrong, these runs have several
   * transfers, from which the disk's meter can tell the seek time from the rate.
   */
  private static final double MIN_RUN_BUDGET_FRACTION = 1.0 / 64;

  private final ScanResources resources;
  private final int readOrder;
  private final IoAccount account;
  private final long maxGapBytes;
  private final long efficientRunBytes;

  /** In the order of need. Slices that an earlier run has taken are dropped at the head. */
  private final Deque<SliceRead> pendingSlices = new ArrayDeque<>();

  private final Set<BufferRead> reads = new LinkedHashSet<>();
  private long plannedBytes;
  private long heldBytes;

  /** The part of {@link #heldBytes} that a prefetched scan retains outside its buffers. */
  private long retainedBytes;

  private boolean isConsumed;
  private boolean hasDiskLag;

  ReadAhead(ScanResources resources, IoAccount account, int readOrder) {
    this.readOrder = readOrder;
    this.resources = resources;
    this.account = account;
    List<Disk> disks = resources.disks();
    DiskRates rates = disks.getFirst().getRates();
    for (Disk disk : disks) {
      rates = disk.getRates().getSeekBytes() > rates.getSeekBytes() ? disk.getRates() : rates;
    }
    // Each disk sees only its stripes of a gap or a run.
    maxGapBytes = rates.getSeekBytes() * disks.size();
    efficientRunBytes =
        Math.max(
                rates.getRequestBytes(),
                (long) (MIN_RUN_BUDGET_FRACTION * resources.buffers().getBudgetBytes()))
            * disks.size();
  }

  /** Adds the next row groups. No run extends beyond them. */
  void addRowGroups(List<RowGroupRead> rowGroups) {
    List<SliceRead> slices = new ArrayList<>();
    for (RowGroupRead rowGroup : rowGroups) {
      int previousCount = slices.size();
      for (SliceRead slice : rowGroup.slices) {
        if (slice.isPending) {
          slices.add(slice);
          plannedBytes += slice.length;
        }
      }
      divideBudget(slices.subList(previousCount, slices.size()));
    }
    SliceLinker.linkSuccessors(slices, maxGapBytes);
    pendingSlices.addAll(slices);
  }

  boolean hasPendingSlices() {
    while (!pendingSlices.isEmpty() && !pendingSlices.element().isPending) {
      pendingSlices.remove();
    }
    return !pendingSlices.isEmpty();
  }

  /** Starts the runs that {@code rowGroup} still lacks. */
  void requireRowGroup(RowGroupRead rowGroup, StripedFileReader files) {
    isConsumed = true;
    setRetainedBytes(0);
    for (SliceRead slice : rowGroup.slices) {
      if (slice.isPending) {
        startRun(slice, getRunBytes(slice), files);
      }
    }
  }

  /** Starts the next runs while they fit the budget. */
  void startRuns(StripedFileReader files) {
    startRuns(files, resources.buffers().getLimitBytes(heldBytes, isConsumed));
  }

  /** Starts the next run, and further ones while they fit the budget for prefetching. */
  void prefetchRuns(StripedFileReader files) {
    if (hasPendingSlices()) {
      startRun(pendingSlices.element(), getRunBytes(pendingSlices.element()), files);
    }
    startRuns(files, resources.buffers().getPrefetchLimitBytes(heldBytes));
  }

  /** Charges the budget for memory other than buffers, until a lane starts to read the scan. */
  void setRetainedBytes(long bytes) {
    if (bytes != retainedBytes) {
      setHeldBytes(heldBytes + bytes - retainedBytes);
      retainedBytes = bytes;
    }
  }

  private void startRuns(StripedFileReader files, long limitBytes) {
    while (hasPendingSlices()) {
      long runBytes = getRunBytes(pendingSlices.element());
      if (heldBytes + runBytes > limitBytes) {
        return;
      }
      startRun(pendingSlices.element(), runBytes, files);
    }
  }

  /** Releases the slices of a row group that is finished or no longer needed. */
  void releaseRowGroup(RowGroupRead rowGroup) {
    for (SliceRead slice : rowGroup.slices) {
      slice.isPending = false;
      BufferRead read = slice.getSource();
      if (read != null && read.releaseSlice() && reads.remove(read)) {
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
    pendingSlices.clear();
  }

  /**
   * Gives the budget to one run of each column and one more. The seeks per row are fewest if each
   * run's length follows the square root of its column's width.
   */
  private static void divideBudget(List<SliceRead> columns) {
    double sum = 0;
    double maximum = 1;
    for (SliceRead slice : columns) {
      sum += Math.sqrt(slice.length);
      maximum = Math.max(maximum, Math.sqrt(slice.length));
    }
    for (SliceRead slice : columns) {
      slice.budgetFraction = Math.sqrt(slice.length) / (sum + maximum);
    }
  }

  private long getRunBytes(SliceRead first) {
    long limitBytes = resources.buffers().getLimitBytes(heldBytes, true);
    return Math.max(
        first.length, Math.min(efficientRunBytes, (long) (first.budgetFraction * limitBytes)));
  }

  private void startRun(SliceRead first, long maxRunBytes, StripedFileReader files) {
    List<SliceRead> slices = new ArrayList<>();
    long runBytes = 0;
    long bufferBytes = 0;
    SliceRead next = first;
    do {
      if (!slices.isEmpty() && bufferBytes + next.length > resources.buffers().getMaxLength()) {
        startBuffer(slices, files);
        slices = new ArrayList<>();
        bufferBytes = 0;
      }
      slices.add(next);
      runBytes += next.length;
      bufferBytes += next.length;
      next = next.takeSuccessor();
    } while (next != null && next.isPending && runBytes + next.length <= maxRunBytes);
    startBuffer(slices, files);
  }

  private void startBuffer(List<SliceRead> slices, StripedFileReader files) {
    BufferRead read = new BufferRead(resources, slices, account);
    reads.add(read);
    setHeldBytes(heldBytes + read.length);
    boolean isShort = plannedBytes < SHORT_SCAN_RUN_FRACTION * efficientRunBytes;
    read.startRead(hasDiskLag ? null : files, isShort ? 0 : readOrder);
  }

  private void setHeldBytes(long bytes) {
    resources.buffers().changeHeldBytes(heldBytes, bytes);
    heldBytes = bytes;
  }
}
