package dev.trivet.coordinator.query;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.optimizer.OptimizedPlan;

/** Ends the run of a plan in favor of {@link #plan}, which may read its committed outputs. */
final class PlanRevision extends TrivetException {
  final transient OptimizedPlan plan;

  PlanRevision(OptimizedPlan plan) {
    super(SqlState.QUERY_CANCELED, "the plan's row counts differ from their estimates");
    this.plan = plan;
  }
}
