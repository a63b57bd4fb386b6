package dev.trivet.execution.slice;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.LongVector;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.storage.scan.ScanFilter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Assigns each probe row to exactly one slice. The <em>driver</em> column chooses a regular slice.
 * A row is residual if its driver is NULL, or if another column is neither NULL nor within that
 * slice's range.
 *
 * @param columns columns of the probe scan, the driver first
 * @param starts the least driver value of each regular slice, from {@code Long.MIN_VALUE}
 * @param ranges for each column, those of the regular slices, and then that of the residual rows
 */
record ProbeBoxes(Scan scan, List<Column> columns, long[] starts, List<Ranges> ranges) {
  static int findSlice(long[] starts, long driverValue) {
    int index = Arrays.binarySearch(starts, driverValue);
    return index >= 0 ? index : -index - 2;
  }

  int getResidualIndex() {
    return starts.length;
  }

  List<ScanFilter> createFilters(int slice) {
    if (slice == getResidualIndex()) {
      return List.of(new ResidualFilter(listColumnIndexes()));
    }
    int[] indexes = listColumnIndexes();
    List<ScanFilter> filters = new ArrayList<>();
    for (int index = 0; index < indexes.length; index++) {
      Ranges range = ranges.get(index);
      RangeScanFilter.Nulls nulls =
          !isNullable(index)
              ? RangeScanFilter.Nulls.ABSENT
              : index == 0 ? RangeScanFilter.Nulls.DROPPED : RangeScanFilter.Nulls.KEPT;
      filters.add(
          new RangeScanFilter(
              indexes[index], range.getMinimum(slice), range.getMaximum(slice), nulls));
    }
    return filters;
  }

  /** Extends the residual ranges by the task's residual rows, and returns whether it has any. */
  boolean addResidualRows(SliceScans scans) {
    boolean hasRows = false;
    try (BatchReader reader = scans.openReader(scan, columns, createFilters(getResidualIndex()))) {
      for (Batch batch; (batch = reader.read()) != null; hasRows = true) {
        for (int index = 0; index < columns.size(); index++) {
          LongVector column = (LongVector) batch.getColumn(index);
          for (int row = 0; row < batch.rowCount(); row++) {
            if (!column.isNull(row)) {
              long value = column.values()[row];
              ranges.get(index).extend(getResidualIndex(), value, value);
            }
          }
        }
      }
    }
    return hasRows;
  }

  private boolean isNullable(int index) {
    return PageRanges.findDomain(scan, columns.get(index)).nullable();
  }

  private int[] listColumnIndexes() {
    return Column.findIndexes(columns, PageRanges.listColumns(scan));
  }

  /** Keeps the residual rows. It skips each page that lies within all slices that it touches. */
  private final class ResidualFilter implements ScanFilter {
    private final int[] columnIndexes;
    private final boolean hasNullableDriver = isNullable(0);

    ResidualFilter(int[] columnIndexes) {
      this.columnIndexes = columnIndexes;
    }

    @Override
    public int[] getColumnIndexes() {
      return columnIndexes;
    }

    @Override
    public boolean mayMatch(long[] minimums, long[] maximums) {
      int lastSlice = findSlice(starts, maximums[0]);
      for (int slice = findSlice(starts, minimums[0]); slice <= lastSlice; slice++) {
        for (int index = 1; index < minimums.length; index++) {
          if (!ranges.get(index).contains(slice, minimums[index], maximums[index])) {
            return true;
          }
        }
      }
      return hasNullableDriver;
    }

    @Override
    public int select(Batch batch, int[] selection) {
      int count = 0;
      for (int row = 0; row < batch.rowCount(); row++) {
        selection[count] = row;
        count += isResidual(batch, row) ? 1 : 0;
      }
      return count;
    }

    private boolean isResidual(Batch batch, int row) {
      LongVector driver = (LongVector) batch.getColumn(0);
      if (driver.isNull(row)) {
        return true;
      }
      int slice = findSlice(starts, driver.values()[row]);
      for (int index = 1; index < columnIndexes.length; index++) {
        LongVector column = (LongVector) batch.getColumn(index);
        long value = column.values()[row];
        if (!column.isNull(row) && !ranges.get(index).contains(slice, value, value)) {
          return true;
        }
      }
      return false;
    }
  }
}
