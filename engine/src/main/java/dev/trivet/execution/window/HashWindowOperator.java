package dev.trivet.execution.window;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.BatchSizes;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.Vector;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.OperatorContext;
import dev.trivet.execution.aggregation.Accumulator;
import dev.trivet.execution.aggregation.GroupTable;
import dev.trivet.execution.partition.PartitionSink;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.RuntimeChoices.Choice;
import dev.trivet.plan.WindowCall;
import java.util.Arrays;
import java.util.List;

/**
 * A window of aggregates over whole partitions, which groups its rows and does not sort them. Rows
 * that outgrow the cache before {@link #endPartition} all go to a sorting operator.
 */
final class HashWindowOperator implements PartitionSink {
  private static final int MAX_BATCH_COUNT = 31;

  private final int[] keyIndexes;
  private final OperatorContext context;
  private final PartitionSink fallback;
  private final BatchSink downstream;
  private final MemoryReservation memory;
  private final GroupTable table;
  private final List<Accumulator> accumulators;
  private final BatchBuilder buffer;
  private final BatchBuilder slice;
  private final BatchGatherer resultGatherer;
  private int[] rowGroups = new int[0];
  private boolean usesFallback;

  /** {@code fallback} computes the same window into {@code downstream}. */
  HashWindowOperator(
      PlanNode.Window node,
      List<Field> fields,
      OperatorContext context,
      PartitionSink fallback,
      BatchSink downstream) {
    this.context = context;
    this.fallback = fallback;
    this.downstream = downstream;
    List<Column> columns = node.input().outputs();
    keyIndexes = Column.findIndexes(node.partitionKeys(), columns);
    memory = context.createReservation();
    table = new GroupTable(Arrays.stream(keyIndexes).mapToObj(fields::get).toList());
    accumulators =
        node.calls().stream()
            .map(call -> SlidingAggregate.createAccumulator(call, columns))
            .toList();
    buffer = new BatchBuilder(Field.getTypes(fields));
    slice = new BatchBuilder(Field.getTypes(fields));
    resultGatherer = new BatchGatherer(accumulators.size());
  }

  /** Without an order all rows are peers, so every RANGE frame is the whole partition. */
  static boolean canCompute(PlanNode.Window node) {
    return node.order().isEmpty()
        && node.calls().stream()
            .allMatch(
                call ->
                    !WindowFunctions.isWindowFunction(call.function())
                        && !call.output().type().isString()
                        && (call.frame().coversPartition()
                            || call.frame().unit() == WindowCall.FrameUnit.RANGE));
  }

  @Override
  public void accept(Batch batch) {
    if (!usesFallback && !tryReserve(batch)) {
      usesFallback = true;
      Batch rows = buffer.build();
      for (int start = 0; start < rows.rowCount(); start += context.getBatchRowCount()) {
        fallback.accept(sliceRows(rows, start));
      }
      clearRows();
    }
    if (usesFallback) {
      fallback.accept(batch);
    } else {
      addRows(batch);
    }
  }

  @Override
  public void endPartition() {
    if (usesFallback) {
      usesFallback = false;
      fallback.endPartition();
    } else if (buffer.getRowCount() > 0) {
      emitRows();
      clearRows();
    }
  }

  @Override
  public void finish() {
    endPartition();
    memory.close();
    fallback.finish();
  }

  @Override
  public boolean needsInput() {
    return downstream.needsInput();
  }

  /** Any array may double for {@code batch}. */
  private boolean tryReserve(Batch batch) {
    long bytes = buffer.getRetainedBytes() + table.getRetainedBytes();
    for (Accumulator accumulator : accumulators) {
      bytes += accumulator.getRetainedBytes();
    }
    return buffer.getRowCount() < MAX_BATCH_COUNT * context.getBatchRowCount()
        && buffer.getStringBytes() + BatchSizes.getMaxStringBytes(batch) <= Batch.MAX_STRING_BYTES
        && (2 * bytes <= memory.getBytes() || memory.tryResize(2 * bytes));
  }

  private void addRows(Batch batch) {
    int start = buffer.getRowCount();
    buffer.append(batch);
    if (rowGroups.length < buffer.getRowCount()) {
      int capacity = Math.max(buffer.getRowCount(), 2 * rowGroups.length);
      rowGroups = Arrays.copyOf(rowGroups, capacity);
      accumulators.forEach(accumulator -> accumulator.grow(capacity));
    }
    int[] groups = table.findOrAdd(batch.selectColumns(keyIndexes));
    System.arraycopy(groups, 0, rowGroups, start, batch.rowCount());
    accumulators.forEach(accumulator -> accumulator.add(batch, groups));
  }

  private void emitRows() {
    Choice.HASH_WINDOWS.recordUse();
    int groupCount = table.getGroupCount();
    Batch results =
        new Batch(
            groupCount,
            accumulators.stream()
                .map(accumulator -> accumulator.emit(0, groupCount))
                .toArray(Vector[]::new));
    Batch rows = buffer.build();
    int columnCount = rows.columns().length;
    for (int start = 0; start < rows.rowCount() && needsInput(); ) {
      context.checkpoint();
      Batch input = sliceRows(rows, start);
      int[] groups = Arrays.copyOfRange(rowGroups, start, start + input.rowCount());
      Vector[] values = resultGatherer.gather(results, groups, groups.length).columns();
      Vector[] columns = Arrays.copyOf(input.columns(), columnCount + values.length);
      System.arraycopy(values, 0, columns, columnCount, values.length);
      downstream.accept(new Batch(groups.length, columns));
      start += groups.length;
    }
  }

  private Batch sliceRows(Batch rows, int start) {
    slice.clear();
    slice.appendRange(rows, start, Math.min(rows.rowCount(), start + context.getBatchRowCount()));
    return slice.build();
  }

  private void clearRows() {
    accumulators.forEach(accumulator -> accumulator.reset(0, table.getGroupCount()));
    table.clear();
    buffer.clear();
  }
}
