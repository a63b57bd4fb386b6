package dev.trivet.execution.join;

import dev.trivet.execution.LaneTeam;
import dev.trivet.plan.Column;
import dev.trivet.plan.JoinIndex;
import dev.trivet.plan.PlanNode.Join;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An immutable {@link JoinIndex} over the rows of a {@link JoinTable}. Its arrays are indexed by
 * position in an {@link IndexOrder}. A probe row's candidates lie in a prefix of one slot, which
 * {@link #findEnd} gives, and {@link #findPrevious} skips the positions there that fail the second
 * bound.
 */
final class TableIndex {

  private static final int ENCODED_ROW_COUNT = 2048;
  private static final int MIN_INTERPOLATED_ROW_COUNT = 8;

  /**
   * The table's row at each position. Those from {@link #getValidCount} on have failed operands.
   */
  final int[] rows;

  final int[] hashes;
  final int[] slotStarts;

  /** Each table row's position, or -1. */
  final int[] positions;

  final long[] secondary;
  private final long[] primary;

  /** The least secondary coordinate from the slot's start to each position. */
  private final long[] runningMinimums;

  /**
   * A slot's range of primary coordinates is split into one equal cell for each row. This has each
   * cell's first position.
   */
  private final int[] cellStarts;

  private final MinimumTree tree;

  private TableIndex(IndexPoints points, int slotCount, LaneTeam team) {
    IndexOrder order = new IndexOrder(points, slotCount, team);
    rows = order.rows;
    slotStarts = order.slotStarts;
    int validCount = getValidCount();
    hashes = new int[validCount];
    primary = new long[validCount];
    secondary = new long[validCount];
    runningMinimums = new long[validCount];
    cellStarts = new int[validCount];
    positions = new int[points.states.length];
    Arrays.fill(positions, -1);
    for (int position = 0; position < rows.length; position++) {
      IndexOrder.yieldPeriodically(position);
      positions[rows[position]] = position;
    }
    order.forEachSlot(team, (start, end) -> fillSlot(points, start, end));
    tree = new MinimumTree(secondary);
  }

  /** Returns the indexes of the join of {@code table}. The caller leads {@code team}. */
  static List<TableIndex> buildIndexes(JoinTable table, LaneTeam team) {
    Join join = table.getSpec().join;
    List<TableIndex> indexes = new ArrayList<>();
    for (JoinIndex index : join.indexes()) {
      boolean hasKeys = !join.keys().isEmpty() || !index.keys().isEmpty();
      int slotCount = hasKeys ? Math.max(1, table.summary.rowCount()) : 1;
      indexes.add(new TableIndex(encodeRows(index, table, team), slotCount, team));
    }
    return indexes;
  }

  private static IndexPoints encodeRows(JoinIndex index, JoinTable table, LaneTeam team) {
    JoinSpec spec = table.getSpec();
    int rowCount = table.summary.rowCount();
    IndexPoints points = new IndexPoints(rowCount);
    List<Column> columns =
        spec.conditionSources.columns.stream().filter(spec.payloadColumns::contains).toList();
    ColumnSources sources = new ColumnSources(columns, List.of(), spec.payloadColumns);
    team.forEachIndex(
        Math.ceilDiv(rowCount, ENCODED_ROW_COUNT),
        () -> {
          PairProjector projector = new PairProjector(spec, table, sources);
          IndexPointEncoder encoder = new IndexPointEncoder(index, /* isProbe= */ false, columns);
          int[] tableRows = new int[Math.min(rowCount, ENCODED_ROW_COUNT)];
          long[] codes = new long[tableRows.length];
          return step -> {
            int firstRow = step * ENCODED_ROW_COUNT;
            Arrays.setAll(tableRows, i -> firstRow + i);
            projector.projectBuildRows(
                tableRows,
                Math.min(tableRows.length, rowCount - firstRow),
                (batch, start) -> {
                  for (int i = 0; i < batch.rowCount(); i++) {
                    codes[i] = table.getCode(firstRow + start + i);
                  }
                  encoder.encodeRows(batch, codes, points, firstRow + start);
                });
          };
        });
    return points;
  }

  int getValidCount() {
    return slotStarts[slotStarts.length - 1];
  }

  /**
   * Returns the end of the positions whose primary coordinate is at most {@code limit}, in the slot
   * from {@code start} to {@code end}.
   */
  int findEnd(int start, int end, long limit) {
    if (start == end || limit >= primary[end - 1]) {
      return end;
    }
    if (limit < primary[start]) {
      return start;
    }
    // The result is above low, and at most high.
    int low = start;
    int high = end - 1;
    if (end - start >= MIN_INTERPOLATED_ROW_COUNT) {
      int cell = findCell(start, end, limit);
      low = cellStarts[cell] - 1;
      high = cell + 1 < end ? cellStarts[cell + 1] : high;
    }
    for (int length = high - low; length > 1; length -= length >>> 1) {
      int middle = low + (length >>> 1);
      low = primary[middle] <= limit ? middle : low;
    }
    return low + 1;
  }

  /**
   * Returns the last position from {@code start}, where a slot starts, to before {@code end} whose
   * secondary coordinate is at most {@code limit}, or -1.
   */
  int findPrevious(int start, int end, long limit) {
    if (end <= start || runningMinimums[end - 1] > limit) {
      return -1;
    }
    return secondary[end - 1] <= limit ? end - 1 : tree.findLast(end - 1, limit);
  }

  /** Never decreases as {@code coordinate} grows, whatever the rounding. */
  private int findCell(int start, int end, long coordinate) {
    double minimum = (double) primary[start];
    double fraction = ((double) coordinate - minimum) / ((double) primary[end - 1] - minimum + 1);
    return start + Math.min(end - start - 1, (int) (fraction * (end - start)));
  }

  private void fillSlot(IndexPoints points, int start, int end) {
    long minimum = Long.MAX_VALUE;
    for (int position = start; position < end; position++) {
      IndexOrder.yieldPeriodically(position);
      int row = rows[position];
      hashes[position] = points.hashes[row];
      primary[position] = points.primary[row];
      secondary[position] = points.secondary[row];
      minimum = Math.min(minimum, secondary[position]);
      runningMinimums[position] = minimum;
    }
    if (end - start >= MIN_INTERPOLATED_ROW_COUNT) {
      int nextCell = start;
      for (int position = start; position < end; position++) {
        IndexOrder.yieldPeriodically(position);
        for (int cell = findCell(start, end, primary[position]); nextCell <= cell; nextCell++) {
          cellStarts[nextCell] = position;
        }
      }
      Arrays.fill(cellStarts, nextCell, end, end);
    }
  }
}
