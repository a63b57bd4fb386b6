package dev.trivet.loader;

import dev.trivet.columnar.SqlState;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/**
 * Aborts a connection that waits for a frozen coordinator. A read timeout would also fail a healthy
 * long statement, and the kernel of a frozen process still answers TCP keepalives. So while a call
 * is pending, this probes the same coordinator with logins. One that has restarted answers those
 * too, so each probe also looks for the connection's session.
 */
final class CoordinatorWatchdog {
  static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);
  private static final int PROBES_PER_TIMEOUT = 6;
  private static final int MIN_PROBE_TIMEOUT_SECONDS = 5;
  private static final Duration TICK_INTERVAL = Duration.ofSeconds(1);

  /** A restarted coordinator reuses process ids. Another role's start time is hidden. */
  private static final String SESSION_QUERY =
      "SELECT 1 FROM pg_stat_activity WHERE pid = ? AND usename = session_user"
          + " AND coalesce(backend_start <= ?::timestamptz, true) AND pid <> pg_backend_pid()";

  interface SqlCall<T> {
    T execute() throws SQLException;
  }

  private final Connection connection;
  private final SqlUrl coordinatorUrl;
  private final Duration timeout;
  private final int processId;

  /** A time on the coordinator's clock that is later than the session's start. */
  private volatile @Nullable String maxStartTime;

  private volatile boolean hasTimedOut;
  private volatile boolean isSessionLost;

  /** Watches {@code connection}, which {@code url} has opened, for {@code timeout} of silence. */
  CoordinatorWatchdog(Connection connection, SqlUrl url, Duration timeout) throws SQLException {
    this.connection = connection;
    // SqlUrl gives pgjdbc one host at a time.
    coordinatorUrl =
        new SqlUrl(connection.getMetaData().getURL(), url.properties())
            .withTimeouts(Math.max(MIN_PROBE_TIMEOUT_SECONDS, (int) timeout.toSeconds() / 3));
    this.timeout = timeout;
    processId = connection.unwrap(PGConnection.class).getBackendPID();
    try (Statement statement = connection.createStatement();
        ResultSet row =
            watchCall(() -> statement.executeQuery("SELECT now() + interval '1 second'"))) {
      maxStartTime = row.next() ? row.getString(1) : null;
    }
  }

  /** Returns the URL of only the watched coordinator, with a timeout for every wait. */
  SqlUrl getCoordinatorUrl() {
    return coordinatorUrl;
  }

  /** Returns the result of {@code call}, or throws 08006 once the coordinator has timed out. */
  <T> T watchCall(SqlCall<T> call) throws SQLException {
    AtomicLong silentTickCount = new AtomicLong();
    Thread prober = Thread.startVirtualThread(() -> probeRepeatedly(silentTickCount));
    Thread timer = Thread.startVirtualThread(() -> abortAtTimeout(silentTickCount));
    try {
      return call.execute();
    } catch (SQLException error) {
      throw !hasTimedOut
          ? error
          : new SQLException(
              "the coordinator at %s has not answered for %d s%s"
                  .formatted(
                      coordinatorUrl.jdbcUrl(),
                      timeout.toSeconds(),
                      isSessionLost ? ", and no longer has session " + processId : ""),
              SqlState.CONNECTION_FAILURE.getCode(),
              error);
    } finally {
      timer.interrupt();
      prober.interrupt();
    }
  }

  private void probeRepeatedly(AtomicLong silentTickCount) {
    try {
      while (true) {
        Thread.sleep(timeout.dividedBy(PROBES_PER_TIMEOUT));
        if (probeSession()) {
          silentTickCount.set(0);
        }
      }
    } catch (InterruptedException _) {
      // The call has ended.
    }
  }

  /** Counts ticks, so that a suspension of this process takes only one tick of the timeout. */
  private void abortAtTimeout(AtomicLong silentTickCount) {
    long maxTickCount = Math.max(timeout.toSeconds(), 2L * MIN_PROBE_TIMEOUT_SECONDS);
    try {
      do {
        Thread.sleep(TICK_INTERVAL);
      } while (silentTickCount.incrementAndGet() < maxTickCount);
      if (!Thread.interrupted()) {
        hasTimedOut = true;
        connection.abort(Runnable::run);
      }
    } catch (InterruptedException _) {
      // The call has ended.
    } catch (SQLException error) {
      throw SqlUrl.translateError(error);
    }
  }

  /** A refusal, such as that of a coordinator without a free session, is an answer too. */
  private boolean probeSession() {
    try (Connection probe = coordinatorUrl.connect();
        PreparedStatement statement = probe.prepareStatement(SESSION_QUERY)) {
      statement.setInt(1, processId);
      statement.setString(2, maxStartTime);
      try (ResultSet rows = statement.executeQuery()) {
        isSessionLost = !rows.next();
        return !isSessionLost;
      }
    } catch (SQLException error) {
      return !SqlUrl.isConnectionFailure(error);
    }
  }
}
