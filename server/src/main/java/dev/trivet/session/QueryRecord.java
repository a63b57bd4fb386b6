package dev.trivet.session;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.query.QueryProgress;
import dev.trivet.sql.parser.ParsedStatement;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** One execution of a statement, which other threads may observe and cancel. */
public final class QueryRecord {
  public static final int MAX_TEXT_LENGTH = 20_000;

  /** The stages of a query. It ends in one of the last three. */
  public enum State {
    QUEUED,
    RUNNING,
    FINISHED,
    FAILED,
    CANCELED;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private record Outcome(Instant endTime, State state, @Nullable String error) {}

  private final QueryLog log;
  private final String coordinatorId;
  private final int processId;
  private final String userName;
  private final String text;
  private final Instant startTime = Instant.now();
  private volatile QueryProgress progress = new QueryProgress();
  private volatile Runnable canceller;
  private volatile long id;
  private volatile long rowCount;
  private volatile @Nullable Outcome outcome;

  QueryRecord(SessionState session, ParsedStatement statement, Runnable canceller) {
    log = session.manager().getQueryLog();
    coordinatorId = session.getServices().transport().getNodeId();
    processId = session.processId();
    userName = session.getUserName();
    text = statement.text().substring(0, Math.min(MAX_TEXT_LENGTH, statement.text().length()));
    this.canceller = canceller;
  }

  public long getId() {
    return id;
  }

  /** Returns the present state, with at most {@code maxTextLength} characters of the SQL text. */
  public QueryStatus getStatus(int maxTextLength) {
    Outcome ended = outcome;
    return new QueryStatus(
        id,
        coordinatorId,
        processId,
        userName,
        getState().toString(),
        ChronoUnit.MICROS.between(Instant.EPOCH, startTime),
        getElapsedSeconds(),
        progress.getPlan().map(plan -> plan.prediction().seconds()).orElse(null),
        rowCount,
        text.substring(0, Math.min(maxTextLength, text.length())),
        ended == null ? null : ended.error());
  }

  public QueryProgress getProgress() {
    return progress;
  }

  /** Returns the rows of the result, or the rows loaded so far. */
  public long getRowCount() {
    return rowCount;
  }

  public State getState() {
    Outcome ended = outcome;
    if (ended != null) {
      return ended.state();
    }
    return progress.getPhase() == QueryProgress.Phase.QUEUED ? State.QUEUED : State.RUNNING;
  }

  public double getElapsedSeconds() {
    Outcome ended = outcome;
    Instant endTime = ended == null ? Instant.now() : ended.endTime();
    return Duration.between(startTime, endTime).toNanos() / 1e9;
  }

  boolean isVisibleTo(ClusterQueries.Requester requester) {
    return requester.superuser() || requester.userName().equals(userName);
  }

  /** Cancels this execution if it is still running. */
  public void cancel() {
    canceller.run();
  }

  /** Adds this record to the log. Only statements that read or load rows appear there. */
  void publish() {
    if (id == 0) {
      log.addRecord(this);
    }
  }

  /** Frees the plan and its measurements, which grow with the cluster. */
  void dropPlan() {
    progress = new QueryProgress();
  }

  void setId(long newId) {
    id = newId;
  }

  void setRowCount(long newRowCount) {
    rowCount = newRowCount;
  }

  void finish(@Nullable TrivetException error) {
    if (error == null) {
      outcome = new Outcome(Instant.now(), State.FINISHED, null);
    } else {
      State state = error.getSqlState() == SqlState.QUERY_CANCELED ? State.CANCELED : State.FAILED;
      outcome = new Outcome(Instant.now(), state, error.getMessage());
    }
    // Through its thread, the canceller would keep a closed session reachable.
    canceller = () -> {};
    log.endRecord(this);
  }
}
