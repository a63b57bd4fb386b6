package dev.trivet.exchange;

import java.util.stream.IntStream;

/** A complete tree over the workers, in which worker 0 is the root. */
record WorkerTree(int workerCount, int fanOut) {
  int getParent(int worker) {
    return (worker - 1) / fanOut;
  }

  int[] getChildren(int worker) {
    int first = worker * fanOut + 1;
    return IntStream.range(first, Math.min(workerCount, first + fanOut)).toArray();
  }
}
