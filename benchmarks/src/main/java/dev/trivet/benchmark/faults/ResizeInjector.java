package dev.trivet.benchmark.faults;

import dev.trivet.benchmark.faults.FaultInjector.Remedy;
import dev.trivet.cluster.ResizeClient;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Retires workers, adds them again and splits buckets, so that a fault can strike during a move.
 */
record ResizeInjector(FaultTarget target, ClusterInspector inspector, RandomGenerator random) {
  /** Retires a worker until it is empty, and replaces its machine by a new one. */
  Remedy replaceWorker(String nodeId) throws IOException {
    retireAndDrain(nodeId);
    target.killNode(nodeId);
    new NodeFiles(target.getDataDirectories(nodeId)).eraseFiles();
    return () -> {
      target.startNode(nodeId);
      addWorker(nodeId);
    };
  }

  /** Starts a random kind of move, and returns within about one round of maintenance. */
  Remedy startMove() {
    List<String> workerIds = target.getWorkerIds();
    String nodeId = workerIds.get(random.nextInt(workerIds.size()));
    switch (random.nextInt(3)) {
      case 0 -> getClient().retireWorkers(List.of(nodeId));
      case 1 -> {
        retireAndDrain(nodeId);
        addWorker(nodeId);
      }
      default -> splitBuckets(nodeId);
    }
    long maxDelayNanos = target.getFailureTimeout().dividedBy(6).toNanos();
    double fraction = random.nextDouble();
    Clock.getSystemClock().sleep(Duration.ofNanos((long) (fraction * fraction * maxDelayNanos)));
    return () -> addWorker(nodeId);
  }

  /** At the limit of the bucket count, retires the worker instead. */
  private void splitBuckets(String nodeId) {
    try {
      getClient().splitBuckets();
    } catch (TrivetException e) {
      if (e.getSqlState() != SqlState.PROGRAM_LIMIT_EXCEEDED) {
        throw e;
      }
      getClient().retireWorkers(List.of(nodeId));
    }
  }

  private void retireAndDrain(String nodeId) {
    getClient().retireWorkers(List.of(nodeId));
    inspector.awaitEmptyWorker(nodeId);
  }

  /** Repeats the call, because the cluster may still be recovering from a fault. */
  private void addWorker(String nodeId) {
    inspector.awaitSuccess(() -> getClient().addWorkers(List.of(nodeId)));
  }

  private ResizeClient getClient() {
    return new ResizeClient(target.getUrl());
  }
}
