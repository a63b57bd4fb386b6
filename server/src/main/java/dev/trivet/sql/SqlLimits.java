package dev.trivet.sql;

/** The limits on a statement. Each bounds the time, memory or stack depth of planning. */
public final class SqlLimits {
  /** The characters of one query string. */
  public static final int MAX_STATEMENT_LENGTH = 16 << 20;

  /** The tokens of one query string. */
  public static final int MAX_TOKEN_COUNT = 2_000_000;

  /** The nesting depth of expressions, subqueries and views. */
  public static final int MAX_NESTING_DEPTH = 200;

  /** The table references of one statement, after views and CTEs are expanded. */
  public static final int MAX_TABLE_COUNT = 256;

  /** The columns of a table or a select list. */
  public static final int MAX_COLUMN_COUNT = 1600;

  /** The grouping sets of one GROUP BY clause. */
  public static final int MAX_GROUPING_SET_COUNT = 4096;

  /** The highest parameter number, as in the wire protocol. */
  public static final int MAX_PARAMETER_COUNT = 65_535;

  private SqlLimits() {}
}
