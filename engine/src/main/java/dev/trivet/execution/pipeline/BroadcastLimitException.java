package dev.trivet.execution.pipeline;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;

/** Ends a fragment whose replicated build side exceeds its broadcast's {@code maxRowCount}. */
public final class BroadcastLimitException extends TrivetException {
  private final int joinId;

  BroadcastLimitException(int joinId) {
    super(
        SqlState.CONFIGURATION_LIMIT_EXCEEDED,
        "the replicated build side of join " + joinId + " has far more rows than estimated");
    this.joinId = joinId;
  }

  public int getJoinId() {
    return joinId;
  }
}
