package dev.trivet.execution.pipeline;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.exchange.FragmentExchanges;
import dev.trivet.plan.PlanNode.ReadOutput;
import java.util.List;

/**
 * A fragment's access to tables, earlier outputs and other tasks. Each list has one element for
 * each lane.
 */
public interface FragmentInputs {
  /** Returns the tables of a fragment that runs on workers. */
  default FragmentTables getTables() {
    throw new IllegalStateException("a local plan scans no table");
  }

  /** Returns false if there are no tables, or the buffer cache is expected to serve all scans. */
  default boolean expectsDiskReads() {
    return false;
  }

  List<BatchReader> openOutput(ReadOutput node, int task);

  Checkpoints getCheckpoints();

  /** Returns the other tasks' splits, for a fragment that runs on workers. */
  default SplitPeers getSplitPeers() {
    throw new IllegalStateException("a local plan has no splits");
  }

  /** Returns the exchanges of a fragment that runs on workers. */
  default FragmentExchanges getExchanges() {
    throw new IllegalStateException("a local plan has no exchanges");
  }

  List<BatchSink> openSenders(int exchangeId, int task);

  List<BatchReader> openReceivers(int exchangeId, int task);
}
