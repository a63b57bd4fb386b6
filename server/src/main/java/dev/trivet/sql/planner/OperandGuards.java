package dev.trivet.sql.planner;

/**
 * Which subqueries the plan after an error computes only for the outer rows that need them. A guard
 * copies the outer plan, so it is only for the errors that {@link ErrorDeferral} cannot carry.
 */
public enum OperandGuards {
  NONE,
  /** All, but only the first few subqueries of an OR or AND guard the later ones. */
  BOUNDED,
  /** The plan can grow exponentially with their number. */
  ALL
}
