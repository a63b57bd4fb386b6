package dev.trivet.session.monitoring;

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
    String text,
    @Nullable String error) {}
