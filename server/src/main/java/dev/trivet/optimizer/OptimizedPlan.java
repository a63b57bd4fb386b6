/**
 * A distributed plan, with what the cost model expects of it.
 *
 * @param alternatives searches again under each other strategy. Only EXPLAIN pays for that.
 */
public record OptimizedPlan(
    QueryPlan plan, Prediction prediction, PlannerSettings settings, double planningSeconds, Supplier<Map<Strategy, Prediction>> alternatives) {}
