package dev.trivet.coordinator.query;

import dev.trivet.node.QueryMessages.ReportRange;
import dev.trivet.node.QueryMessages.StoredOutput;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** The reports of one running range. It is committed once every task has sent one. */
final class RangeReports {
  final long rangeId;
  final BitSet buckets;

  private final List<String> taskNodeIds;
  private final List<String> mirrorNodeIds;
  private final int[] blockCounts;
  private final BitSet reportedTasks = new BitSet();

  RangeReports(long rangeId, BitSet buckets, List<String> taskNodeIds, List<String> mirrorNodeIds) {
    this.rangeId = rangeId;
    this.buckets = buckets;
    this.taskNodeIds = taskNodeIds;
    this.mirrorNodeIds = mirrorNodeIds;
    blockCounts = new int[taskNodeIds.size()];
  }

  synchronized void acceptReport(ReportRange report) {
    blockCounts[report.task()] = report.blockCount();
    reportedTasks.set(report.task());
  }

  /** Returns where the rows lie, if the range is committed. */
  synchronized Optional<CommittedOutput> findOutput() {
    return reportedTasks.cardinality() < blockCounts.length
        ? Optional.empty()
        : Optional.of(
            new CommittedOutput(
                new StoredOutput(rangeId, taskNodeIds, blockCounts), mirrorNodeIds));
  }
}
