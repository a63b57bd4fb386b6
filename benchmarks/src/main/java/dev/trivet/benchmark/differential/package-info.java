/**
 * The differential tester: seeded schemas and queries, run on Trivet under random settings and on a
 * reference database, with failures shrunk to small SQL files. Depends on {@code benchmark}.
 *
 * <p>{@code DifferentialTester} tests plans. Its query has exactly one right answer and evaluates
 * nothing that can fail, so any error from Trivet is a failure. A query that the reference refuses
 * is skipped.
 *
 * <p>{@code ScriptTester} tests the binder and the functions. It derives short scripts from a
 * grammar, and compares their exact text, column types and errors with PostgreSQL's.
 */
package dev.trivet.benchmark.differential;
