package dev.trivet.reuse;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.TableWatermark;
import dev.trivet.coordinator.query.QueryProgress;
import dev.trivet.coordinator.query.QueryRequest;
import dev.trivet.coordinator.query.QueryResult;
import dev.trivet.optimizer.incremental.AppendedRows;
import dev.trivet.optimizer.incremental.PlanFingerprint;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Plans;
import dev.trivet.sql.binder.BoundQuery;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the cache needs of a statement.
 *
 * @param committedState the state of the request's snapshot without uncommitted changes
 * @param runner runs a request with no help from the cache
 * @param viewBinder binds the query of a materialized view, unless that fails
 */
public record QueryEnvironment(
    ResultCache cache,
    QueryRequest request,
    CatalogState committedState,
    Function<QueryRequest, QueryResult> runner,
    Function<Table, Optional<BoundQuery>> viewBinder) {

  List<TableWatermark> listWatermarks(PlanNode plan) {
    return AppendedRows.listWatermarks(plan, request.snapshot());
  }

  ResultCache.Key createKey(PlanNode plan, List<Column> columns, boolean isState) {
    return new ResultCache.Key(
        PlanFingerprint.compute(plan, columns),
        isState,
        request.options().limits().maxResultBytes(),
        request.options().getGrantBytes());
  }

  @Nullable CacheEntry findEntry(ResultCache.Key key) {
    return cache.findEntry(key, committedState.history());
  }

  void putEntry(ResultCache.Key key, List<TableWatermark> watermarks, @Nullable StoredRows rows) {
    cache.putEntry(key, new CacheEntry(watermarks, committedState.history(), rows));
  }

  <T> T runAfterCurrent(Object key, Supplier<T> action) {
    return cache.computations.runAfterCurrent(
        key, request.options().limits().userId(), request.progress(), action);
  }

  /** The statement's profile shows its last plan that scans a table. */
  QueryResult runPlan(PlanNode plan, List<Column> columns, CatalogSnapshot snapshot) {
    BoundQuery query = request.query().withPlan(plan, columns);
    return runner.apply(
        request
            .withSnapshot(snapshot)
            .withQuery(query, scansTable(plan) ? request.progress() : new QueryProgress()));
  }

  static boolean scansTable(PlanNode plan) {
    return !Plans.findNodes(plan, Scan.class).isEmpty();
  }
}
