package dev.trivet.benchmark;

import dev.trivet.io.Futures;
import dev.trivet.loader.SqlUrl;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** Connections with the same settings, each to a random one of a URL's coordinators. */
final class ConnectionPool implements AutoCloseable {
  private final BlockingQueue<Connection> connections = new LinkedBlockingQueue<>();

  ConnectionPool(String url, int connectionCount, Map<String, String> settings)
      throws SQLException {
    SqlUrl balancedUrl =
        SqlUrl.parse(url + (url.contains("?") ? "&" : "?") + "loadBalanceHosts=true");
    try {
      for (int i = 0; i < connectionCount; i++) {
        Connection connection = balancedUrl.connect();
        connections.add(connection);
        Jdbc.applySettings(connection, settings);
      }
    } catch (SQLException error) {
      close();
      throw error;
    }
  }

  /** Waits for a free connection. */
  Connection takeConnection() {
    try {
      return connections.take();
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
  }

  void releaseConnection(Connection connection) {
    connections.add(connection);
  }

  @Override
  public void close() throws SQLException {
    for (Connection connection : connections) {
      connection.close();
    }
  }
}
