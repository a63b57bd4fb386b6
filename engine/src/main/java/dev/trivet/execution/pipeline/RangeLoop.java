package dev.trivet.execution.pipeline;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.Plans;
import dev.trivet.plan.ProbeRanges;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Emits a task's rows of all {@link ProbeRanges}: those of the committed ones from their
 * checkpoints, and those of the others while it stores them.
 */
final class RangeLoop implements Pipeline {
  /** The ranges that may be in one stage at once while tasks steal; see journal/splits.md. */
  private static final int MAX_OPEN_RANGE_COUNT = 3;

  private final FragmentExecutor executor;
  private final int task;
  private final RangeSequence sequence;
  private final List<Pipeline> pipelines = new ArrayList<>();

  RangeLoop(FragmentExecutor executor, ProbeRanges ranges, Scope taskScope) {
    this.executor = executor;
    task = taskScope.task;
    PlanNode node = ranges.findNode(executor.analysis.getRoot());
    boolean stealsSplits =
        executor.analysis.findStealSite(Plans.listProbePath(node).getLast()) != null;
    sequence = new RangeSequence(ranges.rangeCount(), stealsSplits ? MAX_OPEN_RANGE_COUNT : 1);
    for (int index = 0; index < ranges.rangeCount(); index++) {
      int[] buckets = ranges.selectBuckets(taskScope.buckets, index);
      pipelines.add(executor.createPipeline(node, taskScope.enterRange(sequence, index, buckets)));
    }
  }

  @Override
  public void run(List<BatchSink> sinks) {
    List<BatchSink> shared = LaneSinks.wrapEach(sinks, LaneSinks::serializeCalls);
    var committedReaders = executor.inputs.getCheckpoints().openCommittedRanges(task);
    if (!pipelines.isEmpty()) {
      executor.runConcurrently(pipelines.size(), index -> runRange(index, shared));
    }
    committedReaders.forEach(readers -> executor.drainReaders(readers, shared));
    executor.runLanes(lane -> sinks.get(lane).finish());
  }

  private void runRange(int index, List<BatchSink> sinks) {
    List<BatchSink> copies = executor.inputs.getCheckpoints().openRange(task, index);
    Iterator<BatchSink> remainingCopies = copies.iterator();
    pipelines
        .get(index)
        .run(LaneSinks.wrapEach(sinks, sink -> copyRows(remainingCopies.next(), sink)));

    if (!sequence.mixesRanges()) {
      copies.forEach(BatchSink::finish);
    }
  }

  /** The copy gets all rows, even if {@code sink} needs no more. */
  private static BatchSink copyRows(BatchSink copy, BatchSink sink) {
    return new BatchSink() {
      @Override
      public void accept(Batch batch) {
        copy.accept(batch);
        if (sink.needsInput()) {
          sink.accept(batch);
        }
      }

      @Override
      public void finish() {}
    };
  }
}
