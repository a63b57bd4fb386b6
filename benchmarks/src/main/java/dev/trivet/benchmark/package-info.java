/**
 * Workloads, reference answers and timed runs: the source of every published figure, and the demo.
 * It reaches a cluster as a user does, through the launcher, the loader and pgjdbc. The reference
 * is the oracle for Siltmark's 12 queries, and otherwise DuckDB, which no node ever loads.
 */
package dev.trivet.benchmark;
