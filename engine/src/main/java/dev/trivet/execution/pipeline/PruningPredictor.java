package dev.trivet.execution.pipeline;

import dev.trivet.execution.pipeline.Scope.Level;
import dev.trivet.plan.Column;
import dev.trivet.plan.OperatorMetric;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.ScanColumn;
import dev.trivet.plan.Plans;
import dev.trivet.plan.RuntimeFilter;
import dev.trivet.storage.scan.ScanCounters;
import dev.trivet.storage.scan.ScanFilter;
import dev.trivet.storage.scan.SplitSource;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Predicts whether the filters that a scan does not have yet will exclude pages, in which case
 * reading it early would waste the disks' time.
 */
final class PruningPredictor {
  /** A build that scans this fraction of its table is taken to have keys in all of their range. */
  private static final double MIN_SELECTED_FRACTION = 0.9;

  /** With one key in this many rows, nearly every page of the probe side has a match. */
  private static final int MAX_ROWS_PER_KEY = 256;

  /** The filters of a scan that read a clustered column. */
  private record PruningFilters(boolean hasThreshold, List<RuntimeFilter.Target> targets) {}

  private final FragmentAnalysis analysis;
  private final FragmentTables tables;
  private final int[] buckets;
  private final IdentityHashMap<Scan, PruningFilters> pruningFilters = new IdentityHashMap<>();

  /** By the id of a co-located join's filter, the scan that supplies the join's build rows. */
  private final Map<Integer, Scan> sourceScans = new HashMap<>();

  PruningPredictor(FragmentAnalysis analysis, FragmentTables tables, int[] buckets) {
    this.analysis = analysis;
    this.tables = tables;
    this.buckets = buckets;
    for (Join join : Plans.findNodes(analysis.getRoot(), Join.class)) {
      if (!join.isReplicated() && findProbeLeaf(join.right()) instanceof Scan source) {
        join.runtimeFilters().stream()
            .filter(filter -> !filter.global())
            .forEach(filter -> sourceScans.put(filter.id(), source));
      }
    }
  }

  synchronized boolean expectsPruning(Scan scan, Scope scope) {
    PruningFilters filters = pruningFilters.computeIfAbsent(scan, this::findPruningFilters);
    for (RuntimeFilter.Target target : filters.targets) {
      Level level = analysis.getFilterLevel(target.id());
      if (!scope.find(level).getFilter(target.id()).isDone() && !expectsKeysInAllPages(target)) {
        return true;
      }
    }
    return filters.hasThreshold;
  }

  private static PlanNode findProbeLeaf(PlanNode node) {
    return node.children().isEmpty() ? node : findProbeLeaf(node.children().getFirst());
  }

  private boolean expectsKeysInAllPages(RuntimeFilter.Target target) {
    Scan source = sourceScans.get(target.id());
    if (source == null) {
      return false;
    }
    OperatorProfiler profiler = analysis.getProfiler().getOperator(source);
    ScanCounters counters = profiler.scanCounters;
    return counters.selectedRowCount().get()
            > MIN_SELECTED_FRACTION * counters.plannedRowCount().get()
        && profiler.readMetric(OperatorMetric.ROW_COUNT)
            >= counters.readRowCount().get() / MAX_ROWS_PER_KEY;
  }

  private PruningFilters findPruningFilters(Scan scan) {
    List<Column> columns = scan.columns().stream().map(ScanColumn::column).toList();
    return new PruningFilters(
        analysis
            .createThresholdFilter(scan, columns)
            .map(ScanFilter::getColumnIndexes)
            .filter(indexes -> hasClusteredColumn(scan, indexes))
            .isPresent(),
        scan.runtimeFilters().stream()
            .filter(
                target ->
                    target.isDistributionKey()
                        || hasClusteredColumn(scan, Column.findIndexes(target.columns(), columns)))
            .toList());
  }

  private boolean hasClusteredColumn(Scan scan, int[] columnIndexes) {
    SplitSource source = tables.openSource(scan);
    return Arrays.stream(columnIndexes).anyMatch(index -> source.isClustered(buckets, index));
  }
}
