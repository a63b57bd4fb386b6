package dev.trivet.optimizer;

import dev.trivet.optimizer.PlannerSettings.Strategy;
import dev.trivet.plan.QueryPlan;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A distributed plan, with what the cost model expects of it.
 *
 * @param firedRules the rules that have changed the logical plan on its way to this one
 * @param alternatives searches again under each other strategy. Only EXPLAIN pays for that.
 */
public record OptimizedPlan(
    QueryPlan plan,
    Prediction prediction,
    PlannerSettings settings,
    Set<PlannerSettings.Optimization> firedRules,
    double planningSeconds,
    Supplier<Map<Strategy, Prediction>> alternatives,
    Replanner replanner) {
  /** Returns a copy to display. The planner would retain the logical plan and the snapshot. */
  public OptimizedPlan withoutPlanner() {
    return new OptimizedPlan(
        plan, prediction, settings, firedRules, planningSeconds, Map::of, new AbsentReplanner());
  }

  private record AbsentReplanner() implements Replanner {
    @Override
    public @Nullable OptimizedPlan revise(RunState state) {
      return null;
    }

    @Override
    public OptimizedPlan replanLargeBroadcast(int joinId, Set<Integer> committedIds) {
      throw new IllegalStateException("a plan without its planner cannot replan joinId " + joinId);
    }

    @Override
    public @Nullable OptimizedPlan replanWithoutSpeculation() {
      return null;
    }
  }

  /** Revises a plan whose run has disproved one of its assumptions. */
  public interface Replanner {
    /**
     * Returns a plan that ends sooner than the running one, or null. If {@code state} has committed
     * fragments, the result has the same tasks, and the same fragments up to the last of those.
     */
    @Nullable OptimizedPlan revise(RunState state);

    /**
     * Returns the plan to go on with after a join has exceeded its broadcast's limit. It keeps
     * fragments like {@link #revise}.
     */
    OptimizedPlan replanLargeBroadcast(int joinId, Set<Integer> committedIds);

    /**
     * Returns a plan without the late lookups or the deferred joins whose check has failed, or null
     * if this plan has neither.
     */
    @Nullable OptimizedPlan replanWithoutSpeculation();
  }
}
