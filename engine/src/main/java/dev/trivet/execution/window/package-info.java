/**
 * Window functions. Depends on {@code execution.sort}, {@code execution.aggregation} and what they
 * depend on.
 *
 * <p>The operator sorts its input once. Partition boundaries, frame bounds and function arguments
 * are then each read through a cursor that moves forward over the sorted rows, in memory or on
 * disk, so neither a partition nor a frame has to fit in memory.
 */
package dev.trivet.execution.window;
