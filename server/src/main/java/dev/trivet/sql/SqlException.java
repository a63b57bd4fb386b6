package dev.trivet.sql;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;

/** An error at a known position of the statement text. */
public final class SqlException extends TrivetException {
  private final int position;

  public SqlException(SqlState sqlState, String message, int position) {
    super(sqlState, message);
    this.position = position;
  }

  /** Returns the error for valid PostgreSQL that Trivet does not implement. */
  public static SqlException unsupported(String feature, int position) {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported", position);
  }

  /** Returns the 1-based character index in the text given to the parser, or 0 if unknown. */
  public int getPosition() {
    return position;
  }
}
