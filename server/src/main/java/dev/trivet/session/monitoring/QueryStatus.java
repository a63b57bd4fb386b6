package dev.trivet.session.monitoring;

import dev.trivet.pgcatalog.CatalogRow;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/**
 * A {@link QueryRecord} at one time. {@code predictedSeconds} is null without a plan, and {@code
 * doneFraction} until workers have reported progress.
 */
public record QueryStatus(
    long id,
    String coordinatorId,
    int processId,
    String user,
    String state,
    long startMicros,
    double elapsedSeconds,
    @Nullable Double predictedSeconds,
    @Nullable Double doneFraction,
    long rowCount,
    @Nullable String resultCache,
    String text,
    @Nullable String error) {
  QueryStatus withText(String newText) {
    return new QueryStatus(
        id,
        coordinatorId,
        processId,
        user,
        state,
        startMicros,
        elapsedSeconds,
        predictedSeconds,
        doneFraction,
        rowCount,
        resultCache,
        newText,
        error);
  }

  QueryStatus withFailure(long newRowCount, String newError) {
    return new QueryStatus(
        id,
        coordinatorId,
        processId,
        user,
        QueryRecord.State.FAILED.toString(),
        startMicros,
        elapsedSeconds,
        predictedSeconds,
        doneFraction,
        newRowCount,
        resultCache,
        text,
        newError);
  }

  /** Returns the row of {@code system.queries}. */
  CatalogRow createRow() {
    return new CatalogRow()
        .setValue("query_id", id)
        .setValue("pid", processId)
        .setValue("user_name", user)
        .setValue("state", state)
        .setValue("start_time", Instant.EPOCH.plus(startMicros, ChronoUnit.MICROS))
        .setValue("elapsed_seconds", elapsedSeconds)
        .setValue("row_count", rowCount)
        .setValue("query", text)
        .setValue("error", error)
        .setValue("coordinator_id", coordinatorId)
        .setValue("result_cache", resultCache)
        .setValue("progress", doneFraction);
  }
}
