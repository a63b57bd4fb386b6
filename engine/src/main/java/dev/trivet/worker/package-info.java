/**
 * The worker process, which connects storage, exchanges and the executor to the coordinators'
 * requests. It is the top layer of the engine, and may depend on every other package in it.
 *
 * <p>A worker holds state for a query only while the query's coordinator confirms that it runs.
 * Each run of a fragment is an attempt with its own id, so a late request cannot affect a later
 * one.
 */
package dev.trivet.worker;
