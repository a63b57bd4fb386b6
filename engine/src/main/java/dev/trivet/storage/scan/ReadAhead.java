package dev.trivet.storage.scan;

import static java.util.Objects.requireNonNull;

import dev.trivet.io.IoAccount;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskRates;
import dev.trivet.storage.file.StripedFileReader;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns the slices of one or more scans into long disk runs, and keeps as many queued as its budget
 * allows.
 *
 * <p>A run starts at the first slice that the scan lacks and follows the file, over row groups and
 * buckets. So each column is read at its own pace: a narrow one in a single run, a wide one in
 * many. A run is split over buffers that are released one by one. The runs that a lane waits for
 * ignore the budget, so scans cannot block each other. Each scan keeps its own queue of pending
 * slices, in the order of need; those that an earlier run has taken are dropped at its head.
 */
public final class ReadAhead {
  /** A scan of less than this fraction of a run delays no other, so its reads are served first. */
  private static final double SHORT_SCAN_RUN_FRACTION = 1.0 / 8;

  /**
   * The length of a run on each disk if seeks seem free. If that is wrong, these runs have several
   * transfers, from which the disk's meter can tell the seek time from the rate.
   */
  private static final double MIN_RUN_BUDGET_FRACTION = 1.0 / 64;

  /** Runs end where the planned row groups do, so those cover several read-ahead budgets. */
  static final int HORIZON_BUDGET_COUNT = 4;

  /** The metadata of the planned row groups may take this fraction of the read-ahead budget. */
  static final double MAX_METADATA_FRACTION = 0.125;

  /**
   * If the budget allows it, a run lasts several turns of its disk, and reaches 98% of its rate.
   */
  private static final int SEEKS_PER_LONG_RUN = 40;

  private final ScanResources resources;
  private final IoAccount account;
  private final @Nullable SharedReads sharedReads;
  private final long maxGapBytes;
  private final long efficientRunBytes;
  private final RunDivider runDivider;

  /** The pending slices that a slice of a later row group may follow. */
  private final Set<SliceRead> lastSlices = new LinkedHashSet<>();

  private final Set<BufferRead> reads = new LinkedHashSet<>();
  private long plannedBytes;
  private long pendingBytes;
  private long heldBytes;

  /** The part of {@link #heldBytes} that scans without lanes retain outside the buffers. */
  private long retainedBytes;

  private boolean hasDiskLag;

  public ReadAhead(ScanResources resources, IoAccount account) {
    this(resources, account, null);
  }

  /** {@code sharedReads} is null unless other scans of the attempt read the same table. */
  public ReadAhead(ScanResources resources, IoAccount account, @Nullable SharedReads sharedReads) {
    this.sharedReads = sharedReads;
    this.resources = resources;
    this.account = account;
    List<Disk> disks = resources.disks();
    DiskRates rates = disks.getFirst().getRates();
    for (Disk disk : disks) {
      rates = disk.getRates().getSeekBytes() > rates.getSeekBytes() ? disk.getRates() : rates;
    }
    // Each disk sees only its stripes of a gap or a run.
    maxGapBytes = rates.getSeekBytes() * disks.size();
    long minRunBytes = (long) (MIN_RUN_BUDGET_FRACTION * resources.buffers().getBudgetBytes());
    long runBytes = Math.max(rates.getRequestBytes(), SEEKS_PER_LONG_RUN * rates.getSeekBytes());
    efficientRunBytes = Math.max(minRunBytes, runBytes) * disks.size();
    runDivider = new RunDivider(maxGapBytes);
  }

  /** Returns whether the row groups of another scan would make runs longer, and fit the budget. */
  public synchronized boolean acceptsRowGroups() {
    long budgetBytes = resources.buffers().getBudgetBytes();
    return pendingBytes > 0
        && pendingBytes < HORIZON_BUDGET_COUNT * budgetBytes
        && retainedBytes < MAX_METADATA_FRACTION * budgetBytes;
  }

  /** Adds the next row groups, and returns their pending slices. No run extends beyond them. */
  synchronized List<SliceRead> addRowGroups(List<RowGroupRead> rowGroups, ScanRequest request) {
    List<SliceRead> slices = new ArrayList<>();
    for (RowGroupRead rowGroup : rowGroups) {
      int previousCount = slices.size();
      for (SliceRead slice : rowGroup.slices) {
        if (slice.isPending) {
          slice.readOrder = request.readOrder();
          slices.add(slice);
          plannedBytes += slice.length;
          pendingBytes += slice.length;
        }
      }
      divideBudget(slices.subList(previousCount, slices.size()));
    }
    // A peer's cache has no seeks, and long runs would delay the first row group.
    if (!slices.isEmpty() && !request.access().readsPeerCache()) {
      List<SliceRead> linkedSlices = new ArrayList<>(lastSlices);
      linkedSlices.addAll(slices);
      SliceLinker.linkSuccessors(linkedSlices, maxGapBytes);
      lastSlices.clear();
      for (SliceRead slice : slices) {
        if (slice.successor == null) {
          lastSlices.add(slice);
        }
      }
    }
    return slices;
  }

  synchronized boolean hasPendingSlices(Deque<SliceRead> slices) {
    while (!slices.isEmpty() && !slices.element().isPending) {
      slices.remove();
    }
    return !slices.isEmpty();
  }

