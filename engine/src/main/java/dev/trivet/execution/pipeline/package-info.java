/**
 * Runs one fragment on one node. {@link dev.trivet.execution.pipeline.FragmentExecutor} gives each
 * local task a thread, and each hash table build and exchange sender another.
 *
 * <p>A plan node is first <i>prepared</i>, which starts all builds below it, and later <i>run</i>,
 * which pushes its rows into a sink. A pipeline thus waits only for its own hash tables and runtime
 * filters, and a left-deep tree holds two tables at a time without any barrier between nodes.
 *
 * <p>No cycle of waits can form: a build or a stored output never waits for its consumer, an
 * exchange receiver always drains its input, and the optimizer orders runtime filters.
 */
package dev.trivet.execution.pipeline;
