package dev.trivet.exchange;

import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Sums arrays of counts over all workers: each worker adds its children's counts to its own and
 * sends them up, and the root sends the totals down. An empty array stands for all zeros. The
 * messages also name the worker whose counts came last, for which all others waited.
 */
final class CountReduction {
  private static final int FAN_OUT = 16;

  private final Attempt attempt;
  private final Messenger messenger;
  private final Messenger.Stream stream;
  private final int worker;
  private final WorkerTree tree;
  private final int[] children;
  private int[] sums = new int[0];
  private final Consumer<int[]> onTotals;
  private int missingCount;

  CountReduction(
      Attempt attempt,
      Messenger messenger,
      Messenger.Stream stream,
      int localSourceCount,
      Consumer<int[]> onTotals) {
    this.attempt = attempt;
    this.messenger = messenger;
    this.stream = stream;
    this.onTotals = onTotals;
    worker = attempt.getLocalWorker();
    tree = new WorkerTree(attempt.getWorkerIds().size(), FAN_OUT);
    children = tree.getChildren(worker);
    missingCount = children.length + localSourceCount;
  }

  /** Adds the counts of one local source. */
  void addCounts(int[] counts) {
    addCounts(counts, worker);
  }

  void onCounts(Header header) {
    if (header.source() < worker) {
      publishTotals(header.values(), header.finalCount());
    } else {
      addCounts(header.values(), header.finalCount());
    }
  }

  private void addCounts(int[] counts, int lastWorker) {
    synchronized (this) {
      sums = Arrays.copyOf(sums, Math.max(sums.length, counts.length));
      for (int target = 0; target < counts.length; target++) {
        sums[target] = (int) Math.min((long) sums[target] + counts[target], Integer.MAX_VALUE);
      }
      if (--missingCount > 0) {
        return;
      }
    }
    int[] message = Arrays.stream(sums).allMatch(sum -> sum == 0) ? new int[0] : sums;
    if (worker == 0) {
      publishTotals(message, lastWorker);
    } else {
      messenger.sendCounts(tree.getParent(worker), stream, lastWorker, message);
    }
  }

  private void publishTotals(int[] totals, int lastWorker) {
    for (int child : children) {
      messenger.sendCounts(child, stream, lastWorker, totals);
    }
    attempt.runForWorker(lastWorker, () -> onTotals.accept(totals));
  }
}
