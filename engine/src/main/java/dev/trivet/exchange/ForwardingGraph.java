package dev.trivet.exchange;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One worker's edges in a graph along which a {@link Forwarder} forwards blocks. The dependencies
 * among edges have no cycle.
 *
 * @param inputWorkers the workers from which this one receives
 */
record ForwardingGraph(List<Integer> inputWorkers, List<Edge> outputs) {
  private static final int TREE_FAN_OUT = 8;

  /** An edge to {@code worker}. It may carry local blocks and those from {@code inputWorkers}. */
  record Edge(int worker, List<Integer> inputWorkers) {}

  /** Floods a tree. It needs as few as 2N messages, but inner workers send several copies. */
  static ForwardingGraph createTree(int workerCount, int worker) {
    WorkerTree tree = new WorkerTree(workerCount, TREE_FAN_OUT);
    List<Integer> neighbors =
        new ArrayList<>(Arrays.stream(tree.getChildren(worker)).boxed().toList());
    if (worker > 0) {
      neighbors.add(tree.getParent(worker));
    }
    List<Edge> outputs = new ArrayList<>();
    for (int neighbor : neighbors) {
      List<Integer> others = new ArrayList<>(neighbors);
      others.remove(Integer.valueOf(neighbor));
      outputs.add(new Edge(neighbor, others));
    }
    return new ForwardingGraph(neighbors, outputs);
  }

  /**
   * Bruck's all-gather, in which every link sends about one copy. In the round with stride s, a
   * worker holds the blocks of the s workers up to itself, and sends them each multiple of s ahead,
   * below {@code radix} times s.
   */
  static ForwardingGraph createAllGather(int workerCount, int worker, int radix) {
    List<Integer> inputs = new ArrayList<>();
    List<Edge> outputs = new ArrayList<>();
    for (int stride = 1; stride < workerCount; stride *= radix) {
      List<Integer> earlierInputs = List.copyOf(inputs);
      int end = Math.min(workerCount, stride * radix);
      for (int distance = stride; distance < end; distance += stride) {
        inputs.add(Math.floorMod(worker - distance, workerCount));
        outputs.add(new Edge((worker + distance) % workerCount, earlierInputs));
      }
    }
    return new ForwardingGraph(inputs, outputs);
  }
}
