package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.LongVector;
import dev.trivet.execution.LaneTeam;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.OperatorContext;
import dev.trivet.execution.SpillFile;
import dev.trivet.execution.SpillPartitions;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Collects the packed build rows of all lanes, and evicts hash partitions while the rest does not
 * fit. Each lane's rows have a lock, so that any lane can evict those of one that awaits input.
 */
final class HybridBuild {
  static final int PARTITION_COUNT = 8;

  /** The buffers with which one lane spills all partitions. */
  private static final long SPILL_BUFFER_BYTES = (long) PARTITION_COUNT * SpillFile.BUFFER_BYTES;

  private final JoinSpec spec;
  private final OperatorContext context;
  private final LaneTeam team;
  private final int depth;
  private final MemoryReservation memory;
  private final SpillPartitions spilled;
  private final List<Lane> lanes;
  private final AtomicInteger residentCount = new AtomicInteger(PARTITION_COUNT);
  private final AtomicLong tableBytes = new AtomicLong();
  private final AtomicLong rowCount = new AtomicLong();

  HybridBuild(JoinSpec spec, OperatorContext context, LaneTeam team, int depth) {
    this.spec = spec;
    this.context = context;
    this.team = team;
    this.depth = depth;
    memory = context.createReservation();
    spilled =
        new SpillPartitions(context, spec.buildLayout.getPackedTypes(), PARTITION_COUNT, depth);
    lanes =
        BuildRows.createForLanes(spec, context, team.getLaneCount()).stream()
            .map(Lane::new)
            .toList();
  }

  /** Adds rows that are packed with their codes. */
  void addRows(int lane, Batch packed) {
    rowCount.addAndGet(packed.rowCount());
    lanes.get(lane).addRows(packed);
    while (!tryReserveTable()) {
      // A lane that fails during an eviction never reports its bytes, so only this ends the loop.
      context.checkpoint();
      // Another lane may have begun an eviction that will release enough.
      int count = residentCount.get();
      for (int i = 0; i < lanes.size(); i++) {
        lanes.get((lane + i) % lanes.size()).applyEvictions();
      }
      if (count > 0 && !tryReserveTable()) {
        residentCount.compareAndSet(count, count - 1);
      }
    }
  }

  /** Builds the table, as the team's leader. */
  BuildSide buildSide() {
    applyAllEvictions();
    // With no partition left, no row is resident and the resize to zero succeeds.
    while (!memory.tryResizeBriefly(TableBuilder.getPeakBytes(spec, getResidentRows()))) {
      residentCount.decrementAndGet();
      applyAllEvictions();
    }
    spilled.finish();
    BuildInput input = BuildInput.takeRows(spec, getResidentRows());
    BuildTable table = CellTableBuilder.tryBuild(spec, input, team, memory, context.getChoices());
    if (table == null) {
      table = TableBuilder.build(spec, input, team);
    }
    memory.resize(table.getRetainedBytes());
    return new BuildSide(table, memory, spilled, residentCount.get(), depth, rowCount.get());
  }

  private void applyAllEvictions() {
    if (residentCount.get() < PARTITION_COUNT) {
      team.runOnAllLanes(lane -> lanes.get(lane).applyEvictions());
    }
  }

  private List<BuildRows> getResidentRows() {
    return lanes.stream().map(lane -> lane.resident).toList();
  }

  /** A spilled partition has no planned limit: the earlier joins have released their memory. */
  private synchronized boolean tryReserveTable() {
    long bytes = tableBytes.get();
    return bytes <= spec.getMaxTableBytes()
        && (depth > 0 || bytes <= spec.join.maxResidentBytes())
        && (memory.tryResize(bytes) || tryReserveSmallTable(bytes));
  }

  /** Spilling such a table would free no memory, and would write the whole probe input. */
  private boolean tryReserveSmallTable(long bytes) {
    return bytes <= SPILL_BUFFER_BYTES
        && residentCount.get() == PARTITION_COUNT
        && memory.tryResizeInHeadroom(bytes);
  }

  private final class Lane {
    private BuildRows resident;
    private int appliedResidentCount = PARTITION_COUNT;
    private long reportedBytes;
    private @Nullable RowSpiller spiller;
    private long[] codes = new long[0];

    Lane(BuildRows resident) {
      this.resident = resident;
    }

    synchronized void addRows(Batch packed) {
      applyEvictions();
      distributeRows(packed);
      reportBytes();
    }

    synchronized void applyEvictions() {
      if (appliedResidentCount > residentCount.get()) {
        appliedResidentCount = residentCount.get();
        BuildRows previous = resident;
        resident = new BuildRows(spec, previous.stringPages);
        previous.drainRows(
            packed -> {
              context.checkpoint();
              distributeRows(packed);
            });
        reportBytes();
      }
    }

    private void reportBytes() {
      long bytes = resident.getTableBytes();
      tableBytes.addAndGet(bytes - reportedBytes);
      reportedBytes = bytes;
    }

    private void distributeRows(Batch packed) {
      if (appliedResidentCount == PARTITION_COUNT) {
        resident.add(packed);
        return;
      }
      if (spiller == null) {
        spiller = new RowSpiller(spilled, packed.columns().length);
      }
      if (codes.length < packed.rowCount()) {
        codes = new long[packed.rowCount()];
      }
      long[] firstWords = ((LongVector) packed.getColumn(0)).values();
      for (int row = 0; row < packed.rowCount(); row++) {
        codes[row] = firstWords[row] & spec.codeMask;
      }
      resident.add(spiller.spillRows(packed, packed, codes, appliedResidentCount));
    }
  }
}
