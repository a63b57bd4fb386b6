package dev.trivet.session;

import dev.trivet.columnar.HeapAccount;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Cancels a session's running statement by interrupting its thread. The interrupt is delivered and
 * cleared under one lock, so it never reaches a later statement or the cleanup after this one.
 */
final class Cancellation {
  enum Reason {
    USER_REQUEST("user request"),
    REVOCATION("revoked access"),
    TIMEOUT("statement timeout"),
    DISCONNECT("client disconnect"),
    TERMINATION("administrator command");

    private final String description;

    Reason(String description) {
      this.description = description;
    }
  }

  /** One run of a statement. Its identity keeps a late timer from canceling the next run. */
  private static final class Run {
    final Thread thread = Thread.currentThread();
    @Nullable TrivetException error;
  }

  private final ScheduledExecutorService timer;
  private @Nullable Run current;
  private @Nullable Reason finalReason;
  private boolean hasPendingRequest;

  Cancellation(ScheduledExecutorService timer) {
    this.timer = timer;
  }

  /**
   * Runs {@code action} so that it can be canceled. A {@code timeout} of zero means none, and
   * {@code usedTime} counts toward it.
   */
  void runStatement(Duration timeout, Duration usedTime, Runnable action) {
    Run run = beginRun();
    if (!timeout.isZero() && usedTime.compareTo(timeout) >= 0) {
      interruptRun(run, Reason.TIMEOUT);
    }
    Future<?> deadline =
        timeout.isZero()
            ? null
            : timer.schedule(
                () -> interruptRun(run, Reason.TIMEOUT),
                timeout.minus(usedTime).toNanos(),
                TimeUnit.NANOSECONDS);
    try {
      new HeapAccount(error -> failRun(run, error)).runTask(action);
    } catch (RuntimeException failure) {
      throw explainFailure(failure);
    } finally {
      endRun();
      if (deadline != null) {
        deadline.cancel(false);
      }
    }
  }

  /**
   * Cancels the running statement, if any. After a disconnect or termination, no other statement
   * starts. A statement is parsed and executed in separate runs, so a user's request also fails
   * every later run until {@link #discardRequest}.
   */
  synchronized void cancel(Reason reason) {
    if (reason == Reason.DISCONNECT || reason == Reason.TERMINATION) {
      finalReason = reason;
    }
    hasPendingRequest |= reason == Reason.USER_REQUEST;
    if (current != null) {
      interruptRun(current, reason);
    }
  }

  synchronized Optional<TrivetException> findTermination() {
    return finalReason == Reason.TERMINATION
        ? Optional.of(createError(Reason.TERMINATION))
        : Optional.empty();
  }

  synchronized void discardRequest() {
    hasPendingRequest = false;
  }

  private synchronized Run beginRun() {
    if (finalReason != null) {
      throw createError(finalReason);
    }
    if (hasPendingRequest) {
      throw createError(Reason.USER_REQUEST);
    }
    current = new Run();
    return current;
  }

  /** Returns what cancels the running statement, and no later one. */
  synchronized Runnable getCanceller() {
    Run run = Objects.requireNonNull(current);
    return () -> interruptRun(run, Reason.USER_REQUEST);
  }

  private synchronized void endRun() {
    current = null;
    Thread.interrupted();
  }

  private void interruptRun(Run run, Reason reason) {
    failRun(run, createError(reason));
  }

  private synchronized void failRun(Run run, TrivetException error) {
    if (run.equals(current) && run.error == null) {
      run.error = error;
      run.thread.interrupt();
    }
  }

  /** Returns the client's error for a failure of the running statement. */
  private synchronized TrivetException explainFailure(Throwable failure) {
    TrivetException error = TrivetException.from(failure);
    TrivetException cause = current == null ? null : current.error;
    return cause != null && error.getSqlState() == SqlState.QUERY_CANCELED ? cause : error;
  }

  private static TrivetException createError(Reason reason) {
    return reason == Reason.TERMINATION
        ? new TrivetException(
            SqlState.ADMIN_SHUTDOWN, "terminating connection due to " + reason.description)
        : new TrivetException(
            SqlState.QUERY_CANCELED, "canceling statement due to " + reason.description);
  }
}
