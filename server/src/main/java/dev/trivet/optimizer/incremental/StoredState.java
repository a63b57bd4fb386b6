package dev.trivet.optimizer.incremental;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.TableWatermark;
import dev.trivet.columnar.DataType;
import dev.trivet.optimizer.Rewriter;
import dev.trivet.optimizer.rewrite.RuleContext;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Plans;
import dev.trivet.sql.SqlLimits;
import dev.trivet.storage.table.TableLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The state of a {@link MergeablePlan} that a materialized view keeps in an internal table. */
public record StoredState(Table view, Table table, List<TableWatermark> watermarks) {
  /** A merge reads and writes the whole state, which costs several scans of as many rows. */
  private static final int MIN_REDUCTION_FACTOR = 8;

  /** Up to this size, the fixed costs of a load dominate. */
  static final int SMALL_ROW_COUNT = 100_000;

  public static Optional<StoredState> findState(
      Table view, String fingerprint, CatalogSnapshot snapshot) {
    return view.getLastRefresh()
        .findState(fingerprint)
        .flatMap(
            state ->
                snapshot
                    .getState()
                    .findRelation(state.tableId())
                    .map(table -> new StoredState(view, (Table) table, state.watermarks())));
  }

  public static String computeFingerprint(MergeablePlan subplan) {
    return PlanFingerprint.compute(subplan.getStatePlan(), subplan.getStatePlan().outputs());
  }

  /** Returns whether a table can store the state, and a merge would be cheaper than the query. */
  public static boolean isWorthStoring(
      MergeablePlan subplan, ColumnAllocator allocator, CatalogSnapshot snapshot) {
    PlanNode state = subplan.getStatePlan();
    if (state.outputs().isEmpty()
        || state.outputs().size() > SqlLimits.MAX_COLUMN_COUNT
        || state.outputs().stream()
            .anyMatch(
                column -> column.type().equals(DataType.UNKNOWN) || column.type().isArray())) {
      return false;
    }

    long inputRowCount =
        Plans.findNodes(state, Scan.class).stream()
            .mapToLong(scan -> snapshot.getTable(scan.tableId()).getRowCount())
            .sum();
    return estimateRowCount(state, allocator, snapshot)
        <= Math.max(SMALL_ROW_COUNT, inputRowCount / MIN_REDUCTION_FACTOR);
  }

  static double estimateRowCount(
      PlanNode plan, ColumnAllocator allocator, CatalogSnapshot snapshot) {
    RuleContext context = RuleContext.createForAnalysis(plan, plan.outputs(), allocator, snapshot);
    return context.getEstimator().estimate(Rewriter.rewritePlan(plan, context)).rowCount();
  }

  public static TableLayout createLayout(MergeablePlan subplan) {
    List<TableLayout.ColumnLayout> columns = new ArrayList<>();
    for (Column column : subplan.getStatePlan().outputs()) {
      columns.add(new TableLayout.ColumnLayout("c" + columns.size(), column.type(), false));
    }
    return TableLayout.of(columns, TableLayout.Distribution.RANDOM, List.of());
  }

  public static Scan createScan(MergeablePlan subplan, Table table, Table view) {
    List<Column> outputs = subplan.allocateStateColumns();
    List<PlanNode.ScanColumn> columns =
        IntStream.range(0, outputs.size())
            .mapToObj(
                index ->
                    new PlanNode.ScanColumn(
                        outputs.get(index),
                        index,
                        table.statistics().columns().get(index).domain()))
            .toList();
    return new Scan(
        table.id(), view.name() + " (state)", columns, Constant.TRUE, List.of(), outputs);
  }

  /**
   * Returns a plan of the whole state in {@code snapshot}, or empty if it must be computed again.
   */
  public Optional<MergeablePlan.Delta> planCurrentState(
      MergeablePlan subplan, CatalogSnapshot snapshot) {
    return subplan
        .planDelta(watermarks, snapshot)
        .map(
            delta ->
                new MergeablePlan.Delta(
                    subplan.mergeStates(
                        List.of(createScan(subplan, table, view), delta.statePlan())),
                    delta.snapshot()));
  }
}
