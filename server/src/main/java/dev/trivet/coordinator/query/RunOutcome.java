package dev.trivet.coordinator.query;

import dev.trivet.columnar.TrivetException;
import dev.trivet.optimizer.OptimizedPlan;

/** How a run of one or more fragments ended. {@link DistributedQuery} has the transitions. */
sealed interface RunOutcome {
  /** Every worker has stored its output. */
  record Succeeded() implements RunOutcome {}

  /** The observed row counts make {@code plan} faster. It may read the committed outputs. */
  record Revised(OptimizedPlan plan) implements RunOutcome {}

  /** The replicated build side of a join has far more rows than estimated. */
  record BroadcastExceeded(int joinId) implements RunOutcome {}

  /** A worker needs memory for another statement, and leaves the query {@code grantBytes}. */
  record GrantReduced(long grantBytes) implements RunOutcome {}

  /** A node or a connection has failed, so another run may succeed. */
  record NodeFailed(NodeFailure failure) implements RunOutcome {}

  /** Any other error. */
  record QueryFailed(TrivetException error) implements RunOutcome {}

  static RunOutcome ofError(TrivetException error) {
    return error instanceof NodeFailure failure ? new NodeFailed(failure) : new QueryFailed(error);
  }
}
