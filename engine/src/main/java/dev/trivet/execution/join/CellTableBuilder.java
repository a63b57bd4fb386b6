package dev.trivet.execution.join;

import dev.trivet.execution.LaneTeam;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.plan.RuntimeChoices;
import dev.trivet.plan.RuntimeChoices.Choice;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Builds a {@link CellTable}. Each lane stores the rows of a range of codes at a time. */
final class CellTableBuilder {
  /** A table of this size fits the first-level cache, and may be arbitrarily sparse. */
  private static final int MAX_SPARSE_BYTES = 32 << 10;

  private static final int MAX_FORCED_SPARSE_BYTES = 4 << 20;

  private final JoinSpec spec;
  private final BuildInput input;
  private final LaneTeam team;
  private final MemoryReservation memory;
  private volatile boolean hasDuplicates;
  private volatile boolean isClustered;

  private CellTableBuilder(
      JoinSpec spec, BuildInput input, LaneTeam team, MemoryReservation memory) {
    this.spec = spec;
    this.input = input;
    this.team = team;
    this.memory = memory;
    hasDuplicates = input.codeRange() < input.rowCount();
  }

  /**
   * Consumes {@code input}, or returns null and leaves its rows there if their codes are clustered
   * or have duplicates that matter, or if {@code memory} cannot hold the table beside them. The
   * caller leads {@code team}.
   */
  static @Nullable CellTable tryBuild(
      JoinSpec spec,
      BuildInput input,
      LaneTeam team,
      MemoryReservation memory,
      RuntimeChoices choices) {
    CellTableBuilder builder = new CellTableBuilder(spec, input, team, memory);
    CellTable table = null;
    if (builder.isUsable()
        && choices.allows(Choice.ARRAY_TABLES)
        && !choices.forces(Choice.COMPACT_TABLES)) {
      table =
          builder.tryBuildArray(
              choices.forces(Choice.ARRAY_TABLES) ? MAX_FORCED_SPARSE_BYTES : MAX_SPARSE_BYTES);
    }
    if (table == null && builder.isUsable() && choices.allows(Choice.COMPACT_TABLES)) {
      table = builder.tryBuildWithDirectory();
    }
    if (table != null) {
      input.chunks().forEach(RowChunk::recycle);
      input.chunks().clear();
      (table.directory() == null ? Choice.ARRAY_TABLES : Choice.COMPACT_TABLES).recordUse();
    }
    return table;
  }

  private @Nullable CellTable tryBuildArray(int maxSparseBytes) {
    CellPages cells = tryAllocate(new CellFormat(spec, 0), input.codeRange(), 0, maxSparseBytes);
    if (cells == null) {
      return null;
    }
    storePartitions(
        new SlotFunction.Direct(input.minimumCode(), input.codeRange(), 0),
        partitions -> createArrayTask(cells, partitions));
    return createTable(cells, null);
  }

  private IntConsumer createArrayTask(CellPages cells, SlotPartitions partitions) {
    long[] codes = new long[Math.min(input.rowCount(), RowChunk.WORD_CAPACITY)];
    int[] addresses = new int[codes.length];
    CellWriter writer = new CellWriter(cells, codes.length);
    return partition -> {
      for (RowChunk chunk : partitions.getChunks(partition)) {
        if (!isUsable()) {
          return;
        }
        TimeSlice.checkpoint();
        chunk.readCodes(spec.codeMask, codes);
        cells.computeAddresses(codes, input.minimumCode(), chunk.rowCount, addresses);
        writer.prefetchCells(addresses, chunk.rowCount);
        if (writer.storeRows(chunk, addresses)) {
          hasDuplicates = true;
        }
      }
    };
  }

  private @Nullable CellTable tryBuildWithDirectory() {
    SlotFunction function =
        new SlotChooser(spec, input.rowCount(), input.minimumCode(), input.codeRange())
            .chooseOrderedFunction(input.chunks());
    if (function == null) {
      return null;
    }
    int tagBits = function instanceof SlotFunction.Scaled scaled ? scaled.shift() : 0;
    boolean hasCells = tagBits > 0 || !spec.payloadColumns.isEmpty();
    CellPages cells =
        tryAllocate(
            new CellFormat(spec, tagBits),
            hasCells ? input.rowCount() : 0,
            CellDirectory.getBytes(function),
            2 * MAX_SPARSE_BYTES);
    if (cells == null) {
      return null;
    }
    WordPages entries =
        new WordPages(RankDirectory.getEntryCount(function), 1, input.strings().maxPageBytes);
    CellDirectory directory = new CellDirectory(function, entries, hasCells);
    storePartitions(function, partitions -> createDirectoryTask(directory, cells, partitions));
    return createTable(cells, directory);
  }

  private IntConsumer createDirectoryTask(
      CellDirectory directory, CellPages cells, SlotPartitions partitions) {
    int[] firstRows = partitions.computeFirstRows();
    CellPartitionBuilder builder =
        new CellPartitionBuilder(spec, directory, cells, partitions.entryCount(), input.rowCount());
    return partition -> {
      int rowCount = firstRows[partition + 1] - firstRows[partition];
      if (isUsable()
          && !builder.tryStorePartition(
              partition, partitions.getChunks(partition), firstRows[partition], rowCount)) {
        isClustered = true;
      }
      if (builder.hasDuplicates()) {
        hasDuplicates = true;
      }
    };
  }

  /** Returns null if the table would be larger than a {@link JoinTable}, or memory is short. */
  private @Nullable CellPages tryAllocate(
      CellFormat format, long cellCount, long directoryBytes, int maxSparseBytes) {
    if (cellCount > CellPages.MAX_TOTAL_BYTES / format.cellBytes) {
      return null;
    }
    long tableBytes = cellCount * format.cellBytes + directoryBytes;
    long rowCount = input.rowCount();
    long wordCount = rowCount * spec.wordCount;
    long inputBytes =
        (wordCount + SlotPartitions.getUnusedWordCount(wordCount, team.getLaneCount()))
            * Long.BYTES;
    return tableBytes <= Math.max(maxSparseBytes, rowCount * spec.getFixedRowBytes())
            && memory.tryResizeBriefly(Math.max(memory.getBytes(), inputBytes + tableBytes))
        ? new CellPages(format, (int) cellCount, input.strings().maxPageBytes, team)
        : null;
  }

  /** Passes each partition's index to a lane's task, and leaves the rows in the input. */
  private void storePartitions(
      SlotFunction function, Function<SlotPartitions, IntConsumer> taskFactory) {
    SlotPartitions partitions = SlotPartitions.partitionRows(spec, input, function, team, () -> {});
    team.forEachIndex(partitions.getPartitionCount(), () -> taskFactory.apply(partitions));
    partitions.returnRows(input);
  }

  private @Nullable CellTable createTable(CellPages cells, @Nullable CellDirectory directory) {
    return isUsable()
        ? new CellTable(spec, cells, input.minimumCode(), directory, !hasDuplicates)
        : null;
  }

  private boolean isUsable() {
    return spec.allowsLookup && !isClustered && (!hasDuplicates || spec.ignoresDuplicates);
  }
}
