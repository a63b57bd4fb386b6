/**
 * Computes the answers of Siltmark's 12 queries and their variants from the functions that define
 * its rows, so a join is a function call. It shares no code with the engine, which a test enforces.
 *
 * <p>The work is divided into {@link dev.trivet.benchmark.oracle.OraclePart}s, whose {@link
 * dev.trivet.benchmark.oracle.PartialResult}s merge in any order. Most of it is one scan of the
 * baskets by week and store, which feeds every variant. A result that would be too large to merge
 * has a scan of its own, divided by the key that makes it large.
 */
package dev.trivet.benchmark.oracle;
