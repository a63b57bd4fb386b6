/**
 * The differential tester: seeded schemas and queries, run on Trivet under random settings and on a
 * reference database, with failures shrunk to small SQL files. Depends on {@code benchmark}.
 *
 * <p>A generated query has exactly one right answer and evaluates nothing that can fail, so any
 * error from Trivet is a failure. A query that the reference refuses is skipped.
 */
package dev.trivet.benchmark.differential;
