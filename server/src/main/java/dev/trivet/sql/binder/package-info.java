/**
 * Resolves the names and types of a syntax tree against one catalog snapshot, and builds its
 * logical plan. {@link dev.trivet.sql.binder.Binder} is the entry point.
 *
 * <p>A query block is bound in SQL's order of evaluation: FROM, WHERE, grouping, HAVING, windows,
 * the select list, DISTINCT, ORDER BY and LIMIT. A subquery is bound to a plan that reads outer
 * columns, and is then joined to the enclosing block's plan by the {@code planner} package.
 */
package dev.trivet.sql.binder;
