package dev.trivet.loader;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketOption;
import java.util.List;
import java.util.Properties;
import javax.net.SocketFactory;
import jdk.net.ExtendedSocketOptions;

/**
 * Applies libpq's keepalive intervals, for which pgjdbc has no property. With the kernel's, a
 * client waits 2 hours for a machine that has restarted without closing its connections.
 */
public final class KeepaliveSocketFactory extends SocketFactory {
  private static final String IDLE = "keepalives_idle";
  private static final String INTERVAL = "keepalives_interval";
  private static final String COUNT = "keepalives_count";
  static final List<String> PARAMETERS = List.of(IDLE, INTERVAL, COUNT);

  private static final String DEFAULT_VALUE = "10";

  private final Properties properties;

  /** pgjdbc calls this with the connection's properties. */
  public KeepaliveSocketFactory(Properties properties) {
    this.properties = properties;
  }

  @Override
  public Socket createSocket() throws IOException {
    Socket socket = new Socket();
    try {
      applyParameter(socket, ExtendedSocketOptions.TCP_KEEPIDLE, IDLE);
      applyParameter(socket, ExtendedSocketOptions.TCP_KEEPINTERVAL, INTERVAL);
      applyParameter(socket, ExtendedSocketOptions.TCP_KEEPCOUNT, COUNT);
      return socket;
    } catch (IOException error) {
      socket.close();
      throw error;
    }
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw createUnsupported();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
    throw createUnsupported();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw createUnsupported();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
    throw createUnsupported();
  }

  /** As in libpq, 0 keeps the kernel's value. */
  private void applyParameter(Socket socket, SocketOption<Integer> option, String parameter)
      throws IOException {
    int value = Integer.parseInt(properties.getProperty(parameter, DEFAULT_VALUE));
    if (value > 0 && socket.supportedOptions().contains(option)) {
      socket.setOption(option, value);
    }
  }

  private static UnsupportedOperationException createUnsupported() {
    return new UnsupportedOperationException("pgjdbc creates only unconnected sockets");
  }
}