  /** Starts the runs that {@code rowGroup} still lacks. */
  synchronized void requireRowGroup(RowGroupRead rowGroup, StripedFileReader files) {
    for (SliceRead slice : rowGroup.slices) {
      if (slice.isPending) {
        startRun(slice, getRunBytes(slice), files);
      }
    }
  }

  /**
   * Starts the next runs of {@code slices} while they fit the budget.
   *
   * @param isConsumed whether a lane has started to read their scan
   */
  synchronized void startRuns(
      Deque<SliceRead> slices, boolean isConsumed, StripedFileReader files) {
    fillBudget(slices, resources.buffers().getLimitBytes(heldBytes, isConsumed), files);
  }

  /** Starts the next run, and further ones while they fit the budget for prefetching. */
  synchronized void prefetchRuns(Deque<SliceRead> slices, StripedFileReader files) {
    if (hasPendingSlices(slices)) {
      startRun(slices.element(), getRunBytes(slices.element()), files);
    }
    fillBudget(slices, resources.buffers().getPrefetchLimitBytes(heldBytes), files);
  }

  /** Charges the budget for memory other than buffers; {@code bytes} is negative for a release. */
  synchronized void addRetainedBytes(long bytes) {
    retainedBytes += bytes;
    setHeldBytes(heldBytes + bytes);
  }

  /** Releases the slices of a row group that is finished or no longer needed. */
  synchronized void releaseRowGroup(RowGroupRead rowGroup) {
    for (SliceRead slice : rowGroup.slices) {
      if (slice.isPending) {
        takeSlice(slice);
      }
      slice.releaseSharedCopy();
      BufferRead read = slice.getSource();
      if (read != null && read.releaseSlice() && reads.remove(read)) {
        setHeldBytes(heldBytes - read.length);
        read.close();
      }
    }
  }

  /** Reads what the disks have not delivered yet, and all later runs, from the other replicas. */
  synchronized void moveToReplicas() {
    hasDiskLag = true;
    reads.forEach(BufferRead::cancelLocalRead);
  }

  private void fillBudget(Deque<SliceRead> slices, long limitBytes, StripedFileReader files) {
    while (hasPendingSlices(slices)) {
      long runBytes = getRunBytes(slices.element());
      if (heldBytes + runBytes > limitBytes) {
        return;
      }
      startRun(slices.element(), runBytes, files);
    }
  }

  /** Ends the pending state of {@code slice}, and returns its successor. */
  private @Nullable SliceRead takeSlice(SliceRead slice) {
    pendingBytes -= slice.length;
    lastSlices.remove(slice);
    return slice.takeSuccessor();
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

  /** Two scans that start a run at once must not both miss the other's copies. */
  private void startRun(SliceRead first, long maxRunBytes, StripedFileReader files) {
    Object lock = sharedReads == null ? this : sharedReads;
    synchronized (lock) {
      claimOrReadSlices(first, maxRunBytes, files);
    }
  }

  private void claimOrReadSlices(SliceRead first, long maxRunBytes, StripedFileReader files) {
    List<SliceRead> slices = new ArrayList<>();
    long runBytes = 0;
    long bufferBytes = 0;
    boolean isRemote = runDivider.isRemoteRun(first);
    StripedFileReader source = isRemote ? null : files;
    SliceRead next = first;
    do {
      if (!tryClaimCopy(next)) {
        if (!slices.isEmpty() && bufferBytes + next.length > resources.buffers().getMaxLength()) {
          startBuffer(slices, first.readOrder, source);
          slices = new ArrayList<>();
          bufferBytes = 0;
        }
        slices.add(next);
        bufferBytes += next.length;
        runDivider.recordSlice(next, isRemote);
      }
      runBytes += next.length;
      next = takeSlice(next);
    } while (next != null
        && next.isPending
        && runBytes + next.length <= maxRunBytes
        && (!isRemote || next.section.equals(first.section)));
    if (!slices.isEmpty()) {
      startBuffer(slices, first.readOrder, source);
    }
  }

  private boolean tryClaimCopy(SliceRead slice) {
    SharedReads.Copy copy = sharedReads == null ? null : sharedReads.claimCopy(slice);
    if (copy != null) {
      slice.setSharedCopy(copy, () -> startUnsharedRead(slice));
    }
    return copy != null;
  }

  private synchronized BufferRead startUnsharedRead(SliceRead slice) {
    try (StripedFileReader files = new StripedFileReader()) {
      startBuffer(List.of(slice), slice.readOrder, files);
    }
    return requireNonNull(slice.getSource());
  }

  /** Without {@code files}, it reads from the other replicas. */
  private void startBuffer(
      List<SliceRead> slices, int readOrder, @Nullable StripedFileReader files) {
    BufferRead read = new BufferRead(resources, slices, account);
    reads.add(read);
    setHeldBytes(heldBytes + read.length);
    boolean isShort = plannedBytes < SHORT_SCAN_RUN_FRACTION * efficientRunBytes;
    read.startRead(hasDiskLag ? null : files, isShort ? 0 : readOrder, sharedReads);
  }

  private void setHeldBytes(long bytes) {
    resources.buffers().changeHeldBytes(heldBytes, bytes);
    heldBytes = bytes;
  }
}
