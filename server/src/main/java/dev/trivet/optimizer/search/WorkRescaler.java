package dev.trivet.optimizer.search;

import dev.trivet.optimizer.cost.CostModel;
import dev.trivet.optimizer.cost.CpuCosts;
import dev.trivet.optimizer.cost.Work;
import dev.trivet.optimizer.estimate.Estimator;
import dev.trivet.optimizer.estimate.JoinEstimator;
import dev.trivet.optimizer.estimate.RowSize;
import dev.trivet.plan.Routing;

/**
 * Prices a chosen plan again after its row counts were corrected, by scaling each step's own work
 * with its rows. The search cannot do that, since it prunes a plan that has become a bad one.
 */
final class WorkRescaler {
  private final CostModel model;
  private final Estimator estimator;
  private Work extraWork = Work.NONE;

  /** The time of replicated builds and spills, which the probe pipelines do not hide. */
  private double extraSerialSeconds;

  WorkRescaler(CostModel model, Estimator estimator) {
    this.model = model;
    this.estimator = estimator;
  }

  void addFragment(Candidate root) {
    rescaleStep(root);
  }

  /**
   * Returns how much longer the fragments take whose {@code plannedWork} this is; may be negative.
   */
  double getExtraSeconds(Work plannedWork) {
    return plannedWork.add(extraWork).getElapsedSeconds()
        - plannedWork.getElapsedSeconds()
        + extraSerialSeconds;
  }

  /** Returns the candidate's corrected rows over its planned ones. */
  private double rescaleStep(Candidate candidate) {
    return switch (candidate.step()) {
      case Step.HashJoin join -> rescaleJoin(candidate, join);
      case Step.Operator operator -> rescaleStage(candidate, operator.input());
      case Step.Transfer transfer -> rescaleStage(candidate, transfer.input());
      case Step.Concatenate union ->
          union.inputs().stream().mapToDouble(this::rescaleStep).average().orElse(1);
      case Step.Source _, Step.Materialize _ -> 1;
    };
  }

  private double rescaleStage(Candidate stage, Candidate input) {
    double ratio = rescaleStep(input);
    addWork(subtractWork(stage, input), ratio - 1);
    return ratio;
  }

  private double rescaleJoin(Candidate candidate, Step.HashJoin join) {
    JoinTask task = join.task();
    double probeRatio = computeRatio(task, task.probeMask());
    double buildRatio = computeRatio(task, task.buildMask());
    double outputRatio = computeRatio(task, task.probeMask() | task.buildMask());
    rescaleSide(join.probe(), probeRatio);
    rescaleSide(join.build(), buildRatio);

    RowSize probe = scaleRows(join.probe().size(), probeRatio);
    RowSize build = scaleRows(join.build().size(), buildRatio);
    extraWork =
        extraWork.add(
            computeProbeWork(join, probe, build, scaleRows(candidate.size(), outputRatio)));
    addWork(computeProbeWork(join, join.probe().size(), join.build().size(), candidate.size()), -1);
    extraSerialSeconds +=
        computeBuildSeconds(join, probe, build)
            - computeBuildSeconds(join, join.probe().size(), join.build().size());
    if (join.globalFilter()) {
      double matchFraction = Math.min(1, task.matchFraction() * outputRatio / probeRatio);
      addWork(join.probe().cost().streamWork(), matchFraction - task.matchFraction());
    }
    return outputRatio;
  }

  private void rescaleSide(Candidate side, double ratio) {
    if (!(side.step() instanceof Step.Transfer transfer)) {
      rescaleStep(side);
      return;
    }
    rescaleStep(transfer.input());
    Work planned = subtractWork(side, transfer.input());
    if (transfer.routing() instanceof Routing.Broadcast) {
      // The planned work has a margin for an underestimate, which must not be scaled too.
      extraSerialSeconds +=
          model.getBroadcastWork(scaleRows(side.size(), ratio)).getElapsedSeconds()
              - planned.getElapsedSeconds();
    } else {
      addWork(planned, ratio - 1);
    }
  }

  private Work computeProbeWork(Step.HashJoin join, RowSize probe, RowSize build, RowSize output) {
    double tableBytes = computeTableBytes(join, build);
    return join.probe()
        .getLanes()
        .getCpuWork(
            CpuCosts.getLookupNanos(probe.rowCount(), join.task().keys().size(), tableBytes)
                + CpuCosts.getCopyNanos(output));
  }

  private double computeBuildSeconds(Step.HashJoin join, RowSize probe, RowSize build) {
    double tableBytes = computeTableBytes(join, build);
    double spilledFraction = 1 - model.getResidentFraction(0, tableBytes);
    Work fileWork =
        CostModel.getFileWork(probe, join.probe().getLanes())
            .add(CostModel.getFileWork(build, join.build().getLanes()));
    return join.build()
            .getLanes()
            .getCpuWork(CpuCosts.getBuildNanos(build, tableBytes))
            .cpuSeconds()
        + 2 * spilledFraction * fileWork.getElapsedSeconds();
  }

  /** Returns the size of the join's hash tables on the busiest worker. */
  private double computeTableBytes(Step.HashJoin join, RowSize build) {
    double bucketFraction = (double) join.probe().getLanes().laneCount() / model.getBucketCount();
    return build.getTableBytes()
        * join.build().getLanes().memoryFactor()
        * (join.perBucket() ? bucketFraction : 1);
  }

  private double computeRatio(JoinTask task, long mask) {
    JoinEstimator planned = task.estimator();
    return estimator.findCounterpart(planned).estimateRowCount(mask)
        / planned.estimateRowCount(mask);
  }

  private void addWork(Work work, double factor) {
    extraWork = extraWork.add(work.multiply(factor));
  }

  private static Work subtractWork(Candidate stage, Candidate input) {
    return stage.cost().getFragmentWork().add(input.cost().getFragmentWork().multiply(-1));
  }

  private static RowSize scaleRows(RowSize size, double ratio) {
    return size.withRowCount(size.rowCount() * ratio);
  }
}
