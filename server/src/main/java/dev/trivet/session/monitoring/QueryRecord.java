package dev.trivet.session.monitoring;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.query.QueryProgress;
import dev.trivet.session.Login;
import dev.trivet.session.SessionState;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One execution of a statement, which other threads may observe and cancel. */
public final class QueryRecord {
  public static final int MAX_TEXT_LENGTH = 20_000;

  private static final int MAX_KEPT_PLAN_BYTES = 4 << 20;

  /** What can precede a password, even in a statement with a syntax error. */
  private static final Pattern PASSWORD_PREFIX =
      Pattern.compile(
          "(password|\\bidentified|\\b(create|alter|replace)(\\s++(user|role|login)|(?=\\s*+(/\\*|--))))\\b",
          Pattern.CASE_INSENSITIVE);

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
  private final Login login;
  private final Instant startTime = Instant.now();
  private volatile QueryProgress progress = new QueryProgress();
  private volatile String text;

  /** The untruncated text, until the outcome: an error can quote any part of it. */
  private String fullText;

  private volatile Runnable canceller = () -> {};
  private volatile long id;
  private volatile long rowCount;
  private volatile @Nullable Outcome outcome;

  public QueryRecord(SessionState session, String sql) {
    log = session.manager().getQueryLog();
    coordinatorId = session.getServices().transport().getNodeId();
    processId = session.processId();
    login = session.login();
    fullText = sql;
    text = truncateText(sql);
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
        login.userName(),
        getState().toString(),
        ChronoUnit.MICROS.between(Instant.EPOCH, startTime),
        getElapsedSeconds(),
        progress.getPlan().map(plan -> plan.prediction().seconds()).orElse(null),
        getState() == State.FINISHED ? Double.valueOf(1) : progress.getDoneFraction().orElse(null),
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
    return requester.superuser()
        || (requester.userName().equals(login.userName()) && requester.userId() == login.userId());
  }

  /** Cancels this execution if it is still running. */
  public void cancel() {
    canceller.run();
  }

  /** Adds this record to the log. Only statements that read or load rows, or fail, appear there. */
  public void publish() {
    if (id == 0) {
      log.addRecord(this);
    }
  }

  /** Frees the plan and its measurements, which grow with the cluster. */
  void dropPlan() {
    progress = new QueryProgress();
  }

  public void setCanceller(Runnable newCanceller) {
    canceller = newCanceller;
  }

  void setId(long newId) {
    id = newId;
  }

  public void setRowCount(long newRowCount) {
    rowCount = newRowCount;
  }

  public void finish(@Nullable TrivetException error) {
    if (error == null) {
      outcome = new Outcome(Instant.now(), State.FINISHED, null);
    } else {
      State state = error.getSqlState() == SqlState.QUERY_CANCELED ? State.CANCELED : State.FAILED;
      String message = truncateText(error.getMessage());
      Matcher prefix = PASSWORD_PREFIX.matcher(fullText);
      if (id == 0 && prefix.find()) {
        text = text.substring(0, Math.min(text.length(), prefix.end())) + " [redacted]";
        message = "SQLSTATE " + error.getSqlState().getCode();
      }
      outcome = new Outcome(Instant.now(), state, message);
      publish();
    }
    fullText = "";
    // Through its thread, the canceller would keep a closed session reachable.
    canceller = () -> {};
    if (progress.getPlanBytes() > MAX_KEPT_PLAN_BYTES) {
      dropPlan();
    }
    log.endRecord(this);
  }

  private static String truncateText(String text) {
    return text.substring(0, Math.min(MAX_TEXT_LENGTH, text.length()));
  }
}
