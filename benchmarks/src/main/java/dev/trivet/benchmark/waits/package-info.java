/** Shows where the time of queries goes, from the JSON of EXPLAIN ANALYZE alone. */
package dev.trivet.benchmark.waits;
