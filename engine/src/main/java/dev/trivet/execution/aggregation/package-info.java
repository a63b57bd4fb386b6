/**
 * Aggregate functions and the hash aggregation operator. Depends on {@code columnar}, {@code plan},
 * {@code expression}, {@code execution.sort} and the operator context of {@code execution}.
 *
 * <p>A {@code GroupTable} maps packed keys to dense group numbers, and each call has an {@code
 * Accumulator} with one state per group number. A partial aggregate flushes when it is full. A
 * final one keeps the groups that it has and spills the input rows of all other groups by hash
 * partition, so accumulator states are never written to disk.
 */
package dev.trivet.execution.aggregation;
