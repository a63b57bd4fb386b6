/**
 * Builds logical plans from typed expressions, and turns subqueries into joins. It knows no names.
 *
 * <p>The binder represents each subquery in an expression by a placeholder column. When the
 * expression is added to a plan, {@code PlanBuilder} joins the subquery to that plan and replaces
 * the placeholder. A correlated subquery reads columns that its own plan does not define. They are
 * removed in one of two ways:
 *
 * <ul>
 *   <li>{@code PredicatePullUp} moves the correlated predicates up into the join condition. This
 *       covers filters, projections, inner joins, and equalities below an aggregate.
 *   <li>{@code DomainPushDown} evaluates any other subquery once for each distinct combination of
 *       outer values, as in Neumann and Kemper's "Unnesting Arbitrary Queries". It costs a second
 *       evaluation of the outer plan.
 * </ul>
 *
 * <p>Columns of blocks further out count as constants until their own block joins the subquery.
 */
package dev.trivet.sql.planner;
