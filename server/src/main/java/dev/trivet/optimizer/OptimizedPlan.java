package dev.trivet.optimizer;

import dev.trivet.plan.QueryPlan;

/** A distributed plan, with what the cost model expects of it. */
public record OptimizedPlan(QueryPlan plan, Prediction prediction) {}
