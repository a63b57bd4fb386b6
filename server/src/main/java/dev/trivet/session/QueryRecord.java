package dev.trivet.session;

import dev.trivet.catalog.User;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.query.QueryProgress;
import dev.trivet.sql.parser.ParsedStatement;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** One execution of a statement, which other threads may observe and cancel. */
public final class QueryRecord {
  private static final int MAX_TEXT_LENGTH = 20_000;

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
  private final int processId;
  private final String userName;
  private final String text;
  private final Runnable canceller;
  private final Instant startTime = Instant.now();
  private volatile QueryProgress progress = new QueryProgress();
  private volatile long id;
  private volatile long rowCount;
  private volatile @Nullable Outcome outcome;

  QueryRecord(SessionState session, ParsedStatement statement, Runnable canceller) {
    log = session.manager().getQueryLog();
    processId = session.processId();
    userName = session.getUserName();
    text = statement.text().substring(0, Math.min(MAX_TEXT_LENGTH, statement.text().length()));
    this.canceller = canceller;
  }

  public long getId() {
    return id;
  }

  public int getProcessId() {
    return processId;
  }

  public String getUserName() {
    return userName;
  }

  public String getText() {
    return text;
  }

  public Instant getStartTime() {
    return startTime;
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

  public @Nullable String getError() {
    Outcome ended = outcome;
    return ended == null ? null : ended.error();
  }

  /** Returns whether {@code user} may see and cancel this query. */
  public boolean isVisibleTo(User user) {
    return user.superuser() || user.name().equals(userName);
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
    log.endRecord(this);
  }
}
