package dev.trivet.cluster;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.network.Transport;
import dev.trivet.node.QueryMessages.RunFragment;
import java.util.concurrent.atomic.AtomicBoolean;

/** A barrier for kills that follow a {@code ReportRange}, for which no fragment waits. */
final class FragmentReplies {
  private FragmentReplies() {}

  /**
   * Has {@code workerId} run its next result fragment without replying to the query, which then
   * cannot end before that worker is killed. Replaces the worker's request interceptor.
   */
  static void withholdResultUntilKilled(InProcessCluster cluster, String workerId) {
    Transport coordinator = cluster.getNode("coordinator-0").getTransport();
    AtomicBoolean isForwarded = new AtomicBoolean();
    cluster
        .getNode(workerId)
        .getTransport()
        .setRequestInterceptor(
            request -> {
              if (request instanceof RunFragment run
                  && run.isResult()
                  && !isForwarded.getAndSet(true)) {
                var _ = coordinator.call(workerId, run);
                InProcessCluster.waitUntil(
                    workerId + " is killed", () -> !cluster.isRunning(workerId));
                throw new TrivetException(SqlState.CONNECTION_FAILURE, workerId + " was killed");
              }
            });
  }
}
