/**
 * Radix partitioning of the input of a final aggregate or a window, so that the operator works on
 * one cache-sized partition at a time. Depends on {@code columnar} and the operator context of
 * {@code execution}.
 *
 * <p>Each lane packs its rows, and sorts them in runs by one byte of their keys' hash. A partition
 * is a slice of every run. Once the input has ended, any lane takes the next partitions.
 */
package dev.trivet.execution.partition;
