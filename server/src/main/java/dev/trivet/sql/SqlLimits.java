package dev.trivet.sql;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;

/** The limits on a statement. Each bounds the time, memory or stack depth of planning. */
public final class SqlLimits {
  /** The characters of one query string. */
  public static final int MAX_STATEMENT_LENGTH = 16 << 20;

  /** The tokens of one query string. */
  public static final int MAX_TOKEN_COUNT = 2_000_000;

  /** The nesting depth of expressions, subqueries and views. */
  public static final int MAX_NESTING_DEPTH = 200;

  /** The table references of one statement, including those of its views. */
  public static final int MAX_TABLE_COUNT = 256;

  /** The plan nodes that repeated uses of CTEs and correlated subqueries add to one statement. */
  public static final int MAX_COPIED_NODE_COUNT = 5000;

  /** The operators on one path from a table to the result. */
  public static final int MAX_PLAN_DEPTH = 600;

  /** The columns of a table or a select list. */
  public static final int MAX_COLUMN_COUNT = 1600;

  /** The grouping sets of one GROUP BY clause. */
  public static final int MAX_GROUPING_SET_COUNT = 4096;

  /** The highest parameter number, as in the wire protocol. */
  public static final int MAX_PARAMETER_COUNT = 65_535;

  private SqlLimits() {}

  public static void checkNestingDepth(int depth, int position) {
    if (depth > MAX_NESTING_DEPTH) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "statement exceeds the nesting depth limit of " + MAX_NESTING_DEPTH,
          position);
    }
  }

  public static void checkTableCount(int tableCount, int position) {
    if (tableCount > MAX_TABLE_COUNT) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "statement exceeds the limit of " + MAX_TABLE_COUNT + " table references",
          position);
    }
  }

  public static void checkColumnCount(int columnCount) {
    if (columnCount > MAX_COLUMN_COUNT) {
      throw new TrivetException(
          SqlState.TOO_MANY_COLUMNS,
          "column count %d exceeds the limit of %d".formatted(columnCount, MAX_COLUMN_COUNT));
    }
  }
}
