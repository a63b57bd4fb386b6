package dev.trivet.reuse;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.TableWatermark;
import dev.trivet.columnar.Retry;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.query.QueryProgress;
import dev.trivet.coordinator.query.QueryRequest;
import dev.trivet.coordinator.query.QueryResult;
import dev.trivet.optimizer.PlannerSettings;
import dev.trivet.optimizer.estimate.Estimator;
import dev.trivet.optimizer.incremental.CoveringViews;
import dev.trivet.optimizer.incremental.DerivedPlans;
import dev.trivet.optimizer.incremental.MergeablePlan;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Plans;
import dev.trivet.sql.binder.BoundQuery;
import dev.trivet.sql.planner.PlanProperties;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** One statement's use of the result cache. Binding has already checked its privileges. */
public final class CachedQuery {
  /** A state enters a plan as constants, so its limit is a count of values. */
  static final int BYTES_PER_STATE_VALUE = 32;

  /** The limit on all states together if their constants go to every worker. */
  private static final int MAX_DISTRIBUTED_VALUE_COUNT = 1 << 15;

  /** States are computed one after another. */
  private static final int MAX_STATE_COUNT = 4;

  private final QueryEnvironment environment;
  private final CatalogSnapshot snapshot;
  private final BoundQuery query;
  private final PlanNode plan;
  private final ResultCache.Key key;
  private final List<TableWatermark> watermarks;
  private final Estimator estimator;
  private Reuse reuse = Reuse.MISS;

  private CachedQuery(QueryEnvironment environment) {
    this.environment = environment;
    snapshot = environment.request().snapshot();
    query = environment.request().query();
    estimator = new Estimator(snapshot, List.of());
    plan = DerivedPlans.normalizePlan(query, snapshot);
    key = environment.createKey(plan, query.resultColumns(), false);
    watermarks = environment.listWatermarks(plan);
  }

  /** Returns empty if the request must bypass the cache. */
  public static Optional<CachedQuery> create(QueryEnvironment environment) {
    QueryRequest request = environment.request();
    PlanNode root = request.query().root();
    if (!QueryEnvironment.scansTable(root)
        || !request.settings().equals(PlannerSettings.DEFAULT)
        || PlanProperties.hasVolatileCall(root)
        || !environment.listWatermarks(root).stream()
            .allMatch(watermark -> isCommitted(watermark, environment.committedState()))) {
      return Optional.empty();
    }
    request.snapshot().checkNotBehind();
    try {
      return Optional.of(new CachedQuery(environment));
    } catch (RuntimeException error) {
      DerivedPlans.checkRecoverable(error);
      return Optional.empty();
    }
  }

  /** Returns the query's rows. {@code fullQuery} computes them without the cache. */
  public ResultRows runQuery(Supplier<QueryResult> fullQuery) {
    try {
      ResultRows rows =
          openStoredResult()
              .orElseGet(
                  () ->
                      environment.runAfterCurrent(
                          List.of(key, watermarks),
                          () ->
                              openStoredResult()
                                  .orElseGet(
                                      () -> storeResult(runFromStates().orElseGet(fullQuery)))));
      environment.cache().countQuery(reuse);
      return rows;
    } finally {
      environment.request().progress().setPhase(QueryProgress.Phase.FINISHED);
    }
  }

  /** Returns what {@link #runQuery} has done. */
  public Reuse getReuse() {
    return reuse;
  }

  /** Returns what {@link #runQuery} would do now. */
  public Reuse predictReuse() {
    if (findStoredResult().isPresent()) {
      return Reuse.HIT;
    }
    try {
      if (areReusable(chooseStates())) {
        return Reuse.INCREMENTAL;
      }
    } catch (RuntimeException error) {
      DerivedPlans.checkRecoverable(error);
      return Reuse.MISS;
    }
    return useCoveringViews(_ -> Reuse.VIEW).orElse(Reuse.MISS);
  }

  private static boolean areReusable(List<CachedState> states) {
    return !states.isEmpty() && states.stream().allMatch(CachedState::isReusable);
  }

  private <T> Optional<T> useCoveringViews(Function<MergeablePlan.Delta, T> action) {
    try {
      long userId = environment.request().options().limits().userId();
      return new CoveringViews(userId, query.allocator(), snapshot, environment.viewBinder())
          .rewritePlan(plan)
          .map(action);
    } catch (RuntimeException error) {
      DerivedPlans.checkRecoverable(error);
      return Optional.empty();
    }
  }

  private static boolean isCommitted(TableWatermark watermark, CatalogState committedState) {
    return committedState.findRelation(watermark.tableId()).orElse(null) instanceof Table table
        && TableWatermark.of(table).equals(watermark);
  }

  private Optional<StoredRows> findStoredResult() {
    return Optional.ofNullable(environment.findEntry(key))
        .filter(entry -> entry.watermarks().equals(watermarks))
        .map(CacheEntry::rows);
  }

