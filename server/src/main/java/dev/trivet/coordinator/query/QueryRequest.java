package dev.trivet.coordinator.query;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.node.ExecutionOptions;
import dev.trivet.optimizer.PlannerSettings;
import dev.trivet.sql.binder.BoundQuery;
import org.jspecify.annotations.Nullable;

/**
 * A query to run. The caller keeps {@code snapshot} open until the run returns.
 *
 * @param progress updated during the run, for {@code system.queries}
 * @param target where the rows are to be stored, or null if they go to the client
 */
public record QueryRequest(
    BoundQuery query,
    CatalogSnapshot snapshot,
    PlannerSettings settings,
    ExecutionOptions options,
    QueryProgress progress,
    @Nullable ResultTarget target) {
  public QueryRequest withSnapshot(CatalogSnapshot newSnapshot) {
    return new QueryRequest(query, newSnapshot, settings, options, progress, target);
  }

  public QueryRequest withSettings(PlannerSettings newSettings) {
    return new QueryRequest(query, snapshot, newSettings, options, progress, target);
  }

  public QueryRequest withQuery(BoundQuery newQuery, QueryProgress newProgress) {
    return new QueryRequest(newQuery, snapshot, settings, options, newProgress, target);
  }
}
