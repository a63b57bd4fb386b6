package dev.trivet.execution.pipeline;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import java.util.List;

/** Stores and reads the output rows of {@link dev.trivet.plan.ProbeRanges}. */
public interface Checkpoints {
  /** Returns a sink for each lane. Finishing all declares that they have all of the task's rows. */
  List<BatchSink> openRange(int task, int rangeIndex);

  /** Returns, for each range that earlier attempts committed, a reader for each lane. */
  List<List<BatchReader>> openCommittedRanges(int task);
}
