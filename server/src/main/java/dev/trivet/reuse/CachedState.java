package dev.trivet.reuse;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.TableWatermark;
import dev.trivet.coordinator.query.QueryResult;
import dev.trivet.optimizer.estimate.Estimator;
import dev.trivet.optimizer.incremental.MergeablePlan;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Sort;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The state of one subplan of a statement. */
final class CachedState {
  /** What merging and finishing a state cost the coordinator: see journal/result-reuse.md. */
  private static final double SECONDS_PER_VALUE = 2e-6;

  /** A state up to this size costs about as much as starting a query on the workers. */
  private static final int MAX_NEGLIGIBLE_VALUE_COUNT = 10_000;

  private final QueryEnvironment environment;
  private final CatalogSnapshot snapshot;
  private final MergeablePlan subplan;
  private final ResultCache.Key key;
  private final List<TableWatermark> watermarks;
  private final long maxRowCount;
  private boolean isReused;

  CachedState(QueryEnvironment environment, MergeablePlan subplan, long maxValueCount) {
    this.environment = environment;
    this.subplan = subplan;
    snapshot = environment.request().snapshot();
    PlanNode plan = subplan.getStatePlan();
    maxRowCount = maxValueCount / Math.max(1, plan.outputs().size());
    key = environment.createKey(limitRows(plan), plan.outputs(), true);
    watermarks = environment.listWatermarks(plan);
  }

  MergeablePlan getSubplan() {
    return subplan;
  }

  /** Returns whether {@link #computeRows} has started from a stored state. */
  boolean isReused() {
    return isReused;
  }

  /** An earlier run decides this. Its failure counts until a table changes by more than appends. */
  boolean isExpectedToFit(Estimator estimator) {
    CacheEntry entry = environment.findEntry(key);
    if (entry != null
        && (entry.rows() != null
            || entry.watermarks().stream()
                .allMatch(
                    old -> snapshot.getTable(old.tableId()).findAppendsSince(old).isPresent()))) {
      return entry.rows() != null;
    }
    return 2 * estimator.estimate(subplan.getStatePlan()).rowCount() <= (double) maxRowCount;
  }

  boolean isExpectedToBeNegligible(Estimator estimator) {
    return countValues(estimator.estimate(subplan.getStatePlan()).rowCount())
        <= MAX_NEGLIGIBLE_VALUE_COUNT;
  }

  boolean isReusable() {
    CacheEntry entry = environment.findEntry(key);
    return entry != null
        && entry.rows() != null
        && subplan.planDelta(entry.watermarks(), snapshot).isPresent();
  }

  /**
   * Returns the state at the statement's snapshot and stores it, or empty if it is too large or
   * there is no memory to update it now.
   */
  Optional<StoredRows> computeRows() {
    return environment.runAfterCurrent(key, () -> updateRows(environment.findEntry(key)));
  }

  /** Keeps later statements from computing this state. */
  void recordFailure() {
    environment.putEntry(key, watermarks, null);
  }

  private Optional<StoredRows> updateRows(@Nullable CacheEntry entry) {
    StoredRows oldRows = entry == null ? null : entry.rows();
    MergeablePlan.Delta delta =
        entry == null || oldRows == null
            ? null
            : subplan.planDelta(entry.watermarks(), snapshot).orElse(null);
    if (entry == null || oldRows == null || delta == null) {
      return storeRows(computeFromTables());
    }
    isReused = true;
    if (entry.watermarks().equals(watermarks)) {
      return storeRows(oldRows);
    }
    StoredRows newRows = runStatePlan(delta.statePlan(), delta.snapshot());
    if (newRows == null) {
      return storeRows(null);
    }
    if (newRows.rowCount() == 0) {
      return storeRows(oldRows);
    }
    List<StoredRows> parts = List.of(oldRows, newRows);
    return environment
        .cache()
        .expansionMemory
        .callIfFits(parts, () -> storeRows(mergeRows(parts)))
        .flatMap(Function.identity());
  }

  private @Nullable StoredRows mergeRows(List<StoredRows> parts) {
    List<PlanNode> values =
        parts.stream()
            .<PlanNode>map(part -> part.toValues(subplan.allocateStateColumns()))
            .toList();
    return runStatePlan(subplan.mergeStates(values), snapshot);
  }

  private Optional<StoredRows> storeRows(@Nullable StoredRows rows) {
    environment.putEntry(key, watermarks, rows);
    return Optional.ofNullable(rows);
  }

  /** Also returns null if an update of the state would take longer than this computation. */
  private @Nullable StoredRows computeFromTables() {
    try (QueryResult result = runLimitedPlan(subplan.getStatePlan(), snapshot)) {
      double maxValueCount =
          Math.max(
              MAX_NEGLIGIBLE_VALUE_COUNT,
              result.getPlan().prediction().seconds() / SECONDS_PER_VALUE);
      return countValues((double) result.getRowCount()) > maxValueCount ? null : copyRows(result);
    }
  }

  private @Nullable StoredRows runStatePlan(PlanNode plan, CatalogSnapshot planSnapshot) {
    try (QueryResult result = runLimitedPlan(plan, planSnapshot)) {
      return copyRows(result);
    }
  }

  private QueryResult runLimitedPlan(PlanNode plan, CatalogSnapshot planSnapshot) {
    return environment.runPlan(limitRows(plan), plan.outputs(), planSnapshot);
  }

  private @Nullable StoredRows copyRows(QueryResult result) {
    long maxBytes = (long) (countValues((double) maxRowCount) * CachedQuery.BYTES_PER_STATE_VALUE);
    return result.getRowCount() > maxRowCount
        ? null
        : StoredRows.copyResult(result, subplan.getStatePlan().outputs(), maxBytes);
  }

  private double countValues(double rowCount) {
    return rowCount * Math.max(1, subplan.getStatePlan().outputs().size());
  }

  private PlanNode limitRows(PlanNode plan) {
    return new Sort(plan, List.of(), 0, maxRowCount + 1);
  }
}
