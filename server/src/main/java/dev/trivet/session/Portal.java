package dev.trivet.session;

import dev.trivet.plan.Expression.Constant;
import dev.trivet.sql.parser.ParsedStatement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement with its parameter values, and once it has run, its result. A cursor is a portal. */
final class Portal implements AutoCloseable {
  /** When a portal is closed, unless the client closes it first. */
  enum Lifetime {
    TRANSACTION,
    /** WITH HOLD, in a transaction that has not committed yet. */
    SESSION_IF_COMMITTED,
    SESSION
  }

  final @Nullable ParsedStatement statement;
  final List<Constant> parameters;

  /** Null if the statement returns no rows. */
  final @Nullable RowFormat format;

  Lifetime lifetime = Lifetime.TRANSACTION;
  @Nullable Result result;

  Portal(
      @Nullable ParsedStatement statement, List<Constant> parameters, @Nullable RowFormat format) {
    this.statement = statement;
    this.parameters = parameters;
    this.format = format;
  }

  @Override
  public void close() {
    if (result != null && result.rows() != null) {
      result.rows().close();
    }
  }
}
