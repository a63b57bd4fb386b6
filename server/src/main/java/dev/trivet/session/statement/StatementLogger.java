package dev.trivet.session.statement;

import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.state.SessionState;
import java.util.function.Function;

/** Gives each run of a session's statement a {@link QueryRecord}, by which it can be canceled. */
public record StatementLogger(SessionState session, Cancellation cancellation) {
  <T> T runLogged(String sql, Function<QueryRecord, T> action) {
    QueryRecord record = session.createQueryRecord(sql, cancellation.getCanceller());
    try {
      T result = action.apply(record);
      record.finish(null);
      return result;
    } catch (RuntimeException | StackOverflowError failure) {
      record.finish(cancellation.explainFailure(failure));
      throw failure;
    }
  }
}
