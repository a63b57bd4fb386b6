/**
 * From SQL text to a logical plan, with PostgreSQL's syntax, scoping and error codes. Depends on
 * {@code catalog} and the engine's {@code columnar}, {@code plan}, {@code expression} and {@code
 * execution}.
 *
 * <p>{@code parser} turns text into the records of {@code ast}. {@code binder} resolves their names
 * and types, and {@code planner} builds the plan and turns each subquery into joins.
 */
package dev.trivet.sql;
