package dev.trivet.execution.pipeline;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.plan.PlanNode.ReadOutput;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.storage.ScanFilter;
import java.util.List;

/** A fragment's access to tables, earlier outputs and other tasks. */
public interface FragmentInputs {
  /** Starts reading the outputs of {@code scan}, whose own filters are among {@code filters}. */
  BatchReader openScan(Scan scan, int[] buckets, List<ScanFilter> filters);

  BatchReader openOutput(ReadOutput node, int task);

  BatchSink openSender(int exchangeId, int task);

  BatchReader openReceiver(int exchangeId, int task);
}
