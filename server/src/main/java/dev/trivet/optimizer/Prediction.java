package dev.trivet.optimizer;

/** What the cost model expects of a plan. */
public record Prediction(double seconds) {}
