/** Turns any part of Siltmark's tables into batches, for the loader and for DuckDB. */
package dev.trivet.benchmark.generator;
