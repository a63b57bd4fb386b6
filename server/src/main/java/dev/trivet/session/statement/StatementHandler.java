package dev.trivet.session.statement;

import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.session.result.ResultColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Describes and runs one statement. {@link StatementHandlers} has the handler of each kind. */
interface StatementHandler {
  Result execute(StatementContext context, QueryRecord record);

  /**
   * Binds what can have parameters, to infer their types. Returns the result's columns, or null if
   * the statement returns no rows.
   */
  default @Nullable List<ResultColumn> describeColumns(StatementContext context) {
    return null;
  }

  /** Returns whether the statement must know which workers are up. */
  default boolean needsWorkers() {
    return true;
  }

  /** Returns whether the statement could observe the rows of an {@code OpenLoad}. */
  default boolean needsFinishedLoads() {
    return true;
  }
}
