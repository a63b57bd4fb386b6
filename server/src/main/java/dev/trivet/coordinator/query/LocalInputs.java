package dev.trivet.coordinator.query;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.execution.pipeline.FragmentInputs;
import dev.trivet.plan.PlanNode.ReadOutput;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.storage.ScanFilter;
import java.util.List;

/** The inputs of a one-lane, one-fragment plan that scans no table: there are none. */
final class LocalInputs implements FragmentInputs {
  @Override
  public BatchReader openScan(Scan scan, int[] buckets, List<ScanFilter> filters) {
    throw createError("scans table " + scan.tableName());
  }

  @Override
  public BatchReader openOutput(ReadOutput node, int lane) {
    throw createError("reads fragment " + node.fragmentId());
  }

  @Override
  public BatchSink openSender(int exchangeId, int lane) {
    throw createError("sends to exchange " + exchangeId);
  }

  @Override
  public BatchReader openReceiver(int exchangeId, int lane) {
    throw createError("receives from exchange " + exchangeId);
  }

  private static IllegalStateException createError(String action) {
    return new IllegalStateException("a plan on the coordinator " + action);
  }
}
