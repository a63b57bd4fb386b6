/**
 * Workloads, reference answers and timed runs: the source of every published figure, and the demo.
 * It reaches a cluster as a user does, through the launcher, the loader and pgjdbc. DuckDB
 * generates the data and is the single-node reference; no node ever loads it.
 */
package dev.trivet.benchmark;
