package dev.trivet.io.external;

import com.github.davidmoten.aws.lw.client.HttpClient;
import com.github.davidmoten.aws.lw.client.ResponseInputStream;
import dev.trivet.io.Futures;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.MalformedURLException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Sends one signed request and receives its whole response. Unlike the library's transport, it ends
 * when its caller is interrupted, and it detects a truncated body.
 */
final class S3Transport implements HttpClient {
  /** A socket has no write timeout, so this ends an upload that the server has stopped reading. */
  private static final long REQUEST_TIMEOUT_MINUTES = 15;

  private static final int TEMPORARY_REDIRECT = 307;

  /** The JDK's limit for the other methods. */
  private static final int MAX_REDIRECT_COUNT = 20;

  @Override
  public ResponseInputStream request(
      URL url,
      String method,
      Map<String, String> headers,
      byte @Nullable [] body,
      int connectTimeoutMillis,
      int readTimeoutMillis)
      throws IOException {
    URL currentUrl = url;
    Map<String, String> currentHeaders = new HashMap<>(headers);
    for (int redirectCount = 0; ; redirectCount++) {
      HttpURLConnection connection = createConnection(currentUrl, method, currentHeaders, body);
      connection.setConnectTimeout(connectTimeoutMillis);
      connection.setReadTimeout(readTimeoutMillis);
      ResponseInputStream response = awaitResponse(connection, body);
      URL nextUrl = findRedirectUrl(connection, response.statusCode());
      if (nextUrl == null || redirectCount == MAX_REDIRECT_COUNT) {
        return response;
      }
      // The JDK also sends the signature only to the server for which it was computed.
      if (!isSameServer(currentUrl, nextUrl)) {
        currentHeaders.keySet().removeIf("Authorization"::equalsIgnoreCase);
      }
      currentUrl = nextUrl;
    }
  }

  private static HttpURLConnection createConnection(
      URL url, String method, Map<String, String> headers, byte @Nullable [] body)
      throws IOException {
    Futures.checkInterrupted();
    HttpURLConnection connection = (HttpURLConnection) url.openConnection();
    connection.setRequestMethod(method);
    headers.forEach(connection::setRequestProperty);
    connection.setUseCaches(false);
    // The JDK repeats a redirected POST as a GET, whose success completes no upload.
    connection.setInstanceFollowRedirects(!method.equals("POST"));
    connection.setDoOutput(method.equals("PUT") || method.equals("POST"));
    if (method.equals("POST") && body != null && body.length > 0) {
      // Otherwise the JDK resends it after a lost response, and the caller cannot count attempts.
      connection.setFixedLengthStreamingMode(body.length);
    }
    return connection;
  }

  /** Returns the target of a POST's status 307, unless it is malformed or has another protocol. */
  private static @Nullable URL findRedirectUrl(HttpURLConnection connection, int status) {
    if (status != TEMPORARY_REDIRECT || connection.getInstanceFollowRedirects()) {
      return null;
    }
    String location = connection.getHeaderField("Location");
    if (location == null) {
      return null;
    }
    try {
      URL url = connection.getURL().toURI().resolve(new URI(location)).toURL();
      return url.getProtocol().equals(connection.getURL().getProtocol()) ? url : null;
    } catch (URISyntaxException | MalformedURLException _) {
      return null;
    }
  }

  private static boolean isSameServer(URL first, URL second) {
    return first.getHost().equalsIgnoreCase(second.getHost()) && getPort(first) == getPort(second);
  }

  private static int getPort(URL url) {
    return url.getPort() < 0 ? url.getDefaultPort() : url.getPort();
  }

  private static ResponseInputStream awaitResponse(
      HttpURLConnection connection, byte @Nullable [] body) throws IOException {
    FutureTask<ResponseInputStream> exchange =
        new FutureTask<>(() -> exchangeMessages(connection, body));
    Thread.ofPlatform().name("s3-request").daemon().start(exchange);
    try {
      return exchange.get(REQUEST_TIMEOUT_MINUTES, TimeUnit.MINUTES);
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    } catch (TimeoutException _) {
      throw new SocketTimeoutException("no response in " + REQUEST_TIMEOUT_MINUTES + " minutes");
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } finally {
      if (exchange.state() != FutureTask.State.SUCCESS) {
        exchange.cancel(true);
        // This waits for a running read of the body.
        Thread.startVirtualThread(connection::disconnect);
      }
    }
  }

  private static ResponseInputStream exchangeMessages(
      HttpURLConnection connection, byte @Nullable [] body) throws IOException {
    connection.connect();
    // A socket that was still connecting has escaped the cancellation's disconnect.
    if (Thread.interrupted()) {
      connection.disconnect();
      throw new EOFException("the request is canceled");
    }
    if (connection.getDoOutput()) {
      try (OutputStream output = connection.getOutputStream()) {
        output.write(body == null ? new byte[0] : body);
      }
    }
    int status = connection.getResponseCode();
    return new ResponseInputStream(
        () -> {},
        status,
        connection.getHeaderFields(),
        new ByteArrayInputStream(readContent(connection, status)));
  }

  private static byte[] readContent(HttpURLConnection connection, int status) throws IOException {
    // In streaming mode, the JDK discards the body of these responses.
    if ((status == HttpURLConnection.HTTP_UNAUTHORIZED
            || status == HttpURLConnection.HTTP_PROXY_AUTH)
        && connection.getErrorStream() == null) {
      return Objects.requireNonNullElse(connection.getResponseMessage(), "")
          .getBytes(StandardCharsets.UTF_8);
    }
    byte[] content;
    try (InputStream input =
        status < HttpURLConnection.HTTP_BAD_REQUEST
            ? connection.getInputStream()
            : connection.getErrorStream()) {
      content = input == null ? new byte[0] : input.readAllBytes();
    }
    long expectedLength = connection.getContentLengthLong();
    if (content.length < expectedLength && !connection.getRequestMethod().equals("HEAD")) {
      throw new EOFException("received %d of %d bytes".formatted(content.length, expectedLength));
    }
    return content;
  }
}
