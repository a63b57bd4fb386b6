package dev.trivet.optimizer.search;

import static java.util.Objects.requireNonNull;

import dev.trivet.optimizer.estimate.JoinEstimator;
import dev.trivet.optimizer.estimate.JoinGraph;
import dev.trivet.optimizer.estimate.JoinGraph.KeyOperands;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

  /**
   * Returns the left and right mask of each join, inputs before their users. Row counts alone can
   * give an order that loses a join's only key, so the orders that keep such keys compete with it.
   */
  List<long[]> choosePairs() {
    Set<KeyOperands> keptKeys = new HashSet<>();
    List<long[]> pairs = orderInputs(keptKeys);
    List<long[]> best = pairs;
    while (keptKeys.addAll(findLostKeys(pairs))) {
      pairs = orderInputs(keptKeys);
      best = estimateLargestRowCount(pairs) < estimateLargestRowCount(best) ? pairs : best;
    }
    return best;
  }

  /** Returns the rows of the largest input or output of any of the joins in {@code pairs}. */
  double estimateLargestRowCount(List<long[]> pairs) {
    return pairs.stream()
        .mapToDouble(pair -> estimateLargestRowCount(pair[0], pair[1]))
        .reduce(1, Math::max);
  }

  /** A join that has lost its key compares all pairs of rows, however few it emits. */
  private double estimateLargestRowCount(long left, long right) {
    return Math.max(
        Math.max(getRowCount(left), getRowCount(right)),
        estimator.getGraph().findLostKeys(left, right).isEmpty()
            ? getRowCount(left | right)
            : getRowCount(left) * getRowCount(right));
  }

  private List<KeyOperands> findLostKeys(List<long[]> pairs) {
    return pairs.stream()
        .flatMap(pair -> estimator.getGraph().findLostKeys(pair[0], pair[1]).stream())
        .toList();
  }

  private List<long[]> orderInputs(Set<KeyOperands> keptKeys) {
    List<Long> sets =
        new ArrayList<>(
            IntStream.range(0, estimator.getGraph().inputs().size())
                .mapToObj(index -> 1L << index)
                .toList());
    List<long[]> pairs = new ArrayList<>();
    while (sets.size() > 1) {
      long[] pair =
          choosePair(sets, allowsBushyShapes || pairs.isEmpty() ? 0 : sets.getLast(), keptKeys);
      pairs.add(pair);
      sets.removeAll(List.of(pair[0], pair[1]));
      sets.add(pair[0] | pair[1]);
    }
    return pairs;
  }

  private long[] choosePair(List<Long> sets, long requiredMask, Set<KeyOperands> keptKeys) {
    long[] best = null;
    int bestPenalty = Integer.MAX_VALUE;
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
          int penalty = computePenalty(left, right, keptKeys);
          if (penalty < bestPenalty || (penalty == bestPenalty && score < bestScore)) {
            bestPenalty = penalty;
            best = new long[] {left, right};
            bestScore = score;
          }
        }
      }
    }
    return requireNonNull(best, "no two sets of the join graph can be joined");
  }

  /**
   * Returns 0 for a join that endangers none of {@code keptKeys}. If later joins can add only
   * single inputs, an operand that reads several must be joined first.
   */
  private int computePenalty(long left, long right, Set<KeyOperands> keptKeys) {
    int penalty = 0;
    for (KeyOperands key : keptKeys) {
      long wideMask = Long.bitCount(key.leftMask()) > 1 ? key.leftMask() : key.rightMask();
      if (key.isLostBy(left, right)) {
        penalty += Long.SIZE;
      } else if (!allowsBushyShapes) {
        penalty += Long.bitCount(wideMask & ~(left | right));
      }
    }
    return penalty;
  }

  private double getRowCount(long mask) {
    return rowCounts.computeIfAbsent(mask, estimator::estimateRowCount);
  }
}
