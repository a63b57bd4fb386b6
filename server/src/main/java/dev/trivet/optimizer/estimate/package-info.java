/**
 * Row count, distinct count and row width estimates for logical plans. Filters are evaluated on
 * each table's row sample. Adjacent joins form a {@link dev.trivet.optimizer.estimate.JoinGraph},
 * whose estimates depend on the set of joined inputs and not on their order. Depends on {@code
 * rewrite}, {@code catalog}, {@code storage} and {@code expression}.
 */
package dev.trivet.optimizer.estimate;
