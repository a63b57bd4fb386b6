package dev.trivet.execution.aggregation;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.BatchSizes;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.Vector;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.OperatorContext;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The groups of an aggregate, each call's state for them, and the memory that they take. */
final class GroupStates implements AutoCloseable {
  private final int[] keyIndexes;
  private final int maxGroupCount;
  private final OperatorContext context;
  private final MemoryReservation memory;
  private final GroupTable table;
  private final Aggregator[] aggregators;
  private final BatchGatherer gatherer;
  private final BatchGatherer keyGatherer;
  private final KeyRuns keyRuns = new KeyRuns();
  private final boolean hasStringResults;
  private int capacity;
  private int[] rowNumbers = new int[0];

  GroupStates(
      PlanNode.Aggregate node, List<Field> fields, int maxGroupCount, OperatorContext context) {
    this.maxGroupCount = maxGroupCount;
    this.context = context;
    List<Column> input = node.input().outputs();
    keyIndexes = Column.findIndexes(node.keys(), input);
    hasStringResults = node.calls().stream().anyMatch(call -> call.output().type().isString());
    memory = context.createReservation();
    table = new GroupTable(Arrays.stream(keyIndexes).mapToObj(fields::get).toList());
    gatherer = new BatchGatherer(fields.size());
    keyGatherer = new BatchGatherer(keyIndexes.length);
    aggregators =
        node.calls().stream()
            .map(
                call ->
                    AggregateFunctions.needsAllRows(call.function())
                        ? new SortingAggregator(call, input, context)
                        : Accumulators.create(call, input))
            .toArray(Aggregator[]::new);
  }

  int getGroupCount() {
    return table.getGroupCount();
  }

  boolean isDirect() {
    return table.isDirect();
  }

  boolean hasExactTags() {
    return table.hasExactTags();
  }

  boolean hasMaxKeyBytes() {
    return table.getStringBytes() >= context.getMaxBufferStringBytes();
  }

  long getReservedBytes() {
    return memory.getBytes();
  }

  /** Adds the only group of an aggregate without keys, which exists even if no row does. */
  void addGlobalGroup() {
    ensureCapacity(1);
    table.findOrAdd(new Batch(1));
  }

  /** Returns whether there is memory for {@code rowCount} more groups. An empty table has it. */
  boolean tryReserve(int rowCount) {
    return tryReserve(rowCount, 0);
  }

  /** Like the one-argument form, with {@code extraBytes} beyond the size of the groups. */
  boolean tryReserve(int rowCount, long extraBytes) {
    if (getGroupCount() == 0) {
      return true;
    }
    int neededCapacity = table.getNeededCapacity(rowCount);
    long retainedBytes = getRetainedBytes();
    long bytes = retainedBytes;
    if (neededCapacity > capacity) {
      int newCapacity = roundUpToPowerOfTwo(neededCapacity);
      int factor = newCapacity / capacity;
      bytes = bytes * factor + table.getIndexExcessBytes(newCapacity, factor);
    }
    bytes = Math.max(bytes, retainedBytes + table.getGrowthBytes()) + extraBytes;
    return neededCapacity <= maxGroupCount
        && !hasMaxKeyBytes()
        && (bytes <= memory.getBytes() || memory.tryResize(bytes));
  }

  /** Returns by how much the states can grow, with those of {@code rowCount} more rows. */
  long getMaxGrowthBytes(int rowCount) {
    long groupCount = (long) getGroupCount() + (keyIndexes.length == 0 ? 0 : rowCount);
    long bytes = 0;
    for (Aggregator aggregator : aggregators) {
      bytes += aggregator.getMaxGrowthBytes(groupCount);
    }
    return bytes;
  }

  /** Partitions the hash table, once. Returns false if the keys index an array instead. */
  boolean tryPartition() {
    return table.tryPartition();
  }

  /** Returns the tag of each row's key, valid until the next call of any method. */
  long[] computeTags(Batch batch) {
    return table.computeTags(table.pack(batch.selectColumns(keyIndexes)));
  }

  /** Returns each row's group, in an array that is valid until the next call. */
  int[] add(Batch batch) {
    ensureCapacity(table.getNeededCapacity(batch.rowCount()));
    int[] groups = table.findOrAdd(batch.selectColumns(keyIndexes));
    accumulate(batch, groups);
    return groups;
  }

