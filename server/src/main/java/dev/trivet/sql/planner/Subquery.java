package dev.trivet.sql.planner;

import dev.trivet.plan.Expression;
import dev.trivet.plan.PlanNode;

/**
 * A subquery in an expression.
 *
 * @param expression reads the outputs of {@code plan} and the columns of enclosing blocks
 */
public record Subquery(Kind kind, PlanNode plan, Expression expression) {
  /** How the rows of the plan give the subquery's value. */
  public enum Kind {
    /** The expression on the only row, or NULL if there is none. */
    SCALAR,
    /** Whether there is a row. */
    EXISTS,
    /** The three-valued OR of the expression over all rows. */
    ANY
  }
}
