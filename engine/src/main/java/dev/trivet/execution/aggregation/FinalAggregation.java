package dev.trivet.execution.aggregation;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.Field;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.OperatorContext;
import dev.trivet.execution.SpillFile;
import dev.trivet.execution.SpillPartitions;
import dev.trivet.execution.partition.PartitionSink;
import dev.trivet.plan.PlanNode;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate that emits each group once.
 *
 * <p>Once its table outgrows the processor's cache, its input goes through {@link PartitionBuffers}
 * for as long as there is memory for them. A table that grows further stops admitting groups, and
 * each partition then gets a table of its own.
 *
 * <p>When its memory runs out it admits no more groups. Rows of the admitted groups are still
 * aggregated, and all others are spilled by hash partition. Each partition is then aggregated in
 * the same way. Every level completes at least one batch of groups, so the recursion ends.
 */
final class FinalAggregation implements PartitionSink {
  /** The groups at which partitioning starts, in batches, so that small test batches reach it. */
  private static final int PARTITIONING_BATCH_COUNT = 64;

  /** Copying the arrays of more groups, in batches, would delay a garbage collection's start. */
  private static final int MAX_TABLE_BATCH_COUNT = 511;

  /** An empty table takes rows without a reservation, so it gets few if their states can grow. */
  private static final int MAX_UNRESERVED_ROW_COUNT = 64;

  private static final int MIN_SPILL_PARTITION_COUNT = 4;
  private static final int MAX_SPILL_PARTITION_COUNT = 32;

  private final PlanNode.Aggregate node;
  private final List<Field> fields;
  private final OperatorContext context;
  private final BatchSink downstream;
  private final int level;
  private @Nullable GroupStates states;

  /** By partition, the groups that {@link #states} was too large for. */
  private final Map<Integer, GroupStates> overflowStates = new TreeMap<>();

  private @Nullable SpillPartitions partitions;
  private SpillPartitions.@Nullable Writer spillWriter;
  private final MemoryReservation bufferMemory;
  private @Nullable PartitionBuffers buffers;

  /** False once the buffers are to be drained and dropped. */
  private boolean mayBuffer = true;

  private boolean areBuffersDropped;

  FinalAggregation(
      PlanNode.Aggregate node,
      List<Field> fields,
      OperatorContext context,
      BatchSink downstream,
      int level) {
    this.node = node;
    this.fields = fields;
    this.context = context;
    this.downstream = downstream;
    this.level = level;
    bufferMemory = context.createReservation();
  }

  @Override
  public void accept(Batch batch) {
    GroupStates groups = getStates();
    int batchRowCount = context.getBatchRowCount();
    if (buffers == null) {
      aggregate(groups, batch);
      if (mayBuffer
          && groups.getGroupCount() >= PARTITIONING_BATCH_COUNT * batchRowCount
          && groups.tryPartition()) {
        buffers = new PartitionBuffers(fields, batchRowCount, this::aggregatePartition);
      }
      return;
    }
    buffers.add(batch, groups.computeTags(batch));
    if (areBuffersDropped) {
      buffers.drain(1);
      return;
    }
    // About two rows for each group use every cache line of a partition several times.
    long groupCount = groups.getGroupCount();
    for (GroupStates overflow : overflowStates.values()) {
      groupCount += overflow.getGroupCount();
    }
    buffers.drain((int) Math.max(batchRowCount, 2 * groupCount / GroupIndex.PARTITION_COUNT));
    long bytes = buffers.getRetainedBytes();
    if (!mayBuffer || (bytes > bufferMemory.getBytes() && !bufferMemory.tryResize(bytes))) {
      dropBuffers();
    }
  }

  @Override
  public void endPartition() {
    if (states != null && states.isReusable() && partitions == null) {
      states.emit(downstream);
      states.clear();
      return;
    }
    emitGroups();
    partitions = null;
    spillWriter = null;
    buffers = null;
    mayBuffer = true;
    areBuffersDropped = false;
  }

  @Override
  public void finish() {
    emitGroups();
    downstream.finish();
  }

  @Override
  public boolean needsInput() {
    return downstream.needsInput();
  }

  private GroupStates getStates() {
    if (states == null) {
      states = new GroupStates(node, fields, GroupIndex.MAX_GROUP_COUNT, context);
      if (node.keys().isEmpty()) {
        states.addGlobalGroup();
      }
    }
    return states;
  }

