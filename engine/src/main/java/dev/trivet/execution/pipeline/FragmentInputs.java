package dev.trivet.execution.pipeline;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.plan.PlanNode.ReadOutput;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.storage.ScanFilter;
import java.util.List;
import java.util.function.Supplier;

/**
 * A fragment's access to tables, earlier outputs and other tasks. Each list has one element for
 * each lane.
 */
public interface FragmentInputs {
  /** Starts reading {@code scan}. Each call of {@code filters} creates all filters for one lane. */
  List<BatchReader> openScan(Scan scan, int[] buckets, Supplier<List<ScanFilter>> filters);

  List<BatchReader> openOutput(ReadOutput node, int task);

  Checkpoints getCheckpoints();

  List<BatchSink> openSenders(int exchangeId, int task);

  List<BatchReader> openReceivers(int exchangeId, int task);
}
