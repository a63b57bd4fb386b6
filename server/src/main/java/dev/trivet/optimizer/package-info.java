/**
 * Turns the binder's logical plan into a distributed plan. Everything here is a pure function of
 * the plan, a catalog snapshot, the workers' measured rates and the session's settings.
 *
 * <p>{@link dev.trivet.optimizer.Optimizer} runs the steps in order: {@code Rules} rewrite the
 * logical plan, {@code estimate} predicts row counts, {@code cost} assigns buckets to tasks and
 * prices work vectors, {@code search} chooses join order, distribution and boundaries, and {@code
 * explain} prints the result. Depends on {@code columnar}, {@code plan}, {@code expression}, {@code
 * storage}, {@code execution} and {@code catalog}.
 */
package dev.trivet.optimizer;
