/**
 * PostgreSQL's regular expressions, without backtracking.
 *
 * <p>{@code RegexParser} builds a syntax tree, and {@code RegexCompiler} turns it into one Thompson
 * NFA, in which each subexpression is a {@code Fragment}. {@code Automaton} simulates a fragment in
 * either direction. {@code RegexMatcher} first finds the whole match, and divides it among the
 * capturing groups only on request.
 */
package dev.trivet.expression.regex;
