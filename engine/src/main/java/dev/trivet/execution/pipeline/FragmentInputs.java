package dev.trivet.execution.pipeline;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.exchange.FragmentExchanges;
import dev.trivet.plan.PlanNode.ReadOutput;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.storage.scan.ScanFilter;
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

  /** Returns the exchanges of a fragment that runs on workers. */
  default FragmentExchanges getExchanges() {
    throw new IllegalStateException("a local plan has no exchanges");
  }

  List<BatchSink> openSenders(int exchangeId, int task);

  List<BatchReader> openReceivers(int exchangeId, int task);
}
