package dev.trivet.execution.remote;

import java.util.Arrays;

/**
 * Chooses the requests that a lookup below a limited sort sends before its buffers are full, since
 * only the rows that reach the sort raise its threshold.
 *
 * <p>The rows are divided into intervals. If an interval's best score is among the best {@code k}
 * so far, that row's owner gets a request. In random order, {@code n} intervals cause about {@code
 * k ln n} requests, which include the best rows of the whole input.
 */
final class EarlyRequestPolicy {
  static final int NO_OWNER = -1;

  /** With a larger share of the limit there are few owners, so each request is a large sample. */
  private static final int MAX_SCORE_COUNT = 8;

  private static final int EXTRA_SCORE_COUNT = 2;

  /** Limits the requests if the scores ascend, so that every interval has the best one. */
  private static final int MAX_REQUESTS_PER_SCORE = 16;

  private final int intervalRowCount;

  /** In ascending order. */
  private final long[] bestScores;

  private int remainingRequestCount;
  private int rowCount;
  private long intervalScore = Long.MIN_VALUE;
  private int intervalOwner = NO_OWNER;

  /** {@code laneLimit} is the sort's limit divided by the lanes of all tasks. */
  EarlyRequestPolicy(int laneLimit, int intervalRowCount) {
    this.intervalRowCount = intervalRowCount;
    bestScores = new long[Math.min(MAX_SCORE_COUNT, laneLimit + EXTRA_SCORE_COUNT)];
    Arrays.fill(bestScores, Long.MIN_VALUE);
    remainingRequestCount = MAX_REQUESTS_PER_SCORE * bestScores.length;
  }

  /**
   * Records a batch whose best row has {@code score} and waits for {@code owner}. Returns the owner
   * that should get a request now, or {@link #NO_OWNER}.
   */
  int recordBatch(int batchRowCount, long score, int owner) {
    if (score > intervalScore) {
      intervalScore = score;
      intervalOwner = owner;
    }
    rowCount += batchRowCount;
    return rowCount < intervalRowCount ? NO_OWNER : endInterval();
  }

  private int endInterval() {
    long score = intervalScore;
    rowCount = 0;
    intervalScore = Long.MIN_VALUE;
    if (score <= bestScores[0] || remainingRequestCount == 0) {
      return NO_OWNER;
    }
    remainingRequestCount--;
    bestScores[0] = score;
    Arrays.sort(bestScores);
    return intervalOwner;
  }
}
