package dev.trivet.execution.pipeline;

import dev.trivet.columnar.BatchSink;
import dev.trivet.execution.pipeline.SplitStealer.SplitRun;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.StealSite;
import java.util.List;

/** Scans those of a task's splits that no other task takes, and then other tasks' splits. */
final class SplitLoop implements Pipeline {
  private final FragmentExecutor executor;
  private final Scan scan;
  private final Scope scope;
  private final SplitStealer stealer;
  private final SplitRun ownRun;
  private final ScanPipeline ownScan;

  SplitLoop(FragmentExecutor executor, Scan scan, StealSite site, Scope scope) {
    this.executor = executor;
    this.scan = scan;
    this.scope = scope;
    stealer = new SplitStealer(executor, site.nodeIndex(), scope, /* repeatsBuilds= */ false);
    ownRun = stealer.addOwnRun(stealer.listSplits(scan, scope.buckets));
    ownScan = createScan(ownRun, /* isStolen= */ false);
    stealer.publishQueue();
  }

  @Override
  public void run(List<BatchSink> sinks) {
    RangeSequence ranges = scope.getRanges();
    List<BatchSink> delayed = ranges.orderStage(scan, scope.rangeIndex, sinks);
    List<BatchSink> shared = LaneSinks.wrapEach(delayed, LaneSinks::serializeCalls);
    ranges.awaitScanStart(scope.rangeIndex);
    // A worker must not take splits that it cannot start.
    ownScan.awaitRuntimeFilters();
    stealer.runAllSplits(
        1,
        () -> {
          ownScan.run(shared);
          ownRun.finish();
          ranges.startNextScan(scope.rangeIndex);
        },
        shared,
        run -> createScan(run, /* isStolen= */ true).run(shared));
    executor.runLanes(lane -> delayed.get(lane).finish());
  }

  private ScanPipeline createScan(SplitRun run, boolean isStolen) {
    return new ScanPipeline(
        executor, scan, scope.enterSplits(Scope.Level.SPLITS, scan, run, isStolen));
  }
}
