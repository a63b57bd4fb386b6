package dev.trivet.execution.window;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.HeapFootprint;
import dev.trivet.columnar.Vector;
import dev.trivet.execution.OperatorContext;
import dev.trivet.execution.aggregation.GroupTable;
import dev.trivet.execution.sort.RowOrder;
import dev.trivet.execution.sort.RowSorter;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode.RankFilter;
import dev.trivet.plan.RankLimit;
import java.util.Arrays;
import java.util.List;

/**
 * The rows that may be within a {@link RankFilter}'s limit, of any number of partitions.
 *
 * <p>A partition whose known rows fill the limit has a threshold: the last of them. Later rows that
 * follow it are rejected, most by one comparison of key prefixes. The others are buffered, and
 * {@link #compact} sorts each partition, drops what is beyond the limit and tightens the threshold.
 */
final class RankedRows {
  private static final int NO_THRESHOLD = -1;

  private final List<DataType> types;
  private final int[] keyIndexes;
  private final RowOrder order;
  private final RankLimit limit;
  private final OperatorContext context;
  private final GroupTable table;
  private final BatchBuilder buffer;
  private int compactRowCount;

  /** The partition number of each buffered row. */
  private int[] rowGroups = new int[0];

  private int[] thresholdRows = new int[0];
  private long[] thresholdPrefixes = new long[0];
  private int[] selection = new int[0];
  private long[] prefixes = new long[0];

  RankedRows(RankFilter node, List<Field> fields, OperatorContext context) {
    this.context = context;
    types = Field.getTypes(fields);
    keyIndexes = Column.findIndexes(node.partitionKeys(), node.outputs());
    order = RowOrder.of(node.order(), node.outputs());
    limit = node.limit();
    table = new GroupTable(Arrays.stream(keyIndexes).mapToObj(fields::get).toList());
    buffer = new BatchBuilder(types);
  }

  int getGroupCount() {
    return table.getGroupCount();
  }

  long getRetainedBytes() {
    return table.getRetainedBytes()
        + buffer.getRetainedBytes()
        + HeapFootprint.getArrayBytes(rowGroups)
        + HeapFootprint.getArrayBytes(thresholdRows)
        + HeapFootprint.getArrayBytes(thresholdRows.length, Long.BYTES);
  }

  /** Returns each row's partition number, in an array that is valid until the next call. */
  int[] add(Batch batch) {
    ensureCapacity(batch.rowCount());
    int[] groups = table.findOrAdd(batch.selectColumns(keyIndexes));
    int count = selectRows(batch, groups);
    int start = buffer.getRowCount();
    buffer.appendRows(batch, selection, 0, count);
    for (int i = 0; i < count; i++) {
      rowGroups[start + i] = groups[selection[i]];
    }
    if (limit.maxRank() == 1) {
      replaceThresholds(start, count);
    }
    long keptRowCount = Math.max(compactRowCount, getGroupCount());
    if (buffer.getRowCount() >= 2 * keptRowCount + context.getBatchRowCount()) {
      compact();
    }
    return groups;
  }

  /** Drops all rows beyond the limit, and returns the others. */
  Batch compact() {
    Batch rows = buffer.build();
    int[] keptRows = new int[rows.rowCount()];
    compactRowCount =
        limit.maxRank() == 1 ? selectFirstRows(rows, keptRows) : selectRankedRows(rows, keptRows);
    Batch kept = new BatchGatherer(types.size()).gather(rows, keptRows, compactRowCount);
    buffer.clear();
    buffer.append(kept);
    return buffer.build();
  }

  /** Removes all rows and partitions, and keeps the capacity. */
  void clearRows() {
    Arrays.fill(thresholdRows, 0, getGroupCount(), NO_THRESHOLD);
    Arrays.fill(thresholdPrefixes, 0, getGroupCount(), Long.MAX_VALUE);
    table.clear();
    buffer.clear();
    compactRowCount = 0;
  }

  private void ensureCapacity(int rowCount) {
    if (selection.length < rowCount) {
      selection = new int[rowCount];
      prefixes = new long[rowCount];
    }
    if (rowGroups.length < buffer.getRowCount() + rowCount) {
      rowGroups = Arrays.copyOf(rowGroups, 2 * buffer.getRowCount() + rowCount);
    }
    int oldCapacity = thresholdRows.length;
    if (oldCapacity < getGroupCount() + rowCount) {
      int capacity = Math.max(2 * oldCapacity, getGroupCount() + rowCount);
      table.grow(capacity);
      thresholdRows = Arrays.copyOf(thresholdRows, capacity);
      thresholdPrefixes = Arrays.copyOf(thresholdPrefixes, capacity);
      Arrays.fill(thresholdRows, oldCapacity, capacity, NO_THRESHOLD);
      Arrays.fill(thresholdPrefixes, oldCapacity, capacity, Long.MAX_VALUE);
    }
  }

