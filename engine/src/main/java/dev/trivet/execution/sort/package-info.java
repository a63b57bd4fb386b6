/**
 * Sorting, top-N, limits and merging. Depends on {@code columnar}, {@code plan} and the operator
 * context of {@code execution}.
 *
 * <p>{@code ExternalSorter} buffers rows, sorts their row numbers one normalized key prefix at a
 * time, and spills sorted runs when its memory runs out. With a limit it keeps only the first rows
 * and rejects later input against the last of them.
 */
package dev.trivet.execution.sort;
