package dev.trivet.benchmark.faults;

import static java.util.stream.Collectors.joining;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.benchmark.faults.Event.Call;
import dev.trivet.benchmark.faults.Event.Failure;
import dev.trivet.columnar.TrivetException;
import dev.trivet.loader.SqlUrl;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.util.HostSpec;

/** One client's connection: opened on demand with a multi-host URL, and closed after an error. */
final class ClientSession implements AutoCloseable {
  /** The socket timeout exceeds every statement's, so it ends only a wait that is a violation. */
  private static final String OPTIONS =
      "/trivet?connectTimeout=3&sslResponseTimeout=3000&hostRecheckSeconds=0&socketTimeout=75";

  /** A client returns to its preferred coordinator after this many requests. */
  private static final int REQUESTS_PER_CONNECTION = 10;

  private final String clientId;
  private final History history;
  private final String urlPrefix;
  private final List<String> hosts;
  private final List<String> coordinatorIds;
  private final int preferredIndex;
  private @Nullable Connection connection;
  private int hostIndex;
  private long startNanos;
  private int requestCount;

  /** The work of one request. */
  interface Action {
    void run(Connection connection) throws SQLException, IOException;
  }

  /** With no {@code coordinatorIds}, the URL's hosts stand for them. */
  ClientSession(
      String clientId, int index, String url, List<String> coordinatorIds, History history) {
    this.clientId = clientId;
    this.history = history;
    urlPrefix = url.substring(0, url.indexOf('@') + 1);
    hosts = List.of(url.substring(urlPrefix.length()).replaceFirst("[/?].*", "").split(","));
    this.coordinatorIds = coordinatorIds.isEmpty() ? hosts : coordinatorIds;
    preferredIndex = index;
  }

  History getHistory() {
    return history;
  }

  /** Returns the URL of the connected coordinator alone. */
  String getConnectedUrl() {
    return urlPrefix + hosts.get(hostIndex) + OPTIONS;
  }

  /** Excludes what the running request has done so far from its recorded time. */
  void restartTimer() {
    startNanos = history.getNanos();
  }

  Call runRequest(Action action) {
    if (requestCount++ % REQUESTS_PER_CONNECTION == 0) {
      close();
    }
    String coordinatorId = null;
    Failure failure = null;
    restartTimer();
    try {
      Connection open = connection == null ? connect() : connection;
      coordinatorId = coordinatorIds.get(hostIndex);
      action.run(open);
    } catch (SQLException e) {
      failure = new Failure(String.valueOf(e.getSQLState()), String.valueOf(e.getMessage()));
    } catch (TrivetException e) {
      failure = new Failure(e.getSqlState().getCode(), String.valueOf(e.getMessage()));
    } catch (IOException e) {
      failure = new Failure("08006", e.toString());
    }
    Call call = new Call(clientId, coordinatorId, startNanos, history.getNanos(), failure);
    if (failure != null && !failure.isTimeout()) {
      close();
    }
    return call;
  }

  @Override
  public void close() {
    try {
      if (connection != null) {
        connection.close();
      }
    } catch (SQLException _) {
      // The connection is already broken.
    }
    connection = null;
  }

  private Connection connect() throws SQLException {
    String rotatedHosts =
        IntStream.range(0, hosts.size())
            .mapToObj(offset -> hosts.get((preferredIndex + offset) % hosts.size()))
            .collect(joining(","));
    Connection opened =
        Jdbc.disableResultCache(SqlUrl.parse(urlPrefix + rotatedHosts + OPTIONS).connect());
    HostSpec host = opened.unwrap(BaseConnection.class).getQueryExecutor().getHostSpec();
    hostIndex = Math.max(0, hosts.indexOf(host.toString()));
    connection = opened;
    restartTimer();
    return opened;
  }
}
