package dev.trivet.session.monitoring;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.query.QueryProgress;
import dev.trivet.reuse.Reuse;
import dev.trivet.session.Login;
import dev.trivet.session.SessionState;
import dev.trivet.session.setting.SettingDefinitions;
import dev.trivet.sql.parser.ParsedStatement;
import dev.trivet.sql.parser.SecretMarkers;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One execution of a statement, which other threads may observe and cancel. */
public final class QueryRecord {
  public static final int MAX_TEXT_LENGTH = 20_000;

  private static final int MAX_KEPT_PLAN_BYTES = 4 << 20;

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

  private record Outcome(State state, @Nullable String error) {}

  private final QueryLog log;
  private final QueryHistory history;
  private final HistoryEntry.Origin origin;
  private final String coordinatorId;
  private final int processId;
  private final Login login;
  private final Instant startTime = Instant.now();
  private volatile QueryProgress progress = new QueryProgress();
  private volatile String text;

  /** The untruncated text, until the outcome: an error can quote any part of it. */
  private String fullText;

  /** The history's text of a statement that takes secrets, which a failure does not shorten. */
  private @Nullable String maskedText;

  private boolean hasStoreCredentials;
  private boolean hasSafeErrors;
  private @Nullable String tag;
  private boolean isAudited;
  private @Nullable BlockHistory block;
  private boolean endsBlock;
  private volatile Runnable canceller = () -> {};
  private volatile long id;
  private volatile long rowCount;
  private volatile @Nullable Reuse reuse;
  private volatile @Nullable Instant endTime;
  private volatile @Nullable Outcome outcome;

  public QueryRecord(SessionState session, String sql) {
    log = session.manager().getQueryLog();
    coordinatorId = session.getServices().transport().getNodeId();
    processId = session.processId();
    login = session.login();
    history = session.manager().getQueryHistory();
    String roleName = session.settings().getValue(SettingDefinitions.ROLE);
    origin =
        new HistoryEntry.Origin(
            login.userId(),
            roleName.equals(SettingDefinitions.NO_ROLE) ? login.userName() : roleName,
            session.settings().getValue(SettingDefinitions.APPLICATION_NAME),
            session.activity().getClientAddress());
    fullText = sql;
    text = truncateText(sql);
  }

  public QueryRecord(SessionState session, ParsedStatement statement) {
    this(session, statement.text());
    hasStoreCredentials = SecretMarkers.hasStoreCredentials(text);
    if (statement.takesSecrets() || hasStoreCredentials) {
      text = truncateText(statement.maskStrings());
    }
    if (statement.takesSecrets()) {
      // A misquoted credential is not in a string.
      text = SecretMarkers.cutCredentialValue(text);
      maskedText = text;
    }
  }

  /** Returns the text as the history and {@code pg_stat_activity} show it. */
  public String getRedactedText() {
    return Objects.requireNonNullElse(maskedText, text);
  }

  public long getId() {
    return id;
  }

  /** Like {@link #publish}, for a statement whose later errors quote none of its credentials. */
  public void publishRedacted() {
    hasSafeErrors = true;
    publish();
  }

  /** Returns the present state, with at most {@code maxTextLength} characters of the SQL text. */
  public QueryStatus getStatus(int maxTextLength) {
    return createStatus(id, text.substring(0, Math.min(maxTextLength, text.length())));
  }

  private QueryStatus createStatus(long queryId, String shownText) {
    Outcome ended = outcome;
    return new QueryStatus(
        queryId,
        coordinatorId,
        processId,
        login.userName(),
        getState().toString(),
        ChronoUnit.MICROS.between(Instant.EPOCH, startTime),
        getElapsedSeconds(),
        progress.getPlan().map(plan -> plan.prediction().seconds()).orElse(null),
        getState() == State.FINISHED ? Double.valueOf(1) : progress.getDoneFraction().orElse(null),
        rowCount,
        Objects.toString(reuse, null),
        shownText,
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
    return Duration.between(startTime, getEndTime()).toNanos() / 1e9;
  }

  /** Records the end of the execution, which can precede its outcome. */
  public void markEnded() {
    endTime = getEndTime();
  }

  private Instant getEndTime() {
    return Objects.requireNonNullElseGet(endTime, Instant::now);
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

  /** Adds the table's name to the text of a load whose statement lacks it. */
  public void setTarget(String tableName) {
    text = truncateText("/* table %s */ %s".formatted(tableName, text));
  }

  public void setTag(@Nullable String newTag) {
    tag = newTag;
  }

  /** Lets the statement use the reserve of the history's buffer. */
  public void markAudited() {
    isAudited = true;
  }

  /** {@code newBlock} is the block that the statement has begun, has run in or has ended. */
  public void setBlock(@Nullable BlockHistory newBlock, boolean newEndsBlock) {
    block = newBlock;
    endsBlock = newEndsBlock;
  }

  public void setReuse(Reuse newReuse) {
    reuse = newReuse;
  }

  public void setRowCount(long newRowCount) {
    rowCount = newRowCount;
  }

  public boolean isAudited() {
    return isAudited;
  }

  public void finish(@Nullable TrivetException error) {
    finish(error, history::addEntry);
  }

  /** Ends the record as a success, but leaves the outcome in the history to the caller. */
  HistoryEntry finishWithoutOutcome() {
    return finish(null, _ -> {});
  }

  private HistoryEntry finish(@Nullable TrivetException error, Consumer<HistoryEntry> sink) {
    markEnded();
    if (error == null) {
      outcome = new Outcome(State.FINISHED, null);
    } else {
      // A shutdown refuses a statement before it is published, with the SQLSTATE of a termination.
      boolean isTerminated = id != 0 && error.getSqlState() == SqlState.ADMIN_SHUTDOWN;
      State state =
          isTerminated || error.getSqlState() == SqlState.QUERY_CANCELED
              ? State.CANCELED
              : State.FAILED;
      if (error.getSqlState() != SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
        rowCount = 0;
      }
      // An error can quote an argument that has swallowed the credentials after it.
      String message = SecretMarkers.cutCredentialValue(truncateText(error.getMessage()));
      Optional<String> prefix =
          mayRevealSecret(error) ? SecretMarkers.cutBeforeSecret(fullText) : Optional.empty();
      if (prefix.isPresent()) {
        text = truncateText(prefix.get()) + " [redacted]";
        message = "SQLSTATE " + error.getSqlState().getCode();
      }
      outcome = new Outcome(state, message);
      publish();
    }
    if (block != null && isAudited && error == null) {
      block.auditBlock(history);
    }
    HistoryEntry entry =
        history.createEntry(
            createStatus(id == 0 ? log.createId() : id, getRedactedText()),
            origin,
            error == null ? tag : null,
            error == null ? null : error.getSqlState(),
            progress,
            isAudited,
            block != null && endsBlock && block.isAudited());
    sink.accept(entry);
    if (block != null) {
      block.recordEntry(entry);
      block = null;
    }
    fullText = "";
    // Through its thread, the canceller would keep a closed session reachable.
    canceller = () -> {};
    if (progress.getPlanBytes() > MAX_KEPT_PLAN_BYTES) {
      dropPlan();
    }
    log.endRecord(this);
    return entry;
  }

  /** A query is published before it is bound, and binding fails with an SQLSTATE of class 42. */
  private boolean mayRevealSecret(TrivetException error) {
    return !hasSafeErrors
        && (id == 0 || hasStoreCredentials || error.getSqlState().getCode().startsWith("42"));
  }

  private static String truncateText(String text) {
    return text.substring(0, Math.min(MAX_TEXT_LENGTH, text.length()));
  }
}
