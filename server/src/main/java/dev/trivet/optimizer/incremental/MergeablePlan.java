package dev.trivet.optimizer.incremental;

import dev.trivet.catalog.AppendLog;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.TableWatermark;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.Union;
import dev.trivet.plan.PlanNode.Values;
import dev.trivet.plan.Plans;
import dev.trivet.sql.planner.ColumnRenamer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** A subplan whose rows follow from a state that appends only add to. */
public final class MergeablePlan {
  /** The state of only the new rows. {@code snapshot} has the internal tables that it scans. */
  public record Delta(PlanNode statePlan, CatalogSnapshot snapshot) {}

  private final PlanNode node;
  private final StateForm form;
  private final PlanNode statePlan;
  private final ColumnAllocator allocator;

  MergeablePlan(PlanNode node, StateForm form, ColumnAllocator allocator) {
    this.node = node;
    this.form = form;
    this.allocator = allocator;
    statePlan = form.createState(form.getInput());
  }

  /**
   * Returns disjoint subplans of the normalized {@code plan} that have all scans of its largest
   * table, or none. They are its lowest accepted aggregates and limited sorts, or else all its
   * rows.
   */
  public static List<MergeablePlan> findAll(
      PlanNode plan,
      ColumnAllocator allocator,
      CatalogSnapshot snapshot,
      Predicate<MergeablePlan> isAccepted) {
    return Plans.findNodes(plan, Scan.class).stream()
        .map(scan -> snapshot.getTable(scan.tableId()))
        .max(Comparator.comparingLong(Table::getRowCount))
        .map(table -> new MergeableSearch(table, allocator, isAccepted).searchPlan(plan))
        .orElse(List.of());
  }

  /** Returns {@code plan} with each subplan computed from its entry of {@code states}. */
  public static PlanNode replaceNodes(PlanNode plan, Map<MergeablePlan, PlanNode> states) {
    IdentityHashMap<PlanNode, PlanNode> replacements = new IdentityHashMap<>();
    states.forEach((subplan, state) -> replacements.put(subplan.node, subplan.finishState(state)));
    return applyReplacements(plan, replacements);
  }

  public PlanNode getNode() {
    return node;
  }

  /** Returns whether the state is just the rows of {@link #getNode}. */
  public boolean keepsAllRows() {
    return form instanceof StateForm.AllRows;
  }

  /** Returns the plan of the whole state. Every other state matches its outputs by position. */
  public PlanNode getStatePlan() {
    return statePlan;
  }

  /** Returns new columns for a node that reads a stored state. */
  public List<Column> allocateStateColumns() {
    return statePlan.outputs().stream()
        .map(column -> allocator.allocate(column.name(), column.type()))
        .toList();
  }

  /** Returns the state of all rows of {@code states}, which must have no column in common. */
  public PlanNode mergeStates(List<PlanNode> states) {
    // New columns, so that one plan can both merge and finish.
    PlanNode merge = renameColumns(form.mergeStates(new Values(statePlan.outputs(), List.of())));
    return PlanNodes.transformBottomUp(
        merge, part -> part instanceof Values input ? new Union(states, input.outputs()) : part);
  }

  /** Returns a plan with the rows and the outputs of {@link #getNode}. */
  public PlanNode finishState(PlanNode state) {
    return form.finishState(
        PlanNodes.createProject(state, statePlan.outputs(), List.copyOf(state.outputs())));
  }

  /**
   * Returns what to merge into the state of {@code watermarks} in order to get that of {@code
   * snapshot}, or empty if the state must be computed again.
   */
  public Optional<Delta> planDelta(List<TableWatermark> watermarks, CatalogSnapshot snapshot) {
    Map<Long, AppendedRows> appends = new HashMap<>();
    for (TableWatermark current : AppendedRows.listWatermarks(node, snapshot)) {
      Table table = snapshot.getTable(current.tableId());
      Optional<List<AppendLog.Append>> loads =
          watermarks.stream()
              .filter(watermark -> watermark.tableId() == table.id())
              .findAny()
              .flatMap(table::findAppendsSince);
      if (loads.isEmpty()) {
        return Optional.empty();
      }
      if (!loads.get().isEmpty()) {
        appends.put(table.id(), new AppendedRows(table, loads.get()));
      }
    }
    PlanNode newRows =
        hasDisjointValues(appends)
            ? new DeltaTerms(appends, allocator).planNewRows(form.getInput())
            : null;
    if (newRows == null) {
      return Optional.empty();
    }
    List<Table> tables =
        appends.values().stream().flatMap(rows -> rows.getInternalTables().stream()).toList();
    return Optional.of(
        new Delta(
            renameColumns(form.createState(newRows)),
            snapshot.withState(snapshot.getState().replaceTables(tables, List.of()), () -> {})));
  }

  private boolean hasDisjointValues(Map<Long, AppendedRows> appends) {
    return appends.isEmpty()
        || form.getDisjointColumns().stream()
            .allMatch(
                column ->
                    ChangedKeys.findAll(form.getInput(), appends).stream()
                        .anyMatch(keys -> keys.areAllNew() && keys.keyColumns().contains(column)));
  }

  private PlanNode renameColumns(PlanNode plan) {
    return ColumnRenamer.rename(plan, PlanNodes.createCopyMapping(new HashMap<>(), allocator));
  }

  private static PlanNode applyReplacements(
      PlanNode plan, IdentityHashMap<PlanNode, PlanNode> replacements) {
    PlanNode replacement = replacements.get(plan);
    return replacement != null
        ? replacement
        : PlanNodes.mapChildren(plan, child -> applyReplacements(child, replacements));
  }
}
