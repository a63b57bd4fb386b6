package dev.trivet.session;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;

/** DDL has changed the result columns of a prepared statement. */
public final class StaleStatementException extends TrivetException {
  public StaleStatementException() {
    super(SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type");
  }
}
