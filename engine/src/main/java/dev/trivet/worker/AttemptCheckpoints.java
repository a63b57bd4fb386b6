package dev.trivet.worker;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.DataType;
import dev.trivet.execution.BlockEncoder;
import dev.trivet.execution.BlockStore;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.join.BuildSide;
import dev.trivet.execution.pipeline.Checkpoints;
import dev.trivet.execution.pipeline.LaneSinks;
import dev.trivet.node.QueryMessages.CheckpointSpec;
import dev.trivet.node.QueryMessages.MirrorBlock;
import dev.trivet.node.QueryMessages.ReportRange;
import dev.trivet.node.QueryMessages.StoredOutput;
import dev.trivet.plan.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an attempt's ranges in the memory of this worker and of a mirror. The attempt never waits
 * for the mirror: a range that cannot be copied is not reported, and so never committed.
 */
final class AttemptCheckpoints implements Checkpoints {
  private final FragmentAttempt attempt;
  private final CheckpointSpec spec;
  private final List<DataType> types;
  private final AtomicLong storedBytes = new AtomicLong();
  private final AtomicInteger reusedTableCount = new AtomicInteger();
  private final Map<RetainedTables.Key, BuildSide> previousTables = new ConcurrentHashMap<>();
  private final Map<RetainedTables.Key, BuildSide> offeredTables = new ConcurrentHashMap<>();

  AttemptCheckpoints(
      FragmentAttempt attempt,
      CheckpointSpec spec,
      Map<RetainedTables.Key, BuildSide> retainedTables) {
    this.attempt = attempt;
    this.spec = spec;
    types = Column.getTypes(spec.ranges().findNode(attempt.request.fragment().root()).outputs());
    previousTables.putAll(retainedTables);
    previousTables.keySet().removeIf(key -> !key.equals(createKey(key.joinId(), key.task())));
  }

  @Override
  public List<BatchSink> openRange(int task, int rangeIndex) {
    RangeWriter writer = new RangeWriter(spec.rangeIds().get(rangeIndex), task);
    return LaneSinks.runAfterFinish(
        Stream.generate(writer::openLane).limit(attempt.laneCount).toList(), writer::reportRange);
  }

  @Override
  public List<List<BatchReader>> openCommittedRanges(int task) {
    List<List<BatchReader>> readers = new ArrayList<>();
    int taskCount = attempt.request.layout().getTaskCount();
    for (StoredOutput range : spec.committedRanges()) {
      // An earlier attempt may have had more tasks. Gathered rows stay on task 0.
      for (int oldTask = task; oldTask < range.blockCounts().length; oldTask += taskCount) {
        readers.add(attempt.openStoredOutput(range, oldTask, types));
      }
    }
    return readers;
  }

  @Override
  public void offerTable(int joinId, int task, BuildSide table) {
    offeredTables.put(createKey(joinId, task), table);
  }

  @Override
  public @Nullable BuildSide takeTable(int joinId, int task, MemoryReservation memory) {
    BuildSide table = previousTables.remove(createKey(joinId, task));
    BuildSide reused = table == null ? null : table.tryReuse(memory);
    reusedTableCount.addAndGet(reused == null ? 0 : 1);
    return reused;
  }

  int getReusedTableCount() {
    return reusedTableCount.get();
  }

  void retainTables() {
    attempt.query.retainedTables.retainTables(attempt.request.attemptId(), offeredTables);
  }

  private RetainedTables.Key createKey(int joinId, int task) {
    return RetainedTables.Key.of(spec.planId(), joinId, task, attempt.request.layout());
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
