/**
 * Plans that bring a stored state up to date after appends. A {@link
 * dev.trivet.optimizer.incremental.MergeablePlan} splits a subplan into its state, the merge of
 * states and a final step, and derives the state of only the new rows. It runs nothing: the result
 * cache and materialized views store the states. Depends on {@code optimizer.rewrite}.
 */
package dev.trivet.optimizer.incremental;
