package dev.trivet.plan;

/**
 * A {@link PlanNode.Scan} or {@link PlanNode.PerBucket} whose splits any task may run, because no
 * operator up to the next exchange depends on the task that has a row.
 *
 * @param nodeIndex the node's index in the order of {@link Plans#findNodes}
 * @param dividesBuckets whether several tasks may each run a part of one bucket's probe scan. Each
 *     of them then builds the bucket's hash tables.
 */
public record StealSite(int nodeIndex, boolean dividesBuckets) {}
