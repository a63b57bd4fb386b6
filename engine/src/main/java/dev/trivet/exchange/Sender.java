package dev.trivet.exchange;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.RowLayout;
import dev.trivet.columnar.RowPacker;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One task's input to an exchange: routes, packs and scatters its rows. */
final class Sender implements BatchSink {
  /** The tasks to which a hash exchange sends. */
  record Partitioning(
      Router router,
      int taskCount,
      int localTask,
      SecondOwners.Role secondOwnerRole,
      IntPredicate isTaskBehind) {}

  private final RowPacker packer;
  private final BatchGatherer replicatedRows;
  private final @Nullable Partitioning partitioning;
  private final BlockWriter writer;
  private final Runnable onFinish;
  private final SecondOwners secondOwners;
  private int[] targets = new int[0];
  private int[] copiedRows = new int[0];

  /** Creates a sender. Without a {@code partitioning}, all rows go to the writer's target 0. */
  Sender(
      RowLayout layout,
      @Nullable Partitioning partitioning,
      BlockWriter writer,
      Runnable onFinish) {
    this.partitioning = partitioning;
    this.writer = writer;
    this.onFinish = onFinish;
    secondOwners = new SecondOwners(partitioning == null ? 0 : partitioning.taskCount);
    packer = new RowPacker(layout);
    replicatedRows = new BatchGatherer(layout.getWordCount() + layout.getStringCount());
  }

  @Override
  public void accept(Batch batch) {
    if (targets.length < batch.rowCount()) {
      targets = new int[Math.max(batch.rowCount(), targets.length * 2)];
    }
    Batch packed = packer.pack(batch);
    if (partitioning != null) {
      partitioning.router.routeRows(batch, targets);
      if (partitioning.secondOwnerRole == SecondOwners.Role.PROBE
          || partitioning.secondOwnerRole == SecondOwners.Role.FORCED_PROBE) {
        secondOwners.divertRows(
            partitioning.router.getHashes(), targets, batch.rowCount(), partitioning.isTaskBehind);
      }
    }
    writer.appendRows(packed, targets);
    if (partitioning != null && partitioning.secondOwnerRole == SecondOwners.Role.BUILD) {
      copyToSecondOwners(packed, partitioning.router.getHashes());
    }
    if (partitioning != null && partitioning.router.getReplicatedRowCount() > 0) {
      replicateRows(packed, partitioning);
    }
  }

  @Override
  public void finish() {
    writer.finish();
    onFinish.run();
  }

  private void copyToSecondOwners(Batch packed, long[] hashes) {
    if (copiedRows.length < targets.length) {
      copiedRows = new int[targets.length];
    }
    int count = secondOwners.findCopies(hashes, targets, packed.rowCount(), copiedRows, targets);
    if (count > 0) {
      writer.appendRows(replicatedRows.gather(packed, copiedRows, count), targets);
    }
  }

  private void replicateRows(Batch packed, Partitioning tasks) {
    Batch rows =
        replicatedRows.gather(
            packed, tasks.router.getReplicatedRows(), tasks.router.getReplicatedRowCount());
    for (int task = 0; task < tasks.taskCount; task++) {
      if (task != tasks.localTask) {
        Arrays.fill(targets, 0, rows.rowCount(), task);
        writer.appendRows(rows, targets);
      }
    }
  }
}
