package dev.trivet.web;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.session.SessionManager;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Listens for HTTP requests, and handles each on a virtual thread. */
public final class WebServer implements AutoCloseable {
  static {
    // The JDK's server takes its limits only from system properties, and has none by default.
    Map.of("sun.net.httpserver.maxReqTime", "30", "jdk.httpserver.maxConnections", "500")
        .forEach(System.getProperties()::putIfAbsent);
  }

  private final HttpServer server;

  /** Starts listening. With an {@code sslContext}, clients must use HTTPS. */
  public WebServer(
      InetSocketAddress address, SessionManager sessions, @Nullable SslContext sslContext) {
    try {
      server = sslContext == null ? HttpServer.create(address, 0) : openHttps(address, sslContext);
    } catch (IOException error) {
      throw new TrivetException(
          SqlState.SYSTEM_ERROR,
          "cannot listen for HTTP clients on " + address + ": " + error.getMessage(),
          error);
    }
    server.createContext("/", new Router(sessions));
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  public int getPort() {
    return server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private static HttpServer openHttps(InetSocketAddress address, SslContext sslContext)
      throws IOException {
    HttpsServer server = HttpsServer.create(address, 0);
    server.setHttpsConfigurator(new HttpsConfigurator(((JdkSslContext) sslContext).context()));
    return server;
  }
}
