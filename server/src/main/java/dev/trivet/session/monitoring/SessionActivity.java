package dev.trivet.session.monitoring;

import dev.trivet.pgcatalog.CatalogRow;
import dev.trivet.session.login.Login;
import org.jspecify.annotations.Nullable;

/**
 * A session's row of {@code pg_stat_activity}. The times are in ISO 8601.
 *
 * @param state {@code active}, {@code idle}, {@code idle in transaction} or {@code idle in
 *     transaction (aborted)}
 */
public record SessionActivity(
    int processId,
    Login login,
    String applicationName,
    String clientAddress,
    String startTime,
    @Nullable String transactionStartTime,
    @Nullable String queryStartTime,
    String stateChangeTime,
    String state,
    String query) {
  /** As in PostgreSQL, everyone sees who is connected, but not what others do. */
  CatalogRow createRow(ClusterQueries.Requester requester) {
    CatalogRow row =
        new CatalogRow()
            .setValue("pid", processId)
            .setValue("usename", login.userName())
            .setValue("application_name", applicationName);
    return !requester.canObserve(login)
        ? row.setValue("query", "<insufficient privilege>")
        : row.setValue("client_addr", clientAddress)
            .setValue("backend_start", startTime)
            .setValue("xact_start", transactionStartTime)
            .setValue("query_start", queryStartTime)
            .setValue("state_change", stateChangeTime)
            .setValue("state", state)
            .setValue("query", query);
  }
}
