package dev.trivet.session.monitoring;

import dev.trivet.session.SessionState;
import dev.trivet.session.setting.SettingDefinitions;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Publishes what a session does. Other threads may call only {@link #findActivity}. */
public final class ActivityTracker {
  /** The default of PostgreSQL's {@code track_activity_query_size}. */
  private static final int MAX_QUERY_LENGTH = 1024;

  private final long startMicros = toMicros(Instant.now());
  private @Nullable String clientAddress;
  private @Nullable Integer clientPort;
  private @Nullable Long queryStartMicros;
  private String query = "";
  private volatile @Nullable SessionActivity activity;
  private volatile @Nullable String externalEffect;

  /** Returns nothing until the login has ended. */
  public Optional<SessionActivity> findActivity() {
    return Optional.ofNullable(activity);
  }

  public void setClient(InetSocketAddress address) {
    clientAddress = address.getAddress().getHostAddress();
    clientPort = address.getPort();
  }

  public void recordStatement(SessionState session, String redactedText) {
    long nowMicros = toMicros(Instant.now());
    queryStartMicros = nowMicros;
    query = redactedText.substring(0, Math.min(MAX_QUERY_LENGTH, redactedText.length()));
    publishState(session, SessionActivity.ACTIVE, nowMicros);
  }

  public void recordIdleState(SessionState session) {
    String state =
        switch (session.transaction().getStatus()) {
          case IDLE -> "idle";
          case IN_BLOCK -> "idle in transaction";
          case FAILED -> "idle in transaction (aborted)";
        };
    publishState(session, state, toMicros(Instant.now()));
  }

  @Nullable String getClientAddress() {
    return clientAddress;
  }

  private void publishState(SessionState session, String state, long nowMicros) {
    activity =
        new SessionActivity(
            session.processId(),
            session.login().userName(),
            session.login().userId(),
            session.settings().getValue(SettingDefinitions.APPLICATION_NAME),
            clientAddress,
            clientPort,
            startMicros,
            session
                .transaction()
                .findStartTime()
                .map(ActivityTracker::toMicros)
                .orElse(state.equals(SessionActivity.ACTIVE) ? queryStartMicros : null),
            queryStartMicros,
            nowMicros,
            state,
            query);
  }

  private static long toMicros(Instant time) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, time);
  }

  /** Describes what the request's latest statement has done that no failure undoes, if anything. */
  public Optional<String> findExternalEffect() {
    return Optional.ofNullable(externalEffect);
  }

  /** {@code description} follows "after" in the message of any later error of the statement. */
  public void setExternalEffect(@Nullable String description) {
    externalEffect = description;
  }
}
