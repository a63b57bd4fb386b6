package dev.trivet.loader;

import dev.trivet.columnar.SqlState;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;

/**
 * Aborts a connection that waits for a frozen coordinator. A read timeout would also fail a healthy
 * long statement, and the kernel of a frozen process still answers TCP keepalives. So while a call
 * is pending, this probes the same coordinator with logins.
 */
final class CoordinatorWatchdog {
  static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);
  private static final int PROBES_PER_TIMEOUT = 6;

  interface SqlCall<T> {
    T execute() throws SQLException;
  }

  private final Connection connection;
  private final SqlUrl coordinatorUrl;
  private final Duration timeout;
  private volatile boolean hasTimedOut;

  /** Watches {@code connection}, which {@code url} has opened, for {@code timeout} of silence. */
  CoordinatorWatchdog(Connection connection, SqlUrl url, Duration timeout) throws SQLException {
    this.connection = connection;
    // SqlUrl gives pgjdbc one host at a time.
    coordinatorUrl = new SqlUrl(connection.getMetaData().getURL(), url.properties());
    this.timeout = timeout;
  }

  /** Returns the result of {@code call}, or throws 08006 once the coordinator has timed out. */
  <T> T watchCall(SqlCall<T> call) throws SQLException {
    Thread prober = Thread.startVirtualThread(this::probeUntilTimeout);
    try {
      return call.execute();
    } catch (SQLException error) {
      throw !hasTimedOut
          ? error
          : new SQLException(
              "the coordinator at %s has not answered for %d s"
                  .formatted(coordinatorUrl.jdbcUrl(), timeout.toSeconds()),
              SqlState.CONNECTION_FAILURE.getCode(),
              error);
    } finally {
      prober.interrupt();
    }
  }

  private void probeUntilTimeout() {
    try {
      long replyNanos = System.nanoTime();
      // One failure is not enough: this process may have been suspended during that probe.
      int failureCount = 0;
      while (failureCount < 2 || System.nanoTime() - replyNanos < timeout.toNanos()) {
        Thread.sleep(timeout.dividedBy(PROBES_PER_TIMEOUT));
        if (answersLogin()) {
          replyNanos = System.nanoTime();
          failureCount = 0;
        } else {
          failureCount++;
        }
      }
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
  private boolean answersLogin() {
    try (Connection _ = coordinatorUrl.connect()) {
      return true;
    } catch (SQLException error) {
      return !SqlUrl.isConnectionFailure(error);
    }
  }
}
