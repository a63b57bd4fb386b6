/**
 * Prints a plan with its predicted and measured costs, as text or JSON. Depends on the optimizer's
 * results.
 */
package dev.trivet.optimizer.explain;
