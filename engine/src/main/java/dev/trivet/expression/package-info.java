/**
 * Scalar expressions with PostgreSQL's semantics: resolution, casts, text input and output, and a
 * vectorized evaluator. Depends on {@code columnar} and {@code plan}.
 *
 * <p>{@link dev.trivet.expression.Functions} and {@link dev.trivet.expression.Casts} turn names and
 * arguments into typed expressions on the coordinator. A result that depends on the session's time
 * zone carries the zone as a constant argument, so workers need no session.
 *
 * <p>{@link dev.trivet.expression.ExpressionCompiler} builds a tree of precompiled kernels, with no
 * per-query bytecode. Comparisons, arithmetic and conditionals are loops over {@code long[]}; other
 * functions share one row-at-a-time evaluator. A kernel processes all rows of its batch, so a
 * conditional gathers the rows that take a branch before evaluating anything that can fail.
 */
package dev.trivet.expression;