  /** Aggregates the rows of existing groups, and returns the others until the next call. */
  Batch addToExistingGroups(Batch batch) {
    int[] groups = table.find(batch.selectColumns(keyIndexes));
    int[] rows = new int[batch.rowCount()];
    int[] otherRows = new int[batch.rowCount()];
    int count = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      int group = groups[row];
      rows[count] = row;
      groups[count] = group;
      otherRows[row - count] = row;
      count += group == GroupIndex.ABSENT ? 0 : 1;
    }
    if (count > 0) {
      // States of variable size, such as the maximum of a string, can still grow.
      long previousBytes = getRetainedBytes() + getMaxGrowthBytes(0);
      accumulate(gatherer.filter(batch, rows, count), groups);
      long growth = getRetainedBytes() + getMaxGrowthBytes(0) - previousBytes;
      if (growth != 0) {
        memory.resize(Math.max(0, memory.getBytes() + growth));
      }
    }
    return gatherer.filter(batch, otherRows, batch.rowCount() - count);
  }

  /** Returns each row as a group of its own. There must be no groups. */
  Batch convertRows(Batch batch) {
    int rowCount = batch.rowCount();
    ensureCapacity(rowCount);
    if (rowNumbers.length < rowCount) {
      rowNumbers = IntStream.range(0, rowCount).toArray();
    }
    accumulate(batch, rowNumbers);
    Batch output = appendResults(batch.selectColumns(keyIndexes), 0);
    resetAggregators(rowCount);
    return output;
  }

  /**
   * Returns each run of adjacent rows with equal keys as a group. There must be no groups, and
   * {@link #hasExactTags} must hold.
   */
  Batch combineRuns(Batch batch) {
    int runCount = keyRuns.findRuns(computeTags(batch), batch.rowCount());
    ensureCapacity(runCount);
    accumulate(batch, keyRuns.getRunNumbers());
    Batch keys =
        keyGatherer.gather(batch.selectColumns(keyIndexes), keyRuns.getFirstRows(), runCount);
    Batch output = appendResults(keys, 0);
    resetAggregators(runCount);
    return output;
  }

  /** Pushes all groups into {@code sink}, without finishing it. */
  void emit(BatchSink sink) {
    int groupCount = getGroupCount();
    Batch keys = table.getStoredKeys();
    boolean limitsBytes =
        hasStringResults || BatchSizes.getMaxStringBytes(keys) > Batch.MAX_STRING_BYTES;
    for (int start = 0, end; start < groupCount && sink.needsInput(); start = end) {
      context.checkpoint();
      end = Math.min(groupCount, start + context.getBatchRowCount());
      if (limitsBytes) {
        end = BatchSizes.findEnd(group -> getOutputBytes(keys, group), start, end);
      }
      sink.accept(appendResults(table.getKeys(start, end), start));
    }
  }

  /** Returns whether {@link #clear} is possible, and leaves one unpartitioned table. */
  boolean isReusable() {
    return !table.isPartitioned()
        && Arrays.stream(aggregators).allMatch(Accumulator.class::isInstance);
  }

  /** Removes all groups and keeps the capacity. */
  void clear() {
    resetAggregators(getGroupCount());
    table.clear();
  }

  @Override
  public void close() {
    for (Aggregator aggregator : aggregators) {
      aggregator.close();
    }
    memory.close();
  }

  private long getOutputBytes(Batch keys, int group) {
    long bytes = BatchSizes.getStringBytes(keys, group);
    for (Aggregator aggregator : aggregators) {
      bytes += aggregator.getResultBytes(group);
    }
    return bytes;
  }

  private void accumulate(Batch batch, int[] groups) {
    for (Aggregator aggregator : aggregators) {
      aggregator.add(batch, groups);
    }
  }

  private void resetAggregators(int groupCount) {
    for (Aggregator aggregator : aggregators) {
      aggregator.reset(0, groupCount);
    }
  }

  private Batch appendResults(Batch keys, int firstGroup) {
    Vector[] columns =
        Arrays.copyOf(keys.columns(), keyIndexes.length + aggregators.length, Vector[].class);
    for (int i = 0; i < aggregators.length; i++) {
      columns[keyIndexes.length + i] =
          aggregators[i].emit(firstGroup, firstGroup + keys.rowCount());
    }
    return new Batch(keys.rowCount(), columns);
  }

  private void ensureCapacity(int neededCapacity) {
    if (neededCapacity <= capacity) {
      return;
    }
    capacity = roundUpToPowerOfTwo(neededCapacity);
    table.grow(capacity);
    for (Aggregator aggregator : aggregators) {
      aggregator.grow(capacity);
    }
    // The next doubling asks for twice the retained bytes, and the array must not make it spill.
    table.trySparseArray(
        capacity,
        bytes -> memory.tryResize(Math.max(memory.getBytes(), 2 * (getRetainedBytes() + bytes))));
    if (getRetainedBytes() > memory.getBytes()) {
      memory.resize(getRetainedBytes());
    }
  }

  private long getRetainedBytes() {
    long bytes = table.getRetainedBytes();
    for (Aggregator aggregator : aggregators) {
      bytes += aggregator.getRetainedBytes();
    }
    return bytes;
  }

  private static int roundUpToPowerOfTwo(int value) {
    return Integer.highestOneBit(2 * value - 1);
  }
}
