package dev.trivet.execution.aggregation;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.BatchSizes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.HeapFootprint;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.OperatorContext;
import dev.trivet.execution.sort.ExternalSorter;
import dev.trivet.execution.sort.RowCursor;
import dev.trivet.execution.sort.RowOrder;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A function that needs all rows of a group in order. The rows go through an external sort by group
 * and then by the call's order, so no group has to fit in memory. Groups are emitted once, in
 * ascending order.
 */
final class SortingAggregator implements Aggregator {
  private static final Column GROUP = new Column(-1, "group", DataType.BIGINT);

  private final AggregateCall call;
  private final CallInput input;
  private final CountAccumulator counts;
  private final int[] columnIndexes;
  private final BatchGatherer gatherer;
  private final ExternalSorter sorter;
  private final VectorBuilder results;
  private final MemoryReservation resultMemory;
  private @Nullable RowCursor cursor;
  private long position;

  /** Each group's string bytes, which bound the length of its result. Empty for a long result. */
  private long[] inputBytes = new long[0];

  SortingAggregator(AggregateCall call, List<Column> columns, OperatorContext context) {
    this.call = call;
    input = new CallInput(call, columns);
    counts = new CountAccumulator(input);
    List<Column> sortedColumns = new ArrayList<>(call.arguments());
    call.order().stream()
        .map(SortKey::column)
        .filter(column -> !call.arguments().contains(column))
        .forEach(sortedColumns::add);
    columnIndexes = Column.findIndexes(sortedColumns, columns);
    sortedColumns.add(GROUP);
    List<SortKey> keys = new ArrayList<>(call.order());
    keys.addFirst(new SortKey(GROUP, false, false));
    gatherer = new BatchGatherer(sortedColumns.size());
    sorter =
        new ExternalSorter(
            Column.getTypes(sortedColumns),
            RowOrder.of(keys, sortedColumns),
            PlanNode.Sort.NO_LIMIT,
            context);
    results = VectorBuilder.create(call.output().type());
    resultMemory = context.createReservation();
  }

  @Override
  public void grow(int capacity) {
    counts.grow(capacity);
    inputBytes = Arrays.copyOf(inputBytes, call.output().type().isLong() ? 0 : capacity);
  }

  @Override
  public void add(Batch batch, int[] groups) {
    counts.add(batch, groups);
    long[] groupNumbers = new long[batch.rowCount()];
    int[] rows = new int[batch.rowCount()];
    int count = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      groupNumbers[row] = groups[row];
      if (!input.isSkipped(batch, row)) {
        rows[count++] = row;
      }
    }
    Vector[] columns =
        Arrays.copyOf(batch.selectColumns(columnIndexes).columns(), columnIndexes.length + 1);
    columns[columnIndexes.length] = new LongVector(groupNumbers, null);
    Batch selected = gatherer.filter(new Batch(batch.rowCount(), columns), rows, count);
    for (int i = 0; inputBytes.length > 0 && i < count; i++) {
      inputBytes[groups[rows[i]]] += BatchSizes.getStringBytes(selected, i);
    }
    sorter.add(selected);
  }

  @Override
  public Vector emit(int start, int end) {
    if (cursor == null) {
      cursor = sorter.materialize().get();
    }
    results.clear();
    for (int group = start; group < end; group++) {
      long count = counts.getCount(group);
      if (count == 0) {
        results.appendNull();
      } else {
        new SortedGroup(cursor, position, count).appendResult(call, results);
      }
      position += count;
      if (results.getRetainedBytes() > resultMemory.getBytes()) {
        resultMemory.resize(results.getRetainedBytes());
      }
    }
    return results.build();
  }

  @Override
  public long getResultBytes(int group) {
    return group < inputBytes.length ? inputBytes[group] : 0;
  }

  @Override
  public void reset(int start, int end) {
    throw new IllegalStateException(call.function() + " cannot be part of a partial aggregate");
  }

  @Override
  public long getRetainedBytes() {
    return counts.getRetainedBytes() + HeapFootprint.getArrayBytes(inputBytes);
  }

  @Override
  public void close() {
    if (cursor != null) {
      cursor.close();
    }
    sorter.close();
    resultMemory.close();
  }
}
