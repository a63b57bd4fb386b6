package dev.trivet.exchange;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One worker's edges in a graph along which a {@link Relay} forwards blocks. The dependencies among
 * edges have no cycle.
 *
 * @param inputWorkers the workers from which this one receives
 */
record RelayGraph(List<Integer> inputWorkers, List<Edge> outputs) {
  private static final int TREE_FAN_OUT = 8;
  private static final int ALL_GATHER_RADIX = 4;

  /** An edge to {@code worker}. It may carry local blocks and those from {@code inputWorkers}. */
  record Edge(int worker, List<Integer> inputWorkers) {}

  /** Floods a tree. It needs as few as 2N messages, but inner workers send several copies. */
  static RelayGraph createTree(int workerCount, int worker) {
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
    return new RelayGraph(neighbors, outputs);
  }

  /**
   * Bruck's all-gather, in which every link sends about one copy. In the round with stride s, a
   * worker holds the blocks of the s workers up to itself, and sends them s, 2s and 3s ahead.
   */
  static RelayGraph createAllGather(int workerCount, int worker) {
    List<Integer> inputs = new ArrayList<>();
    List<Edge> outputs = new ArrayList<>();
    for (int stride = 1; stride < workerCount; stride *= ALL_GATHER_RADIX) {
      List<Integer> earlierInputs = List.copyOf(inputs);
      int end = Math.min(workerCount, stride * ALL_GATHER_RADIX);
      for (int distance = stride; distance < end; distance += stride) {
        inputs.add(Math.floorMod(worker - distance, workerCount));
        outputs.add(new Edge((worker + distance) % workerCount, earlierInputs));
      }
    }
    return new RelayGraph(inputs, outputs);
  }
}
