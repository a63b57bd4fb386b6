package dev.trivet.optimizer;

import dev.trivet.optimizer.PlannerSettings.Strategy;
import dev.trivet.plan.QueryPlan;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A distributed plan, with what the cost model expects of it.
 *
 * @param alternatives searches again under each other strategy. Only EXPLAIN pays for that.
 * @param fallback the plan to run if this one raises a cardinality violation, because it assumes
 *     that some keys are unique; null if it assumes nothing
 */
public record OptimizedPlan(
    QueryPlan plan,
    Prediction prediction,
    PlannerSettings settings,
    double planningSeconds,
    Supplier<Map<Strategy, Prediction>> alternatives,
    @Nullable OptimizedPlan fallback) {}
