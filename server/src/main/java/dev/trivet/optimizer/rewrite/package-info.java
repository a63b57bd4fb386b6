/**
 * Rewrites of the logical plan that need no cost model. Each is a function from a plan to an
 * equivalent plan; {@link dev.trivet.optimizer.rewrite.Rewriter} gives their order. Depends on
 * {@code plan}, {@code expression} and the aggregate function catalog.
 */
package dev.trivet.optimizer.rewrite;
