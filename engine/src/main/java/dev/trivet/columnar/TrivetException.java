package dev.trivet.columnar;

import org.jspecify.annotations.Nullable;

/** An error that reaches the client with a SQLSTATE. */
public class TrivetException extends RuntimeException {
  private final SqlState sqlState;
  private final transient @Nullable ErrorDetail detail;

  public TrivetException(SqlState sqlState, String message) {
    this(sqlState, message, null);
  }

  public TrivetException(SqlState sqlState, String message, @Nullable Throwable cause) {
    this(sqlState, message, cause, null);
  }

  private TrivetException(
      SqlState sqlState, String message, @Nullable Throwable cause, @Nullable ErrorDetail detail) {
    super(message, cause);
    this.sqlState = sqlState;
    this.detail = detail;
  }

  public static TrivetException ofDetail(
      SqlState sqlState, String message, @Nullable ErrorDetail detail) {
    return new TrivetException(sqlState, message, null, detail);
  }

  /** Returns the first {@code TrivetException} in the cause chain, or an internal error. */
  public static TrivetException from(Throwable error) {
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      if (cause instanceof TrivetException exception) {
        return exception;
      }
    }
    return new TrivetException(SqlState.INTERNAL_ERROR, "internal error: " + error, error);
  }

  public SqlState getSqlState() {
    return sqlState;
  }

  public @Nullable ErrorDetail getDetail() {
    return detail;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
