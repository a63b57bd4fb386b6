package dev.trivet.storage.scan;

import dev.trivet.io.IoAccount;
import dev.trivet.plan.ReplicaShare;
import dev.trivet.plan.Split.TableSplit;
import dev.trivet.storage.table.TableVersion;
import java.util.Arrays;
import java.util.List;

/**
 * What one scan reads. Rows come in no particular order.
 *
 * @param splits disjoint parts of the table
 * @param columnIndexes the table columns that the filters and outputs refer to by position
 * @param outputIndexes the emitted columns, as indexes into {@code columnIndexes}
 * @param batchRowCount the maximum row count of an emitted batch
 * @param usesCache whether the scan reads and fills the worker's buffer cache
 * @param readOrder disks serve the requests of {@code account} with the lowest value first
 * @param replicaShares the reads of local sections that other workers serve
 */
public record ScanRequest(
    TableVersion table,
    List<TableSplit> splits,
    int[] columnIndexes,
    List<ScanFilter> filters,
    int[] outputIndexes,
    int batchRowCount,
    boolean usesCache,
    IoAccount account,
    int readOrder,
    List<ReplicaShare> replicaShares,
    SplitAccess access) {

  /** Creates a request for whole buckets without replica shares, read in arrival order. */
  public ScanRequest(
      TableVersion table,
      int[] buckets,
      int[] columnIndexes,
      List<ScanFilter> filters,
      int[] outputIndexes,
      int batchRowCount,
      boolean usesCache,
      IoAccount account) {
    this(
        table,
        List.of(new TableSplit(buckets)),
        columnIndexes,
        filters,
        outputIndexes,
        batchRowCount,
        usesCache,
        account,
        0,
        List.of(),
        SplitAccess.FIXED);
  }

  /** Returns the buckets of all splits, in ascending order. */
  public int[] listBuckets() {
    return splits.stream()
        .flatMapToInt(split -> Arrays.stream(split.buckets()))
        .distinct()
        .sorted()
        .toArray();
  }

  /** Returns the table columns of {@code indexes}, which refer to {@link #columnIndexes}. */
  int[] getTableColumns(int[] indexes) {
    int[] columns = new int[indexes.length];
    for (int i = 0; i < indexes.length; i++) {
      columns[i] = columnIndexes[indexes[i]];
    }
    return columns;
  }
}
