package dev.trivet.optimizer.search;

import dev.trivet.optimizer.PlannerSettings;
import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.optimizer.PlannerSettings.Switch;
import dev.trivet.optimizer.cost.CostModel;
import dev.trivet.optimizer.estimate.Estimator;
import dev.trivet.plan.ColumnAllocator;

/**
 * What all parts of one search share.
 *
 * @param correctionCount how many of the query's runs ended because an estimate was wrong
 * @param finished what the plan keeps of an earlier one
 */
public record SearchContext(
    Estimator estimator,
    CostModel model,
    PlannerSettings settings,
    ColumnAllocator allocator,
    int correctionCount,
    FinishedFragments finished) {
  /**
   * After this many broadcasts that exceeded their estimates, a query runs to its end as planned.
   */
  private static final int MAX_CORRECTION_COUNT = 3;

  boolean limitsBroadcasts() {
    return correctionCount < MAX_CORRECTION_COUNT;
  }

  SearchContext withoutRuntimeFilters() {
    return new SearchContext(
        estimator, model, settings.withoutRuntimeFilters(), allocator, correctionCount, finished);
  }

  boolean usesRuntimeFilters() {
    return settings.runtimeFilters() == Switch.ON;
  }

  boolean usesTopThresholds() {
    return usesRuntimeFilters() && settings.allows(Optimization.TOP_THRESHOLDS);
  }

  /** Returns the memory above which plans that use less of it are worth keeping. */
  double getMemoryPressureBytes() {
    return model.getMemoryLimitBytes() / 4;
  }
}
