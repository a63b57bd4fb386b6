package dev.trivet.sql.planner;

/** Which join keys, and which operands of OR and AND, a guarded plan computes only where needed. */
public enum OperandGuards {
  NONE,
  /** Those whose guards keep the plan small. */
  BOUNDED,
  /** The plan can grow exponentially with their number. */
  ALL
}
