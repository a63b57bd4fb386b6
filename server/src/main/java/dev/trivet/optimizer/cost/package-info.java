/**
 * The cost model. {@link dev.trivet.optimizer.cost.TaskAssigner} divides buckets among the workers
 * by their measured rates. {@link dev.trivet.optimizer.cost.CostModel} turns bytes and rows into
 * {@link dev.trivet.optimizer.cost.Work} vectors, and {@link dev.trivet.optimizer.cost.Cost}
 * composes those into phases. Depends on {@code estimate} and {@code plan}.
 */
package dev.trivet.optimizer.cost;
