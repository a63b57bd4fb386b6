/**
 * Immutable expressions and plans: what coordinators and workers share. Depends on {@code
 * columnar}.
 *
 * <p>One node hierarchy serves as the binder's logical plan and the optimizer's distributed plan.
 * Nodes refer to columns by query-wide identifier, so joins can be reordered without renumbering.
 */
package dev.trivet.plan;
