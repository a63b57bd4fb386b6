package dev.trivet.session;

import org.jspecify.annotations.Nullable;

/** A {@link QueryRecord} at one time. {@code predictedSeconds} is null without a plan. */
public record QueryStatus(
    long id,
    String coordinatorId,
    int processId,
    String user,
    String state,
    long startMicros,
    double elapsedSeconds,
    @Nullable Double predictedSeconds,
    long rowCount,
    String text,
    @Nullable String error) {}
