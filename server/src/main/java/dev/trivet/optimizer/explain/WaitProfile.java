package dev.trivet.optimizer.explain;

import dev.trivet.io.LaneTimes;
import dev.trivet.plan.QueryStatistics.FragmentRun;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/**
 * What the workers' lanes did in a query's fragments.
 *
 * @param workers by node identifier
 * @param awaitedWorkers those that others waited for, the longest first
 */
record WaitProfile(
    WorkerTime total, Map<String, WorkerTime> workers, List<AwaitedWorker> awaitedWorkers) {
  /**
   * A worker that others waited for.
   *
   * @param waits the time of the other workers' lanes
   * @param rowRatio its rows over the median worker's
   * @param cpuPerRowRatio its CPU time for a row over the median worker's
   */
  record AwaitedWorker(
      String nodeId, LaneTimes waits, WorkerTime time, double rowRatio, double cpuPerRowRatio) {}

  static WaitProfile create(List<FragmentRun> runs) {
    Map<String, WorkerTime> workers = new TreeMap<>();
    Map<String, LaneTimes> waitsByPeer = new TreeMap<>();
    for (FragmentRun run : runs) {
      run.workers()
          .forEach(
              (nodeId, worker) -> {
                workers.merge(nodeId, WorkerTime.ofTask(run, worker), WorkerTime::add);
                Map<String, LaneTimes> peerWaits = worker.activity().lanes().peerWaits();
                peerWaits.forEach((id, waits) -> waitsByPeer.merge(id, waits, LaneTimes::add));
              });
    }
    var rowRatio = divideByMedian(workers, time -> (double) time.rowCount());
    var cpuPerRowRatio = divideByMedian(workers, WorkerTime::computeCpuSecondsPerRow);
    return new WaitProfile(
        workers.values().stream().reduce(WorkerTime.NONE, WorkerTime::add),
        workers,
        waitsByPeer.entrySet().stream()
            .map(
                peer -> {
                  WorkerTime time = workers.getOrDefault(peer.getKey(), WorkerTime.NONE);
                  return new AwaitedWorker(
                      peer.getKey(),
                      peer.getValue(),
                      time,
                      rowRatio.applyAsDouble(time),
                      cpuPerRowRatio.applyAsDouble(time));
                })
            .sorted(Comparator.comparingDouble(worker -> -worker.waits.sumSeconds()))
            .toList());
  }

  /** The median is that of the workers with a positive {@code measure}. */
  private static ToDoubleFunction<WorkerTime> divideByMedian(
      Map<String, WorkerTime> workers, ToDoubleFunction<WorkerTime> measure) {
    double[] values =
        workers.values().stream().mapToDouble(measure).filter(x -> x > 0).sorted().toArray();
    double median = values.length == 0 ? 1 : values[(values.length - 1) / 2];
    return time -> measure.applyAsDouble(time) / median;
  }
}
