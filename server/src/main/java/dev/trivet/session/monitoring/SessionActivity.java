package dev.trivet.session.monitoring;

import dev.trivet.catalog.AccessControl;
import dev.trivet.pgcatalog.CatalogRow;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** A session's row of {@code pg_stat_activity}. The times are in microseconds since 1970. */
public record SessionActivity(
    int processId,
    String userName,
    long userId,
    String applicationName,
    @Nullable String clientAddress,
    @Nullable Integer clientPort,
    long startMicros,
    @Nullable Long transactionStartMicros,
    @Nullable Long queryStartMicros,
    long stateChangeMicros,
    String state,
    String query) {
  static final String ACTIVE = "active";

  /** As in PostgreSQL, everyone sees who is connected, but not what others do. */
  CatalogRow createRow(AccessControl access, LongFunction<Optional<Integer>> oidFinder) {
    CatalogRow row =
        new CatalogRow()
            .setValue("pid", processId)
            .setValue("usesysid", oidFinder.apply(userId).orElse(null))
            .setValue("usename", userName)
            .setValue("application_name", applicationName);
    if (!access.canObserveSessions(userId)) {
      return row.setValue("query", "<insufficient privilege>");
    }
    return row.setValue("client_addr", clientAddress)
        .setValue("client_port", clientPort)
        .setValue("backend_start", toInstant(startMicros))
        .setValue("xact_start", toInstant(transactionStartMicros))
        .setValue("query_start", toInstant(queryStartMicros))
        .setValue("state_change", toInstant(stateChangeMicros))
        .setValue("wait_event_type", state.equals(ACTIVE) ? null : "Client")
        .setValue("wait_event", state.equals(ACTIVE) ? null : "ClientRead")
        .setValue("state", state)
        .setValue("query", query)
        .setValue("backend_type", "client backend");
  }

  private static @Nullable Instant toInstant(@Nullable Long micros) {
    return micros == null ? null : Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }
}
