package dev.trivet.cluster;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.node.QueryMessages.ReportRange;
import dev.trivet.node.QueryMessages.RunFragment;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Kills a worker during the first attempt that has checkpoints, once exactly the chosen ranges are
 * committed. The worker's reply is withheld, so the attempt cannot end before that.
 */
final class CheckpointFault implements AutoCloseable {
  private final InProcessCluster cluster;
  private final int victimTask;
  private final Set<Integer> committedIndexes;
  private final List<RunFragment> calls = new CopyOnWriteArrayList<>();
  private final Map<Long, List<Thread>> reportThreads = new ConcurrentHashMap<>();
  private final AtomicBoolean isForwarded = new AtomicBoolean();

  CheckpointFault(InProcessCluster cluster, int victimTask, Set<Integer> committedIndexes) {
    this.cluster = cluster;
    this.victimTask = victimTask;
    this.committedIndexes = committedIndexes;
    for (String nodeId : cluster.getNodeIds()) {
      cluster
          .getNode(nodeId)
          .getTransport()
          .setRequestInterceptor(request -> interceptRequest(nodeId, request));
    }
  }

  /** Returns the calls that the workers have received, one for each worker and attempt. */
  List<RunFragment> getCalls() {
    return calls;
  }

  boolean hasResumed() {
    return calls.stream()
        .anyMatch(
            run -> run.checkpoints() != null && !run.checkpoints().committedRanges().isEmpty());
  }

  /** Removes the interceptors, and restarts the killed worker. */
  @Override
  public void close() {
    for (String nodeId : cluster.getNodeIds()) {
      if (cluster.isRunning(nodeId)) {
        cluster.getNode(nodeId).getTransport().setRequestInterceptor(_ -> {});
      } else {
        cluster.startNode(nodeId);
      }
    }
    cluster.waitUntilReady();
  }

  private void interceptRequest(String nodeId, Object request) {
    if (request instanceof RunFragment run) {
      calls.add(run);
      if (run.checkpoints() != null
          && nodeId.equals(run.layout().taskNodeIds().get(victimTask % run.layout().getTaskCount()))
          && !isForwarded.getAndSet(true)) {
        killAfterCommits(nodeId, run);
      }
    } else if (request instanceof ReportRange report) {
      int index = getRangeIds(findFailingCall()).indexOf(report.rangeId());
      if (index >= 0 && !committedIndexes.contains(index)) {
        throw new TrivetException(SqlState.CONNECTION_FAILURE, "the test drops this report");
      }
      reportThreads
          .computeIfAbsent(report.rangeId(), _ -> new CopyOnWriteArrayList<>())
          .add(Thread.currentThread());
    }
  }

  private void killAfterCommits(String nodeId, RunFragment run) {
    var _ = cluster.getNode("coordinator-0").getTransport().call(nodeId, run);
    for (int index : committedIndexes) {
      InProcessCluster.waitUntil(
          "the coordinator has handled all reports of range " + index,
          () ->
              reportThreads.getOrDefault(getRangeIds(run).get(index), List.of()).stream()
                      .filter(thread -> !thread.isAlive())
                      .count()
                  == run.layout().getTaskCount());
    }
    cluster.killNode(nodeId);
    throw new TrivetException(SqlState.CONNECTION_FAILURE, nodeId + " was killed");
  }

  private RunFragment findFailingCall() {
    return calls.stream().filter(run -> run.checkpoints() != null).findFirst().orElseThrow();
  }

  private static List<Long> getRangeIds(RunFragment run) {
    return Objects.requireNonNull(run.checkpoints()).rangeIds();
  }
}
