package dev.trivet.session;

import dev.trivet.io.Clock;
import dev.trivet.session.monitoring.SessionActivity;
import dev.trivet.session.settings.SettingDefinitions;
import dev.trivet.session.state.SessionState;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.parser.ParsedStatement;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Publishes what a session's thread does, for other threads to read. */
final class ActivityTracker {
  /** As PostgreSQL's {@code track_activity_query_size}. */
  private static final int MAX_QUERY_LENGTH = 1024;

  private final SessionState session;
  private final Clock clock;
  private final Instant startTime;
  private volatile Instant stateChangeTime;
  private volatile @Nullable Instant queryStartTime;
  private volatile String query = "";
  private volatile String applicationName = "";
  private volatile boolean isActive;

  ActivityTracker(SessionState session) {
    this.session = session;
    clock = session.getServices().getClock();
    startTime = clock.getInstant();
    stateChangeTime = startTime;
    setActive(false);
  }

  void setActive(boolean active) {
    applicationName = session.settings().getValue(SettingDefinitions.APPLICATION_NAME);
    stateChangeTime = clock.getInstant();
    isActive = active;
  }

  void recordStatement(ParsedStatement parsed) {
    queryStartTime = clock.getInstant();
    query =
        switch (parsed.statement()) {
          case Statement.CreateUser _ -> "CREATE USER [redacted]";
          case Statement.AlterUser _ -> "ALTER USER [redacted]";
          default -> parsed.text().substring(0, Math.min(MAX_QUERY_LENGTH, parsed.text().length()));
        };
  }

  SessionActivity getActivity() {
    String idleState =
        switch (session.transaction().getStatus()) {
          case IDLE -> "idle";
          case IN_BLOCK -> "idle in transaction";
          case FAILED -> "idle in transaction (aborted)";
        };
    return new SessionActivity(
        session.processId(),
        session.login(),
        applicationName,
        session.client().getAddress(),
        startTime.toString(),
        session.transaction().findStartTime().map(Instant::toString).orElse(null),
        Objects.toString(queryStartTime, null),
        stateChangeTime.toString(),
        isActive ? "active" : idleState,
        query);
  }
}
