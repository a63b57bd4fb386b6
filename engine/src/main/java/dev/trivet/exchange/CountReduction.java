package dev.trivet.exchange;

import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Tells every task how many messages it was sent, once all senders have finished: each worker adds
 * its children's counts to its own tasks' and sends them up, and the root sends the totals down. An
 * empty array stands for all zeros.
 */
final class CountReduction {
  private static final int FAN_OUT = 16;

  private final Messenger messenger;
  private final int exchangeId;
  private final int worker;
  private final WorkerTree tree;
  private final int[] children;
  private final int[] sums;
  private final Consumer<int[]> onTotals;
  private int missingCount;

  CountReduction(
      Attempt attempt,
      Messenger messenger,
      int exchangeId,
      int targetCount,
      Consumer<int[]> onTotals) {
    this.messenger = messenger;
    this.exchangeId = exchangeId;
    this.onTotals = onTotals;
    worker = attempt.getLocalWorker();
    tree = new WorkerTree(attempt.getWorkerIds().size(), FAN_OUT);
    children = tree.getChildren(worker);
    sums = new int[targetCount];
    missingCount = children.length + attempt.getLocalTasks().length;
  }

  /** Adds the counts of one local task or one child. */
  void addCounts(int[] counts) {
    synchronized (this) {
      for (int target = 0; target < counts.length; target++) {
        sums[target] += counts[target];
      }
      if (--missingCount > 0) {
        return;
      }
    }
    int[] message = Arrays.stream(sums).allMatch(sum -> sum == 0) ? new int[0] : sums;
    if (worker == 0) {
      publishTotals(message);
    } else {
      messenger.sendCounts(tree.getParent(worker), exchangeId, message);
    }
  }

  void onCounts(int sourceWorker, int[] counts) {
    if (sourceWorker < worker) {
      publishTotals(counts);
    } else {
      addCounts(counts);
    }
  }

  private void publishTotals(int[] totals) {
    for (int child : children) {
      messenger.sendCounts(child, exchangeId, totals);
    }
    onTotals.accept(totals);
  }
}
