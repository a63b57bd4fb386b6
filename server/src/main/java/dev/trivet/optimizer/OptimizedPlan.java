package dev.trivet.optimizer;

import dev.trivet.optimizer.PlannerSettings.Strategy;
import dev.trivet.plan.QueryPlan;
import java.util.Map;
import java.util.function.Supplier;

/**
 * A distributed plan, with what the cost model expects of it.
 *
 * @param alternatives searches again under each other strategy. Only EXPLAIN pays for that.
 */
public record OptimizedPlan(
    QueryPlan plan,
    Prediction prediction,
    PlannerSettings settings,
    double planningSeconds,
    Supplier<Map<Strategy, Prediction>> alternatives) {}