  private void aggregatePartition(Batch batch, int partition) {
    context.checkpoint();
    GroupStates groups = getStates();
    if (groups.getGroupCount() <= MAX_TABLE_BATCH_COUNT * context.getBatchRowCount()
        && !groups.hasMaxKeyBytes()) {
      aggregate(groups, batch);
      return;
    }
    Batch otherRows = groups.addToExistingGroups(batch);
    if (otherRows.rowCount() > 0) {
      aggregate(
          overflowStates.computeIfAbsent(
              partition, _ -> new GroupStates(node, fields, GroupIndex.MAX_GROUP_COUNT, context)),
          otherRows);
    }
  }

  private void aggregate(GroupStates groups, Batch batch) {
    if (groups.getGroupCount() == 0
        && batch.rowCount() > MAX_UNRESERVED_ROW_COUNT
        && groups.getMaxGrowthBytes(batch.rowCount()) > 0) {
      BatchGatherer gatherer = new BatchGatherer(fields.size());
      aggregateRows(groups, gatherer.slice(batch, 0, MAX_UNRESERVED_ROW_COUNT));
      aggregateRows(groups, gatherer.slice(batch, MAX_UNRESERVED_ROW_COUNT, batch.rowCount()));
    } else {
      aggregateRows(groups, batch);
    }
  }

  private void aggregateRows(GroupStates groups, Batch batch) {
    if (partitions == null && !tryReserve(groups, batch.rowCount())) {
      // The write buffers take about an eighth of the table's memory. Half a request is enough.
      int bufferBytes = Math.max(SpillFile.BUFFER_BYTES, context.getSpillRequestBytes() / 2);
      long tableBytes =
          getStates().getReservedBytes()
              + overflowStates.values().stream().mapToLong(GroupStates::getReservedBytes).sum();
      long affordableCount = tableBytes / 8 / bufferBytes;
      int count = Math.clamp(affordableCount, MIN_SPILL_PARTITION_COUNT, MAX_SPILL_PARTITION_COUNT);
      partitions = new SpillPartitions(context, Field.getTypes(fields), count, level);
      spillWriter = partitions.openWriter();
    }
    if (spillWriter == null) {
      groups.add(batch);
    } else {
      Batch otherRows = groups.addToExistingGroups(batch);
      spillWriter.assignPartitions(groups.computeTags(otherRows), otherRows.rowCount());
      spillWriter.spillRows(otherRows, 0);
    }
  }

  /**
   * Groups take precedence over the buffers, which are dropped before the next input batch. Those
   * that still have rows stay charged until then.
   */
  private boolean tryReserve(GroupStates groups, int rowCount) {
    // A group in the table never spills, so its state's largest size is reserved in advance.
    long growthBytes = groups.getMaxGrowthBytes(rowCount);
    if (groups.tryReserve(rowCount, growthBytes)) {
      return true;
    }
    mayBuffer = false;
    if (buffers != null) {
      buffers.releaseEmptyBuffers();
      bufferMemory.resize(Math.min(bufferMemory.getBytes(), buffers.getRetainedBytes()));
    }
    return groups.tryReserve(rowCount, growthBytes);
  }

  private void dropBuffers() {
    mayBuffer = false;
    if (buffers != null) {
      buffers.drain(1);
      // Rows must still reach their partition's table, but no longer wait in the buffers.
      buffers =
          overflowStates.isEmpty()
              ? null
              : new PartitionBuffers(fields, context.getBatchRowCount(), this::aggregatePartition);
      areBuffersDropped = true;
    }
    bufferMemory.close();
  }

  private void emitGroups() {
    dropBuffers();
    List<SpillFile> files = partitions == null ? List.of() : partitions.finish();
    if (states != null || node.keys().isEmpty()) {
      try (GroupStates groups = getStates()) {
        groups.emit(downstream);
      }
      states = null;
    }
    for (Iterator<GroupStates> tables = overflowStates.values().iterator();
        tables.hasNext();
        tables.remove()) {
      try (GroupStates groups = tables.next()) {
        groups.emit(downstream);
      }
    }
    for (SpillFile file : files) {
      FinalAggregation partition =
          new FinalAggregation(node, fields, context, downstream, level + 1);
      try (file;
          BatchReader reader = file.openReader()) {
        reader.transferTo(partition);
      }
      partition.emitGroups();
    }
  }
}
