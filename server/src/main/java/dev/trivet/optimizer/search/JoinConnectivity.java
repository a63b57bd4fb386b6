package dev.trivet.optimizer.search;

import static java.util.Objects.requireNonNull;

import dev.trivet.optimizer.estimate.JoinGraph;

/**
 * Decides which sets of a graph's inputs are worth joining, so that the search avoids cross
 * products.
 */
final class JoinConnectivity {
  private final JoinGraph graph;

  /**
   * For each independent input, the independent inputs that a key or a binary condition links it
   * to.
   */
  private final long[] neighbors;

  private long independentMask;

  JoinConnectivity(JoinGraph graph) {
    this.graph = graph;
    neighbors = new long[graph.inputs().size()];
    for (int index = 0; index < neighbors.length; index++) {
      independentMask |= graph.findDependentJoin(1L << index) == null ? 1L << index : 0;
    }
    graph.keyClasses().forEach(keyClass -> link(keyClass.mask()));
    for (JoinGraph.Condition condition : graph.conditions()) {
      if (Long.bitCount(condition.mask()) == 2
          && JoinGraph.contains(independentMask, condition.mask())) {
        link(condition.mask());
      }
    }
  }

  /**
   * Returns whether the two disjoint sets may be joined, with a dependent input only on the right.
   */
  boolean canJoin(long left, long right) {
    if ((left & independentMask) == 0) {
      return false;
    }
    JoinGraph.DependentJoin join = graph.findDependentJoin(right);
    if (join != null) {
      return JoinGraph.contains(left, join.requiredMask());
    }
    long leftNeighbors = getNeighbors(left);
    // A set that is linked to nothing outside it needs a cross product sooner or later.
    return (leftNeighbors & right) != 0
        || JoinGraph.contains(left, leftNeighbors)
        || JoinGraph.contains(right, getNeighbors(right));
  }

  /**
   * Returns whether the inputs in {@code mask} can be joined in index order, without other inputs
   * and without a cross product.
   */
  boolean isConnected(long mask) {
    long reached = Long.lowestOneBit(mask) & independentMask;
    for (long previous = 0; reached != previous; ) {
      previous = reached;
      reached |= getNeighbors(reached) & mask;
    }
    for (long rest = mask & ~independentMask; rest != 0 && reached != 0; rest &= rest - 1) {
      JoinGraph.DependentJoin join =
          requireNonNull(graph.findDependentJoin(Long.lowestOneBit(rest)));
      reached |= JoinGraph.contains(reached, join.requiredMask()) ? Long.lowestOneBit(rest) : 0;
    }
    return reached != 0 && reached == mask;
  }

  private long getNeighbors(long mask) {
    long all = 0;
    for (long rest = mask; rest != 0; rest &= rest - 1) {
      all |= neighbors[Long.numberOfTrailingZeros(rest)];
    }
    return all;
  }

  private void link(long mask) {
    for (long rest = mask; rest != 0; rest &= rest - 1) {
      neighbors[Long.numberOfTrailingZeros(rest)] |= mask;
    }
  }
}
