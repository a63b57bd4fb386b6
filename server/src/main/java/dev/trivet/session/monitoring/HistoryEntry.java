package dev.trivet.session.monitoring;

import dev.trivet.columnar.SqlState;
import dev.trivet.io.Futures;
import dev.trivet.pgcatalog.CatalogRow;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One row of {@code system.query_history}.
 *
 * @param tag the command tag, unless the statement failed
 * @param measurements null unless the statement has a plan
 * @param needsJournal whether the entry must survive a crash once its statement has replied
 */
record HistoryEntry(
    QueryStatus status,
    Origin origin,
    @Nullable String tag,
    @Nullable SqlState sqlState,
    @Nullable CompletableFuture<QueryMeasurements> measurements,
    boolean keepsPlan,
    HistorySeries series,
    boolean needsJournal) {
  private static final int BASE_BYTES = 500;

  /** Who sent a statement. {@code roleName} is that of {@code current_user} at its start. */
  record Origin(
      long userId,
      @Nullable String roleName,
      String applicationName,
      @Nullable String clientAddress) {}

  /** The form of an entry in the {@link HistoryJournal}. */
  record Stored(
      QueryStatus status, Origin origin, @Nullable String tag, @Nullable SqlState sqlState) {
    HistoryEntry toEntry() {
      return new HistoryEntry(
          status, origin, tag, sqlState, null, false, HistorySeries.AUDIT, true);
    }
  }

  Stored toStored() {
    return new Stored(status, origin, tag, sqlState);
  }

  /** A BEGIN enters the journal later than the buffer, with the first DDL of its block. */
  boolean mayBeInJournal() {
    return needsJournal || "BEGIN".equals(tag);
  }

  /** Returns about the most heap that this entry takes. It never changes. */
  long estimateBytes() {
    return BASE_BYTES
        + 2L * (status.text().length() + Objects.toString(status.error(), "").length())
        + (keepsPlan ? QueryMeasurements.MAX_PLAN_LENGTH : 0);
  }

  /** Waits for the measurements. If they have failed, the row is stored without them. */
  CatalogRow createRow() {
    CatalogRow row =
        status
            .createRow()
            .setValue(
                "end_time",
                Instant.EPOCH.plus(
                    status.startMicros() + Math.round(1e6 * status.elapsedSeconds()),
                    ChronoUnit.MICROS))
            .setValue("user_id", origin.userId)
            .setValue("role_name", origin.roleName)
            .setValue("application_name", origin.applicationName)
            .setValue("client_address", origin.clientAddress)
            .setValue("command_tag", tag == null ? null : tag.replaceFirst(" \\d.*", ""))
            .setValue("sqlstate", sqlState == null ? null : sqlState.getCode());
    QueryMeasurements summary = awaitMeasurements();
    if (summary != null) {
      summary.addValues(row);
      if (sqlState != null) {
        row.setValue("progress", summary.doneFraction());
      }
    }
    return row;
  }

  /** Returns null if the statement has no plan, or if its measurements have failed. */
  @Nullable QueryMeasurements awaitMeasurements() {
    return measurements != null && Futures.await(measurements.handle((_, error) -> error == null))
        ? measurements.join()
        : null;
  }
}