  /** Selects the rows of {@code batch} that their partitions' thresholds do not reject. */
  private int selectRows(Batch batch, int[] groups) {
    if (order.keys().length > 0) {
      RowOrder.Key key = order.keys()[0];
      Vector values = batch.getColumn(key.index());
      key.readPrefixes(values, batch.rowCount(), prefixes);
    }
    int candidateCount = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      selection[candidateCount] = row;
      candidateCount += prefixes[row] <= thresholdPrefixes[groups[row]] ? 1 : 0;
    }
    Batch rows = buffer.build();
    int maxOrder = keepsTies() ? 0 : -1;
    int count = 0;
    for (int i = 0; i < candidateCount; i++) {
      int row = selection[i];
      if (compareWithThreshold(batch, row, prefixes[row], groups[row], rows) <= maxOrder) {
        selection[count++] = row;
      }
    }
    return count;
  }

  /** With a limit of 1, the threshold is the partition's first row, which needs no sort. */
  private void replaceThresholds(int start, int count) {
    Batch rows = buffer.build();
    for (int i = 0; i < count; i++) {
      int group = rowGroups[start + i];
      long prefix = prefixes[selection[i]];
      if (compareWithThreshold(rows, start + i, prefix, group, rows) < 0) {
        thresholdRows[group] = start + i;
        thresholdPrefixes[group] = prefix;
      }
    }
  }

  private int compareWithThreshold(Batch batch, int row, long prefix, int group, Batch rows) {
    if (prefix != thresholdPrefixes[group]) {
      return Long.compare(prefix, thresholdPrefixes[group]);
    }
    int thresholdRow = thresholdRows[group];
    return thresholdRow == NO_THRESHOLD ? -1 : order.compare(batch, row, rows, thresholdRow);
  }

  /** Fills {@code keptRows}, renumbers the thresholds to match, and returns the count. */
  private int selectFirstRows(Batch rows, int[] keptRows) {
    int count = 0;
    for (int row = 0; row < rows.rowCount(); row++) {
      int firstRow = thresholdRows[rowGroups[row]];
      if (row == firstRow || (keepsTies() && order.compare(rows, row, rows, firstRow) == 0)) {
        rowGroups[count] = rowGroups[row];
        keptRows[count++] = row;
      }
    }
    for (int row = 0; row < count; row++) {
      thresholdRows[rowGroups[row]] = row;
    }
    return count;
  }

  /** Like {@link #selectFirstRows}, for any limit. */
  private int selectRankedRows(Batch rows, int[] keptRows) {
    int[] groupEnds = new int[getGroupCount()];
    int[] sortedRows =
        new RowSorter(rows, order, context::checkpoint)
            .sortGroups(rowGroups, groupEnds, limit.maxRank());
    int count = 0;
    for (int group = 0, start = 0; group < groupEnds.length; start = groupEnds[group++]) {
      int limitEnd = findLimitEnd(rows, sortedRows, start, groupEnds[group]);
      int keptCount = (limitEnd == NO_THRESHOLD ? groupEnds[group] : limitEnd) - start;
      System.arraycopy(sortedRows, start, keptRows, count, keptCount);
      Arrays.fill(rowGroups, count, count + keptCount, group);
      count += keptCount;
      if (limitEnd != NO_THRESHOLD) {
        thresholdRows[group] = count - 1;
        thresholdPrefixes[group] = getPrefix(rows, keptRows[count - 1]);
      }
    }
    return count;
  }

  /** Returns the end of a sorted partition's rows within the limit, or NO_THRESHOLD if too few. */
  private int findLimitEnd(Batch rows, int[] sortedRows, int start, int end) {
    if (end - start < limit.maxRank()) {
      return NO_THRESHOLD;
    }
    if (!keepsTies()) {
      return start + limit.maxRank();
    }
    boolean isDense = limit.function() == RankLimit.Function.DENSE_RANK;
    int peerGroupCount = isDense ? limit.maxRank() : 1;
    for (int index = start + (isDense ? 1 : limit.maxRank()); index <= end; index++) {
      if ((index == end || order.compare(rows, sortedRows[index - 1], rows, sortedRows[index]) != 0)
          && --peerGroupCount == 0) {
        return index;
      }
    }
    return NO_THRESHOLD;
  }

  private long getPrefix(Batch rows, int row) {
    RowOrder.Key[] keys = order.keys();
    return keys.length == 0 ? 0 : keys[0].getPrefix(rows.getColumn(keys[0].index()), row);
  }

  private boolean keepsTies() {
    return limit.function() != RankLimit.Function.ROW_NUMBER;
  }
}