  private Optional<ResultRows> openStoredResult() {
    Optional<StoredRows> rows = findStoredResult();
    reuse = rows.isPresent() ? Reuse.HIT : Reuse.MISS;
    return rows.map(StoredRows::openRows);
  }

  private ResultRows storeResult(QueryResult result) {
    try {
      environment.putEntry(
          key,
          watermarks,
          StoredRows.copyResult(
              result, query.resultColumns(), environment.cache().getMaxEntryBytes()));
      return ResultRows.of(result);
    } catch (RuntimeException error) {
      result.close();
      throw error;
    }
  }

  private Optional<QueryResult> runFromStates() {
    if (query.isConfidential()) {
      // Whether a state fits, and whether its plan fails, depends on rows that a view hides.
      return Optional.empty();
    }
    List<CachedState> states = List.of();
    try {
      states = chooseStates();
      Optional<QueryResult> covered = areReusable(states) ? Optional.empty() : runFromViews();
      return covered.isPresent() || states.isEmpty() || !isWorthKeeping(states)
          ? covered
          : runFromCachedStates(states);
    } catch (RuntimeException error) {
      DerivedPlans.checkRecoverable(error);
      if (!(error instanceof TrivetException known && Retry.ON_OTHER_WORKERS.appliesTo(known))) {
        states.forEach(CachedState::recordFailure);
      }
      return Optional.empty();
    }
  }

  private Optional<QueryResult> runFromViews() {
    Optional<QueryResult> result =
        useCoveringViews(
            covered ->
                environment.runPlan(
                    covered.statePlan(), query.resultColumns(), covered.snapshot()));
    reuse = result.isPresent() ? Reuse.VIEW : reuse;
    return result;
  }

  private Optional<QueryResult> runFromCachedStates(List<CachedState> states) {
    Map<MergeablePlan, StoredRows> stateRows = new LinkedHashMap<>();
    for (CachedState state : states) {
      Optional<StoredRows> rows = state.computeRows();
      if (rows.isEmpty()) {
        return Optional.empty();
      }
      stateRows.put(state.getSubplan(), rows.get());
    }
    Optional<QueryResult> result =
        environment
            .cache()
            .expansionMemory
            .callIfFits(List.copyOf(stateRows.values()), () -> finishStates(stateRows));
    if (result.isPresent() && states.stream().allMatch(CachedState::isReused)) {
      reuse = Reuse.INCREMENTAL;
    }
    return result;
  }

  private QueryResult finishStates(Map<MergeablePlan, StoredRows> stateRows) {
    Map<MergeablePlan, PlanNode> values = new HashMap<>();
    stateRows.forEach(
        (subplan, rows) -> values.put(subplan, rows.toValues(subplan.allocateStateColumns())));
    return environment.runPlan(
        MergeablePlan.replaceNodes(plan, values), query.resultColumns(), snapshot);
  }

  /**
   * One small aggregate over all scans costs the same with a state as without. Other states may
   * cost more, so a query gets them only once it has been repeated after a change.
   */
  private boolean isWorthKeeping(List<CachedState> states) {
    return environment.findEntry(key) != null
        || (states.size() == 1
            && states.getFirst().getSubplan().getNode() instanceof Aggregate
            && coverAllScans(states)
            && states.getFirst().isExpectedToBeNegligible(estimator)
            && watermarks.stream()
                .anyMatch(
                    watermark ->
                        snapshot.getTable(watermark.tableId()).appendLog().entries().size() > 1))
        || states.stream().allMatch(CachedState::isReusable);
  }

  private List<CachedState> chooseStates() {
    long maxValueCount = environment.cache().getMaxEntryBytes() / BYTES_PER_STATE_VALUE;
    List<CachedState> states = findStates(maxValueCount);
    if (!states.isEmpty() && !coverAllScans(states)) {
      states = findStates(Math.min(maxValueCount, MAX_DISTRIBUTED_VALUE_COUNT / states.size()));
    }
    return states.size() <= MAX_STATE_COUNT ? states : List.of();
  }

  private List<CachedState> findStates(long maxValueCount) {
    Map<MergeablePlan, CachedState> candidates = new HashMap<>();
    Function<MergeablePlan, CachedState> getState =
        subplan ->
            candidates.computeIfAbsent(
                subplan, _ -> new CachedState(environment, subplan, maxValueCount));
    return MergeablePlan.findAll(
            plan,
            query.allocator(),
            snapshot,
            subplan -> getState.apply(subplan).isExpectedToFit(estimator))
        .stream()
        .map(getState)
        .toList();
  }

  private boolean coverAllScans(List<CachedState> states) {
    return Plans.findNodes(plan, Scan.class).size()
        == states.stream()
            .mapToInt(state -> Plans.findNodes(state.getSubplan().getNode(), Scan.class).size())
            .sum();
  }
}
