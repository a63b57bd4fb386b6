package dev.trivet.optimizer.incremental;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.TableWatermark;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Plans;
import dev.trivet.sql.binder.BoundQuery;
import dev.trivet.sql.planner.PlanCopies;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Answers aggregates from the states of materialized views, and the rows appended since their
 * refresh. The statement does not name those views, so none may fail or stall it: only its own
 * expressions read the appended rows, and a view whose analysis fails or is slow is skipped.
 */
public final class CoveringViews {
  /** A scan that skips pages still reads about this part of a table: a day of three years. */
  private static final double MIN_SCANNED_FRACTION = 0.001;

  /** What one statement spends on all views that its user does not own. */
  private static final Duration FOREIGN_VIEW_TIMEOUT = Duration.ofMillis(500);

  private final long userId;
  private final ColumnAllocator allocator;
  private final CatalogSnapshot snapshot;
  private final Function<Table, Optional<BoundQuery>> viewBinder;
  private final Map<MergeablePlan, MergeablePlan.Delta> derivedStates = new HashMap<>();
  private long remainingNanos = FOREIGN_VIEW_TIMEOUT.toNanos();

  public CoveringViews(
      long userId,
      ColumnAllocator allocator,
      CatalogSnapshot snapshot,
      Function<Table, Optional<BoundQuery>> viewBinder) {
    this.userId = userId;
    this.allocator = allocator;
    this.snapshot = snapshot;
    this.viewBinder = viewBinder;
  }

  /**
   * Returns an equivalent of the normalized {@code plan} that reads a view, and the snapshot for
   * it.
   */
  public Optional<MergeablePlan.Delta> rewritePlan(PlanNode plan) {
    List<Table> views = listCandidates(plan);
    if (views.isEmpty()) {
      return Optional.empty();
    }

    Map<MergeablePlan, PlanNode> states = new HashMap<>();
    CatalogSnapshot extended = snapshot;
    for (MergeablePlan subplan :
        MergeablePlan.findAll(
            plan,
            allocator,
            snapshot,
            offered -> views.stream().anyMatch(view -> tryDeriveState(offered, view)))) {
      MergeablePlan.Delta derived = Objects.requireNonNull(derivedStates.get(subplan));
      // The internal tables of two deltas would have the same ids.
      if (derived.snapshot().getState().tables().size() > snapshot.getState().tables().size()) {
        if (!extended.equals(snapshot)) {
          continue;
        }
        extended = derived.snapshot();
      }
      states.put(subplan, derived.statePlan());
    }
    return states.isEmpty()
        ? Optional.empty()
        : Optional.of(new MergeablePlan.Delta(MergeablePlan.replaceNodes(plan, states), extended));
  }

  /** Returns the views with a state of only tables that {@code root} scans, smallest first. */
  private List<Table> listCandidates(PlanNode root) {
    Set<Long> tableIds =
        Plans.findNodes(root, Scan.class).stream().map(Scan::tableId).collect(Collectors.toSet());
    return snapshot.getState().tables().values().stream()
        .filter(
            view ->
                view.materialization() != null
                    && view.getLastRefresh().states().stream()
                        .anyMatch(
                            state ->
                                state.tableId() != view.id()
                                    && state.watermarks().stream()
                                        .map(TableWatermark::tableId)
                                        .allMatch(tableIds::contains)))
        .sorted(Comparator.comparingLong(this::countStateRows).thenComparingLong(Table::id))
        .toList();
  }

  private long countStateRows(Table view) {
    return snapshot.getState().listStateTables(view.getLastRefresh()).stream()
        .mapToLong(Table::getRowCount)
        .sum();
  }

  private boolean tryDeriveState(MergeablePlan subplan, Table view) {
    boolean isOwnView = view.getOwnerId() == userId;
    long startNanos = System.nanoTime();
    try {
      return isOwnView
          ? deriveState(subplan, view)
          : remainingNanos > 0
              && TimeSlice.callWithTimeout(remainingNanos, () -> deriveState(subplan, view));
    } catch (RuntimeException error) {
      DerivedPlans.checkRecoverable(error);
      return false;
    } finally {
      remainingNanos -= isOwnView ? 0 : System.nanoTime() - startNanos;
    }
  }

  /**
   * The fingerprint proves that the view's query means in this session what it meant in the
   * refresh.
   */
  private boolean deriveState(MergeablePlan subplan, Table view) {
    TimeSlice.checkpoint();
    Function<MergeablePlan, Optional<StoredState>> findState =
        source -> StoredState.findState(view, StoredState.computeFingerprint(source), snapshot);
    BoundQuery query = viewBinder.apply(view).orElse(null);
    if (query == null) {
      return false;
    }
    // The view has its own column identifiers, also in its shared subplans.
    PlanNode viewPlan =
        PlanCopies.copyPlan(
            DerivedPlans.normalizePlan(query, snapshot),
            PlanNodes.createCopyMapping(new HashMap<>(), allocator),
            allocator);
    for (MergeablePlan source :
        MergeablePlan.findAll(
            viewPlan, allocator, snapshot, offered -> findState.apply(offered).isPresent())) {
      StoredState stored = findState.apply(source).orElseThrow();
      Optional<MergeablePlan.Delta> state =
          StateRollup.deriveState(
                  subplan, source, StoredState.createScan(source, stored.table(), view))
              .flatMap(rows -> addAppendedRows(subplan, rows, source, stored));
      if (state.isPresent() && isCheaper(stored, subplan)) {
        derivedStates.put(subplan, state.get());
        return true;
      }
    }
    return false;
  }

  /**
   * {@code rows} is the state of {@code subplan} with the tables of {@code source} at the
   * watermarks of {@code stored}, and all other tables as they are now.
   */
  private Optional<MergeablePlan.Delta> addAppendedRows(
      MergeablePlan subplan, PlanNode rows, MergeablePlan source, StoredState stored) {
    List<TableWatermark> current = AppendedRows.listWatermarks(source.getNode(), snapshot);
    if (stored.watermarks().equals(current)) {
      return Optional.of(new MergeablePlan.Delta(rows, snapshot));
    }
    List<TableWatermark> watermarks =
        new ArrayList<>(AppendedRows.listWatermarks(subplan.getNode(), snapshot));
    watermarks.removeAll(current);
    watermarks.addAll(stored.watermarks());
    return subplan
        .planDelta(watermarks, snapshot)
        .map(
            delta ->
                new MergeablePlan.Delta(
                    new PlanNode.Union(
                        List.of(rows, delta.statePlan()), subplan.allocateStateColumns()),
                    delta.snapshot()));
  }

  /** The query reads at least the rows that it aggregates. */
  private boolean isCheaper(StoredState stored, MergeablePlan subplan) {
    long stateRowCount = stored.table().getRowCount();
    return stateRowCount <= StoredState.SMALL_ROW_COUNT
        || stateRowCount
            <= MIN_SCANNED_FRACTION
                * stored.watermarks().stream().mapToLong(TableWatermark::rowCount).sum()
        || stateRowCount
            <= StoredState.estimateRowCount(
                subplan.getStatePlan().children().getFirst(), allocator, snapshot);
  }
}
