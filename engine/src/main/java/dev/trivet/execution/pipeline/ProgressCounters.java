package dev.trivet.execution.pipeline;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.plan.FragmentProgress;
import dev.trivet.plan.JoinInput;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Plans;
import dev.trivet.storage.ScanCounters;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** Counts a worker's part of a {@link FragmentProgress}. Any thread may read it. */
public final class ProgressCounters {
  private record InputCounters(AtomicLong rowCount, AtomicLong finishCount) {}

  private final IdentityHashMap<PlanNode, InputCounters> countersByInput = new IdentityHashMap<>();
  private final IdentityHashMap<Scan, ScanCounters> countersByScan = new IdentityHashMap<>();
  private final List<InputCounters> inputs;
  private final List<ScanCounters> scans;

  ProgressCounters(PlanNode root) {
    inputs =
        JoinInput.findAll(root).stream()
            .map(
                input ->
                    countersByInput.computeIfAbsent(
                        input.node(), _ -> new InputCounters(new AtomicLong(), new AtomicLong())))
            .toList();
    scans =
        Plans.findNodes(root, Scan.class).stream()
            .map(scan -> countersByScan.computeIfAbsent(scan, _ -> new ScanCounters()))
            .toList();
  }

  public ScanCounters getScanCounters(Scan scan) {
    return requireNonNull(countersByScan.get(scan));
  }

  public FragmentProgress getProgress() {
    // Causes are read before their effects, so a count is never older than what vouches for it.
    long[] readRowCounts = readCounts(scans, ScanCounters::readRowCount);
    long[] finishCounts = readCounts(inputs, InputCounters::finishCount);
    return new FragmentProgress(
        readCounts(inputs, InputCounters::rowCount),
        finishCounts,
        readCounts(scans, ScanCounters::plannedRowCount),
        readCounts(scans, ScanCounters::selectedRowCount),
        readRowCounts);
  }

  /** Returns {@code pipeline}, with its rows counted if {@code node} is the input of a join. */
  Pipeline countRows(PlanNode node, Pipeline pipeline) {
    InputCounters counters = countersByInput.get(node);
    return counters == null ? pipeline : sink -> pipeline.run(createCountingSink(counters, sink));
  }

  private static BatchSink createCountingSink(InputCounters counters, BatchSink sink) {
    return new ForwardingSink(sink) {
      @Override
      public void accept(Batch batch) {
        counters.rowCount.addAndGet(batch.rowCount());
        downstream.accept(batch);
      }

      @Override
      public void finish() {
        // An input that its consumer stopped has more rows than were counted.
        counters.finishCount.addAndGet(downstream.needsInput() ? 1 : 0);
        downstream.finish();
      }
    };
  }

  private static <T> long[] readCounts(List<T> owners, Function<T, AtomicLong> counter) {
    long[] counts = new long[owners.size()];
    for (int index = 0; index < counts.length; index++) {
      counts[index] = counter.apply(owners.get(index)).get();
    }
    return counts;
  }
}
