package dev.trivet.execution.pipeline;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.LongVector;
import dev.trivet.plan.TopBounds;
import java.util.Collections;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A node's threshold for a fragment's {@link TopBounds}. It deals in scores: a key, complemented in
 * an ascending order, so that a higher score always comes first. At least the limit's number of
 * this attempt's rows, on this node or on all, have a score of at least the threshold.
 */
public final class TopThreshold {
  final TopBounds bounds;

  private final AtomicLong threshold = new AtomicLong(Long.MIN_VALUE);
  private final PriorityQueue<Long> bestScores = new PriorityQueue<>();

  TopThreshold(TopBounds bounds) {
    this.bounds = bounds;
  }

  /** Accepts a threshold that the scores of all nodes justify. */
  public void raiseThreshold(long score) {
    threshold.accumulateAndGet(score, Math::max);
  }

  /** Returns the highest scores of up to {@code count} different rows of this node. */
  public synchronized long[] getBestScores(int count) {
    return bestScores.stream()
        .sorted(Collections.reverseOrder())
        .limit(count)
        .mapToLong(Long::longValue)
        .toArray();
  }

  long getThreshold() {
    return threshold.get();
  }

  /** Returns the mask whose exclusive or with a key gives its score. */
  long getScoreMask() {
    return bounds.key().descending() ? 0 : -1;
  }

  /** Returns a sink that records the scores of the rows that it passes on to the sort. */
  BatchSink recordScores(BatchSink sort) {
    int keyIndex = bounds.source().outputs().indexOf(bounds.key().column());
    return new ForwardingSink(sort) {
      @Override
      public void accept(Batch batch) {
        addScores((LongVector) batch.getColumn(keyIndex), batch.rowCount());
        downstream.accept(batch);
      }
    };
  }

  private void addScores(LongVector keys, int rowCount) {
    long mask = getScoreMask();
    long minimum = getThreshold();
    for (int row = 0; row < rowCount; row++) {
      long score = keys.values()[row] ^ mask;
      if (score > minimum && !keys.isNull(row)) {
        addScore(score);
        minimum = getThreshold();
      }
    }
  }

  private synchronized void addScore(long score) {
    bestScores.add(score);
    if (bestScores.size() > bounds.limit()) {
      bestScores.remove();
    }
    if (bestScores.size() == bounds.limit()) {
      raiseThreshold(bestScores.element());
    }
  }
}
