package dev.trivet.optimizer.explain;

import dev.trivet.io.LaneReport;
import dev.trivet.io.LaneState;
import dev.trivet.io.LaneTimes;
import dev.trivet.plan.FragmentStatistics;
import dev.trivet.plan.QueryStatistics.FragmentRun;

/**
 * The time of the lanes of one or more workers, in one or more fragments.
 *
 * @param rowCount see {@link dev.trivet.plan.WorkerActivity#processedRowCount}
 */
record WorkerTime(LaneTimes build, LaneTimes probe, long rowCount) {
  static final WorkerTime NONE = new WorkerTime(LaneTimes.NONE, LaneTimes.NONE, 0);

  /**
   * The part of a committed {@code run} for which {@code worker} had no attempt counts as FINISHED.
   */
  static WorkerTime ofTask(FragmentRun run, FragmentStatistics worker) {
    LaneReport lanes = worker.activity().lanes();
    double outsideSeconds =
        lanes.laneCount() * run.elapsedSeconds() - lanes.build().add(lanes.probe()).sumSeconds();
    return new WorkerTime(
        lanes.build(),
        lanes
            .probe()
            .add(
                LaneTimes.of(
                    LaneState.FINISHED, run.isCommitted() ? Math.max(0, outsideSeconds) : 0)),
        worker.activity().processedRowCount());
  }

  WorkerTime add(WorkerTime other) {
    return new WorkerTime(
        build.add(other.build), probe.add(other.probe), rowCount + other.rowCount);
  }

  double sumSeconds() {
    return build.sumSeconds() + probe.sumSeconds();
  }

  double computeCpuSecondsPerRow() {
    return getSeconds(LaneState.COMPUTING) / Math.max(1, rowCount);
  }

  /** Returns the part of the time for which threads needed a core in which they had one. */
  double computeCoreFraction() {
    double lostSeconds = getSeconds(LaneState.PREEMPTED) + getSeconds(LaneState.CORE);
    return lostSeconds == 0 ? 1 : 1 - lostSeconds / (lostSeconds + getSeconds(LaneState.COMPUTING));
  }

  private double getSeconds(LaneState state) {
    return build.getSeconds(state) + probe.getSeconds(state);
  }
}
