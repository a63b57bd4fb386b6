package dev.trivet.coordinator.query;

import dev.trivet.execution.pipeline.TopThreshold;
import dev.trivet.io.network.Transport;
import dev.trivet.node.QueryMessages.RaiseThreshold;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.node.QueryMessages.WorkerProgress;
import dev.trivet.plan.TopBounds;
import java.util.Arrays;
import java.util.Collection;
import java.util.Set;

/** Turns the best scores of an attempt's workers into a {@link TopThreshold} for all of them. */
final class ThresholdPublisher {
  /** A worker reports a few times its share of the limit. Fewer scores only lower the threshold. */
  private static final int SHARE_FACTOR = 2;

  private static final int EXTRA_SCORE_COUNT = 4;

  private final Transport transport;
  private final RunFragment request;
  private final Set<String> workerIds;

  /** 0 if the fragment has no threshold. */
  private final int limit;

  private long threshold = Long.MIN_VALUE;

  ThresholdPublisher(Transport transport, RunFragment request, Set<String> workerIds) {
    this.transport = transport;
    this.request = request;
    this.workerIds = workerIds;
    limit = request.fragment().findTopBounds().map(TopBounds::limit).orElse(0);
  }

  /** Returns how many scores to ask of each worker. */
  int getScoreCount() {
    return Math.min(limit, SHARE_FACTOR * limit / workerIds.size() + EXTRA_SCORE_COUNT);
  }

  /** Takes at most one report of each worker, so that no row is counted twice. */
  void acceptReports(Collection<WorkerProgress> reports) {
    long[] scores =
        reports.stream()
            .flatMapToLong(report -> Arrays.stream(report.bestScores()))
            .sorted()
            .toArray();
    if (limit > 0 && scores.length >= limit && scores[scores.length - limit] > threshold) {
      threshold = scores[scores.length - limit];
      // A worker that misses the call only drops fewer rows.
      var _ =
          transport.callAll(
              workerIds, new RaiseThreshold(request.queryId(), request.attemptId(), threshold));
    }
  }
}
