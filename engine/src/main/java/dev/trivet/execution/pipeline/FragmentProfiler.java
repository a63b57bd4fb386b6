package dev.trivet.execution.pipeline;

import static java.util.Objects.requireNonNull;

import dev.trivet.io.LaneLedger;
import dev.trivet.io.WorkMeter;
import dev.trivet.plan.FragmentProgress;
import dev.trivet.plan.OperatorMetric;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Plans;
import dev.trivet.storage.scan.ScanCounters;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.ToLongFunction;

/** The counters of all operators of one attempt on one worker. Any thread may read them. */
public final class FragmentProfiler {
  /** Is charged for encoding, storing and mirroring the root's rows. */
  final OperatorProfiler output;

  /** Is charged for the wait for other workers after the last row. It belongs to no operator. */
  final WorkMeter lastStepMeter;

  private final LaneLedger ledger = new LaneLedger();
  private final long startNanos = System.nanoTime();
  private final IdentityHashMap<PlanNode, OperatorProfiler> operatorsByNode =
      new IdentityHashMap<>();
  private final List<OperatorProfiler> operators = new ArrayList<>();
  private final List<ScanCounters> scans = new ArrayList<>();

  FragmentProfiler(PlanNode root) {
    addOperators(root, ledger.probe);
    for (PlanNode node : Plans.findNodes(root, PlanNode.class)) {
      operators.add(getOperator(node));
      if (node instanceof Scan) {
        scans.add(operators.getLast().scanCounters);
      }
    }
    output = new OperatorProfiler(startNanos, ledger.probe, ledger.probe);
    operators.add(output);
    lastStepMeter = new WorkMeter(ledger.probe);
  }

  public LaneLedger getLedger() {
    return ledger;
  }

  public ScanCounters getScanCounters(Scan scan) {
    return getOperator(scan).scanCounters;
  }

  public FragmentProgress getProgress() {
    List<OperatorProfiler> nodes = operators.subList(0, operators.size() - 1);
    // Read first, so that a node never appears finished with only a part of its rows.
    long[] finishCounts = readCounts(nodes, OperatorProfiler::getFinishCount);
    long[] readRowCounts = readCounts(scans, scan -> scan.readRowCount().get());
    return new FragmentProgress(
        readCounts(nodes, node -> node.readMetric(OperatorMetric.ROW_COUNT)),
        finishCounts,
        readCounts(scans, scan -> scan.plannedRowCount().get()),
        readCounts(scans, scan -> scan.selectedRowCount().get()),
        readRowCounts);
  }

  /** Returns the value of {@link dev.trivet.plan.WorkerReport#operators}. */
  public List<long[]> readMetrics() {
    List<long[]> metrics = operators.stream().map(OperatorProfiler::readMetrics).toList();
    int rowCountIndex = OperatorMetric.ROW_COUNT.ordinal();
    metrics.getLast()[rowCountIndex] = metrics.getFirst()[rowCountIndex];
    return metrics;
  }

  public long getOutputRowCount() {
    return operators.getFirst().readMetric(OperatorMetric.ROW_COUNT);
  }

  /** Returns the sum of {@code metric} over all operators. */
  public long sumMetric(OperatorMetric metric) {
    return operators.stream().mapToLong(operator -> operator.readMetric(metric)).sum();
  }

  OperatorProfiler getOperator(PlanNode node) {
    return requireNonNull(operatorsByNode.get(node), "the node is not in the fragment's plan");
  }

  /** All that feeds a hash table counts as a build, also the probes of other tables. */
  private void addOperators(PlanNode node, LaneLedger.Phase phase) {
    operatorsByNode.computeIfAbsent(
        node,
        _ -> new OperatorProfiler(startNanos, phase, node instanceof Join ? ledger.build : phase));
    if (node instanceof Join join) {
      addOperators(join.left(), phase);
      addOperators(join.right(), ledger.build);
    } else {
      node.children().forEach(child -> addOperators(child, phase));
    }
  }

  private static <T> long[] readCounts(List<T> owners, ToLongFunction<T> counter) {
    long[] counts = new long[owners.size()];
    Arrays.setAll(counts, index -> counter.applyAsLong(owners.get(index)));
    return counts;
  }
}
