/**
 * Runs one fragment on one node. Each pipeline, from a source to a hash table build, an exchange or
 * the output, has one thread and one chain of operators for each lane. The lanes share their
 * source, which gives the next rows to whichever asks, and their hash tables.
 *
 * <p>A plan node is first <i>prepared</i>, which starts all builds below it, and later <i>run</i>,
 * which pushes its rows into a sink. A pipeline thus waits only for its own hash tables and runtime
 * filters, and a left-deep tree holds two tables at a time without any barrier between nodes.
 *
 * <p>Preparing a node also profiles it: see {@code OperatorProfiler}.
 *
 * <p>No cycle of waits can form: a build or a stored output never waits for its consumer, an
 * exchange receiver always drains its input, and the optimizer orders runtime filters.
 */
package dev.trivet.execution.pipeline;
