package dev.trivet.benchmark.faults;

/** A broken promise, with the evidence. */
public record Violation(Promise promise, String description) {}
