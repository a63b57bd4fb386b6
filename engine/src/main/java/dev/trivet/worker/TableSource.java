package dev.trivet.worker;

import dev.trivet.columnar.BatchReader;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.ScanColumn;
import dev.trivet.plan.Split;
import dev.trivet.plan.Split.TableSplit;
import dev.trivet.storage.Storage;
import dev.trivet.storage.scan.ReadAhead;
import dev.trivet.storage.scan.ScanCounters;
import dev.trivet.storage.scan.ScanFilter;
import dev.trivet.storage.scan.ScanRequest;
import dev.trivet.storage.scan.SplitAccess;
import dev.trivet.storage.scan.SplitScan;
import dev.trivet.storage.scan.SplitSource;
import dev.trivet.storage.table.TableVersion;
import java.util.List;

/**
 * Translates a scan of a stored table to requests of the worker's storage. Its scans share a {@link
 * ReadAhead}, so that a disk run continues into the splits of later ones.
 */
final class TableSource implements SplitSource {
  private final AttemptTables tables;
  private final FragmentAttempt attempt;
  private final Storage storage;
  private final Scan scan;
  private final TableVersion table;
  private final ReadAhead readAhead;

  TableSource(AttemptTables tables, Scan scan) {
    this.tables = tables;
    this.scan = scan;
    attempt = tables.attempt();
    storage = tables.storage();
    table = attempt.request.getTable(scan.tableId());
    readAhead =
        storage.createReadAhead(attempt.account, tables.sharedReadsByTableId().get(scan.tableId()));
  }

  @Override
  public long getStoredRowCount() {
    return table.getStoredRowCount();
  }

  @Override
  public List<Split> listSplits(int[] buckets, long targetRowCount) {
    return List.copyOf(storage.listSplits(table, buckets, targetRowCount));
  }

  @Override
  public SplitScan planScan(
      List<Split> splits, List<ScanFilter> filters, int readOrder, SplitAccess access) {
    return storage.planScan(
        createRequest(
            splits.stream().map(TableSplit.class::cast).toList(), filters, readOrder, access),
        attempt.laneCount,
        readAhead,
        tables.profiler().getScanCounters(scan),
        tables.diskLag());
  }

  @Override
  public boolean acceptsEarlyScans() {
    return readAhead.acceptsRowGroups();
  }

  @Override
  public void visitPages(int[] buckets, List<ScanFilter> filters) {
    ScanRequest request =
        createRequest(List.of(new TableSplit(buckets)), filters, 0, SplitAccess.FIXED);
    SplitScan pages = storage.startScan(request, 1, new ScanCounters(), tables.diskLag());
    try (BatchReader reader = pages.openReaders(List.of(filters)).getFirst()) {
      while (reader.read() != null) {}
    }
  }

  @Override
  public boolean isClustered(int[] buckets, int columnIndex) {
    ScanColumn column = scan.columns().get(columnIndex);
    return storage.isClustered(table, buckets, column.storageIndex(), column.domain());
  }

  private ScanRequest createRequest(
      List<TableSplit> splits, List<ScanFilter> filters, int readOrder, SplitAccess access) {
    int[] storageIndexes = new int[scan.columns().size()];
    Column[] columns = new Column[storageIndexes.length];
    for (int index = 0; index < columns.length; index++) {
      storageIndexes[index] = scan.columns().get(index).storageIndex();
      columns[index] = scan.columns().get(index).column();
    }
    return new ScanRequest(
        table,
        splits,
        storageIndexes,
        filters,
        Column.findIndexes(scan.outputs(), List.of(columns)),
        tables.batchRowCount(),
        // Stolen pages would evict those that this worker scans again.
        attempt.request.options().usesBufferCache() && access.origin() == null,
        attempt.account,
        readOrder,
        attempt.replicaShares,
        access);
  }
}
