package dev.trivet.worker;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.DataType;
import dev.trivet.execution.BlockEncoder;
import dev.trivet.execution.BlockStore;
import dev.trivet.execution.pipeline.Checkpoints;
import dev.trivet.execution.pipeline.LaneSinks;
import dev.trivet.node.QueryMessages.CheckpointSpec;
import dev.trivet.node.QueryMessages.MirrorBlock;
import dev.trivet.node.QueryMessages.ReportRange;
import dev.trivet.plan.Column;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Keeps an attempt's ranges in the memory of this worker and of a mirror. The attempt never waits
 * for the mirror: a range that cannot be copied is not reported, and so never committed.
 */
final class AttemptCheckpoints implements Checkpoints {
  private final FragmentAttempt attempt;
  private final CheckpointSpec spec;
  private final List<DataType> types;
  private final AtomicLong storedBytes = new AtomicLong();

  AttemptCheckpoints(FragmentAttempt attempt, CheckpointSpec spec) {
    this.attempt = attempt;
    this.spec = spec;
    types = Column.getTypes(spec.ranges().findNode(attempt.request.fragment().root()).outputs());
  }

  @Override
  public List<BatchSink> openRange(int task, int rangeIndex) {
    RangeWriter writer = new RangeWriter(spec.rangeIds().get(rangeIndex), task);
    return LaneSinks.runAfterFinish(
        Stream.generate(writer::openLane).limit(attempt.laneCount).toList(), writer::reportRange);
  }

  @Override
  public List<List<BatchReader>> openCommittedRanges(int task) {
    return spec.committedRanges().stream()
        .map(range -> attempt.openStoredOutput(range, task, types))
        .toList();
  }

  private final class RangeWriter {
    private final long rangeId;
    private final int task;
    private CompletableFuture<?> mirrorCall = CompletableFuture.completedFuture(null);
    private int blockCount;
    private volatile boolean isAbandoned = spec.mirrorNodeIds().isEmpty();

    RangeWriter(long rangeId, int task) {
      this.rangeId = rangeId;
      this.task = task;
    }

    BatchSink openLane() {
      BlockEncoder encoder = new BlockEncoder(types, 0, this::storeBlock);
      return new BatchSink() {
        @Override
        public void accept(Batch batch) {
          if (!isAbandoned) {
            encoder.accept(batch);
          }
        }

        @Override
        public void finish() {
          encoder.finish();
        }
      };
    }

    synchronized void reportRange() {
      if (!isAbandoned) {
        openStore().flush();
        ReportRange report = new ReportRange(rangeId, task, blockCount);
        var _ =
            mirrorCall.thenCompose(
                _ -> attempt.worker.transport.call(attempt.query.coordinatorId, report));
      }
    }

    /** Each call to the mirror follows the previous reply, so both copies have one order. */
    private synchronized void storeBlock(byte[] block) {
      if (isAbandoned || storedBytes.addAndGet(block.length) > spec.maxBytes()) {
        isAbandoned = true;
        return;
      }
      openStore().append(block, attempt.account);
      blockCount++;
      MirrorBlock call =
          new MirrorBlock(attempt.request.queryId(), rangeId, task, 1, attempt.query.coordinatorId);
      String mirrorId = spec.mirrorNodeIds().get(task);
      mirrorCall =
          mirrorCall.thenCompose(
              _ -> attempt.worker.transport.call(mirrorId, call, block, attempt.account));
    }

    private BlockStore openStore() {
      return attempt.query.openOutput(rangeId, task, 1);
    }
  }
}
