package dev.trivet.optimizer.search;

import dev.trivet.optimizer.PlannerSettings;
import dev.trivet.optimizer.PlannerSettings.Switch;
import dev.trivet.optimizer.cost.CostModel;
import dev.trivet.optimizer.estimate.Estimator;
import dev.trivet.plan.ColumnAllocator;

/** What all parts of one search share. */
public record SearchContext(
    Estimator estimator, CostModel model, PlannerSettings settings, ColumnAllocator allocator) {
  boolean usesRuntimeFilters() {
    return settings.runtimeFilters() == Switch.ON;
  }

  /** Returns the memory above which plans that use less of it are worth keeping. */
  double getMemoryPressureBytes() {
    return model.getMemoryLimitBytes() / 4;
  }
}
