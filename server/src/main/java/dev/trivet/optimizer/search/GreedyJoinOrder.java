package dev.trivet.optimizer.search;

import static java.util.Objects.requireNonNull;

import dev.trivet.optimizer.estimate.JoinEstimator;
import dev.trivet.optimizer.estimate.JoinGraph;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Orders a graph that is too large for the exhaustive search, by always taking the most reducing
 * join.
 */
final class GreedyJoinOrder {
  private final JoinEstimator estimator;
  private final JoinConnectivity connectivity;
  private final boolean allowsBushyShapes;
  private final Map<Long, Double> rowCounts = new HashMap<>();

  GreedyJoinOrder(
      JoinEstimator estimator, JoinConnectivity connectivity, boolean allowsBushyShapes) {
    this.estimator = estimator;
    this.connectivity = connectivity;
    this.allowsBushyShapes = allowsBushyShapes;
  }

  /** Returns the left and right mask of each join, inputs before their users. */
  List<long[]> choosePairs() {
    List<Long> sets =
        new ArrayList<>(
            IntStream.range(0, estimator.getGraph().inputs().size())
                .mapToObj(index -> 1L << index)
                .toList());
    List<long[]> pairs = new ArrayList<>();
    while (sets.size() > 1) {
      long[] pair = choosePair(sets, allowsBushyShapes || pairs.isEmpty() ? 0 : sets.getLast());
      pairs.add(pair);
      sets.removeAll(List.of(pair[0], pair[1]));
      sets.add(pair[0] | pair[1]);
    }
    return pairs;
  }

  private long[] choosePair(List<Long> sets, long requiredMask) {
    long[] best = null;
    double bestScore = Double.POSITIVE_INFINITY;
    for (long left : sets) {
      for (long right : sets) {
        if (left != right
            && JoinGraph.contains(left | right, requiredMask)
            && connectivity.canJoin(left, right)) {
          double score =
              getRowCount(left | right)
                  / Math.max(getRowCount(left), getRowCount(right))
                  * Math.log1p(getRowCount(left | right));
          if (best == null || score < bestScore) {
            best = new long[] {left, right};
            bestScore = score;
          }
        }
      }
    }
    return requireNonNull(best, "no two sets of the join graph can be joined");
  }

  private double getRowCount(long mask) {
    return rowCounts.computeIfAbsent(mask, estimator::estimateRowCount);
  }
}
