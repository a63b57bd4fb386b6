package dev.trivet.execution.aggregation;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.RowLayout;
import dev.trivet.execution.OperatorContext;
import dev.trivet.execution.partition.PartialInput;
import dev.trivet.execution.partition.PartitionSink;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.RuntimeChoices.Choice;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate that may emit a group several times, and therefore never outgrows the cache.
 *
 * <p>Its table is flushed early if the older groups get no more rows, as with clustered keys. Once
 * it is full, later rows are buffered and aggregated by partition. If even that would combine few
 * of them, they bypass the table for a while.
 */
final class PartialAggregation implements BatchSink {
  /** With one more batch, this many batches of groups take a small part of a core's cache. */
  private static final int SMALL_TABLE_BATCH_COUNT = 3;

  /** Beyond this many batches of groups, cache misses cost more than partitioning does. */
  private static final int FULL_TABLE_BATCH_COUNT = 31;

  /** The same if the keys index an array, or if partitioning would copy strings. */
  private static final int FULL_ARRAY_BATCH_COUNT = 127;

  /** With more rows for each group of a full table, the output costs less than partitioning. */
  private static final int MAX_PARTITIONED_REDUCTION = 12;

  private static final int MAX_PARTITIONED_STRING_REDUCTION = 2;

  /** A full table's rows for each group, if random keys are as many as a buffer's rows. */
  private static final double MIN_PARTITIONED_REDUCTION = 1.005;

  /** If a group has no more runs of adjacent rows, each run becomes a group without a lookup. */
  private static final double MAX_RUNS_PER_GROUP = 1.125;

  private final PlanNode.Aggregate node;
  private final List<Field> fields;
  private final OperatorContext context;
  private final BatchSink downstream;
  private final HotKeySample sample = new HotKeySample();
  private final Table table;
  private final boolean hasStrings;
  private @Nullable PartialInput buffer;
  private boolean hasHotKey;
  private boolean combinesRuns;

  /** The next rows, which bypass the table or, if a key is hot, use a small one. */
  private long unreducedRowCount;

  PartialAggregation(
      PlanNode.Aggregate node, List<Field> fields, OperatorContext context, BatchSink downstream) {
    this.node = node;
    this.fields = fields;
    this.context = context;
    this.downstream = downstream;
    table = new Table();
    hasStrings = !fields.stream().allMatch(RowLayout::isPacked);
  }

  @Override
  public void accept(Batch batch) {
    if (unreducedRowCount > 0) {
      passRows(batch);
    } else if (combinesRuns) {
      Batch runs = table.states.combineRuns(batch);
      combinesRuns =
          (runs.rowCount() - 1) * HotKeySample.MIN_CLUSTER_ROW_COUNT <= 2 * batch.rowCount();
      downstream.accept(runs);
    } else if (buffer == null) {
      aggregateRows(batch);
    } else if (!buffer.addRows(batch)) {
      long rowCount = buffer.getRowCount();
      long previousGroupCount = table.emittedGroupCount;
      buffer.readPartitions(table);
      long groupCount = table.emittedGroupCount - previousGroupCount;
      chooseMode(rowCount >= groupCount * ReductionPolicy.MIN_REDUCTION, rowCount);
    }
  }

  @Override
  public void finish() {
    if (buffer != null) {
      buffer.readPartitions(table);
      buffer = null;
    }
    table.finish();
  }

  @Override
  public boolean needsInput() {
    return downstream.needsInput();
  }

  private void passRows(Batch batch) {
    unreducedRowCount -= batch.rowCount();
    if (!hasHotKey) {
      downstream.accept(table.states.convertRows(batch));
      return;
    }
    table.accept(batch);
    if (unreducedRowCount <= 0 || hasGroups(SMALL_TABLE_BATCH_COUNT)) {
      table.endPartition();
    }
  }

  private void aggregateRows(Batch batch) {
    int previousGroupCount = table.states.getGroupCount();
    int[] groups = table.states.add(batch);
    sample.addRows(groups, batch.rowCount());
    long rowCount = sample.getRowCount();
    double reduction = (double) rowCount / table.states.getGroupCount();
    boolean isFull =
        hasGroups(
            table.states.isDirect() || hasStrings
                ? FULL_ARRAY_BATCH_COUNT
                : FULL_TABLE_BATCH_COUNT);
    boolean isReducing = reduction >= ReductionPolicy.MIN_REDUCTION;
    boolean hasStaleGroups =
        table.states.getGroupCount() > previousGroupCount
            && hasGroups(SMALL_TABLE_BATCH_COUNT)
            && sample.isClustered(table.states.getGroupCount());
    if (!isFull && !hasStaleGroups && table.states.tryReserve(context.getBatchRowCount())) {
      return;
    }
    combinesRuns =
        hasStaleGroups
            && table.states.hasExactTags()
            && countRuns(groups, batch)
                <= MAX_RUNS_PER_GROUP * (table.states.getGroupCount() - previousGroupCount) + 1;
    table.endPartition();
    int maxReduction = hasStrings ? MAX_PARTITIONED_STRING_REDUCTION : MAX_PARTITIONED_REDUCTION;
    if (isFull ? reduction < maxReduction : !isReducing) {
      hasHotKey = sample.hasHotKey();
      table.replaceStates();
      chooseMode(isFull && reduction >= MIN_PARTITIONED_REDUCTION, rowCount);
    }
    sample.clear();
  }

  private void chooseMode(boolean partitionsRows, long observedRowCount) {
    int[] keyIndexes = Column.findIndexes(node.keys(), node.input().outputs());
    buffer =
        partitionsRows && context.getChoices().allows(Choice.RADIX_PARTITIONS)
            ? new PartialInput(fields, keyIndexes, context)
            : null;
    unreducedRowCount = partitionsRows ? 0 : observedRowCount * ReductionPolicy.BYPASS_FACTOR;
  }

  private boolean hasGroups(int batchCount) {
    return table.states.getGroupCount() >= batchCount * context.getBatchRowCount();
  }

  private static int countRuns(int[] groups, Batch batch) {
    return (int)
        IntStream.range(0, batch.rowCount())
            .filter(row -> row == 0 || groups[row] != groups[row - 1])
            .count();
  }

  /** The groups, which are flushed at the end of a partition or when memory runs out. */
  private final class Table implements PartitionSink {
    GroupStates states = createStates();
    long emittedGroupCount;

    @Override
    public void accept(Batch batch) {
      if (!states.tryReserve(batch.rowCount())) {
        endPartition();
      }
      states.add(batch);
    }

    @Override
    public void endPartition() {
      emittedGroupCount += states.getGroupCount();
      states.emit(downstream);
      states.clear();
    }

    @Override
    public void finish() {
      try (GroupStates groups = states) {
        groups.emit(downstream);
      }
      downstream.finish();
    }

    @Override
    public boolean needsInput() {
      return downstream.needsInput();
    }

    /** Frees the capacity of an empty table. */
    void replaceStates() {
      states.close();
      states = createStates();
    }

    private GroupStates createStates() {
      return new GroupStates(node, fields, ReductionPolicy.MAX_GROUP_COUNT, context);
    }
  }
}
