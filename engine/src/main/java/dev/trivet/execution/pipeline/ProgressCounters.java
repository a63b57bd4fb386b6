package dev.trivet.execution.pipeline;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.plan.FragmentProgress;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Plans;
import dev.trivet.storage.ScanCounters;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** Counts a worker's part of a {@link FragmentProgress}. Any thread may read it. */
public final class ProgressCounters {
  private record NodeCounters(
      AtomicLong rowCount, AtomicLong rangeFinishCount, AtomicLong finishCount) {}

  private final IdentityHashMap<PlanNode, NodeCounters> countersByNode = new IdentityHashMap<>();
  private final IdentityHashMap<Scan, ScanCounters> countersByScan = new IdentityHashMap<>();
  private final List<NodeCounters> nodes;
  private final List<ScanCounters> scans;

  ProgressCounters(PlanNode root) {
    nodes =
        Plans.findNodes(root, PlanNode.class).stream()
            .map(
                node ->
                    countersByNode.computeIfAbsent(
                        node,
                        _ ->
                            new NodeCounters(new AtomicLong(), new AtomicLong(), new AtomicLong())))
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
    // Read first, so that a node never appears finished with only a part of its rows.
    long[] finishCounts = readCounts(nodes, NodeCounters::finishCount);
    long[] readRowCounts = readCounts(scans, ScanCounters::readRowCount);
    return new FragmentProgress(
        readCounts(nodes, NodeCounters::rowCount),
        finishCounts,
        readCounts(scans, ScanCounters::plannedRowCount),
        readCounts(scans, ScanCounters::selectedRowCount),
        readRowCounts);
  }

  /**
   * Returns {@code sinks}, with what they receive counted as the output of {@code node}. A task has
   * finished once its {@code rangeCount} ranges have.
   */
  List<BatchSink> countRows(PlanNode node, int rangeCount, List<BatchSink> sinks) {
    NodeCounters counters = requireNonNull(countersByNode.get(node));
    AtomicInteger openCount = new AtomicInteger(sinks.size());
    return LaneSinks.wrapEach(
        sinks,
        sink ->
            new ForwardingSink(sink) {
              @Override
              public void accept(Batch batch) {
                counters.rowCount.addAndGet(batch.rowCount());
                downstream.accept(batch);
              }

              @Override
              public void finish() {
                // A node that its consumer stopped has more rows than were counted.
                if (downstream.needsInput()
                    && openCount.decrementAndGet() == 0
                    && counters.rangeFinishCount.incrementAndGet() % rangeCount == 0) {
                  counters.finishCount.incrementAndGet();
                }
                downstream.finish();
              }
            });
  }

  private static <T> long[] readCounts(List<T> owners, Function<T, AtomicLong> counter) {
    long[] counts = new long[owners.size()];
    for (int index = 0; index < counts.length; index++) {
      counts[index] = counter.apply(owners.get(index)).get();
    }
    return counts;
  }
}
