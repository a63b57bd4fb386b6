/**
 * The {@link dev.trivet.optimizer.rewrite.Rule} interface, and the rewrites of the logical plan
 * that need no cost model. {@code Rules} in the parent package gives their names and order.
 */
package dev.trivet.optimizer.rewrite;
