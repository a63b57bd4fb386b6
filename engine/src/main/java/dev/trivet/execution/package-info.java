/**
 * Operators and what they run on: memory, temporary files and threads. Depends on {@code columnar},
 * {@code io}, {@code plan}, {@code expression}, {@code storage} and {@code exchange}.
 *
 * <p>An operator is a {@link dev.trivet.columnar.BatchSink} that pushes into the next one. Each
 * pipeline runs on a virtual thread and simply blocks on a disk, a credit or a hash table, so the
 * number of operating system threads does not grow with stages or queries. Package {@code pipeline}
 * turns a fragment into pipelines.
 */
package dev.trivet.execution;
