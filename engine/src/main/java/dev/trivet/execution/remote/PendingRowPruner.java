package dev.trivet.execution.remote;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.exchange.BlockPartitions;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Applies a limited sort's threshold to the pending rows of one lane's lookup. The rows with the
 * best scores leave early and raise it, and the others are tested again just before their request
 * (journal/lookup-thresholds.md).
 */
final class PendingRowPruner {
  /** After a test that dropped no row, this many requests are sent without one. */
  private static final int SUSPENSION_REQUEST_COUNT = 3;

  private final ScoreFilter filter;
  private final BlockPartitions pendingRows;
  private final EarlyRequestPolicy earlyRequests;
  private final PendingRowUnpacker unpacker;
  private final BatchGatherer gatherer;
  private final int[] selection;
  private final int[] partitions;
  private int suspendedRequestCount;

  PendingRowPruner(
      LookupSpec spec,
      LookupSender.TopLimit limit,
      BlockPartitions pendingRows,
      int batchRowCount) {
    this.pendingRows = pendingRows;
    filter = limit.filter();
    earlyRequests = new EarlyRequestPolicy(limit.laneLimit(), batchRowCount);
    BitSet scoreColumns = new BitSet();
    Arrays.stream(filter.getColumnIndexes()).forEach(scoreColumns::set);
    unpacker = new PendingRowUnpacker(spec, scoreColumns::get);
    gatherer = new BatchGatherer(spec.pendingLayout.getPackedTypes().size());
    selection = new int[batchRowCount];
    partitions = new int[batchRowCount];
  }

  /**
   * Records new probe rows. Returns the owner that should get a request now, or {@link
   * EarlyRequestPolicy#NO_OWNER}.
   */
  int chooseEarlyOwner(Batch probe, int[] owners) {
    ScoreFilter.ScoredRow best = filter.findBestRow(probe.selectColumns(filter.getColumnIndexes()));
    return earlyRequests.recordBatch(probe.rowCount(), best.score(), owners[best.index()]);
  }

  /** Drops the pending rows of {@code owner} that no longer reach the threshold. */
  void pruneRows(int owner) {
    if (suspendedRequestCount > 0) {
      suspendedRequestCount--;
    } else if (filter.hasThreshold()) {
      BlockPartitions.Run rows = pendingRows.takeRun(owner);
      suspendedRequestCount = rows.getRowCount() < selection.length ? 0 : SUSPENSION_REQUEST_COUNT;
      pendingRows.readRun(rows, packed -> appendPassingRows(packed, owner));
      pendingRows.releaseRun(rows);
    }
  }

  private void appendPassingRows(Batch packed, int owner) {
    Batch columns = unpacker.unpackRows(packed).selectColumns(filter.getColumnIndexes());
    int count = filter.select(columns, selection);
    if (count < packed.rowCount()) {
      suspendedRequestCount = 0;
    }
    if (count > 0) {
      Arrays.fill(partitions, 0, count, owner);
      pendingRows.appendRows(gatherer.filter(packed, selection, count), partitions);
    }
  }
}
