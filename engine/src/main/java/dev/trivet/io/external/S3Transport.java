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
import java.net.SocketTimeoutException;
import java.net.URL;
import java.util.Map;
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

  @Override
  public ResponseInputStream request(
      URL url,
      String method,
      Map<String, String> headers,
      byte @Nullable [] body,
      int connectTimeoutMillis,
      int readTimeoutMillis)
      throws IOException {
    Futures.checkInterrupted();
    HttpURLConnection connection = (HttpURLConnection) url.openConnection();
    connection.setRequestMethod(method);
    headers.forEach(connection::setRequestProperty);
    connection.setConnectTimeout(connectTimeoutMillis);
    connection.setReadTimeout(readTimeoutMillis);
    connection.setUseCaches(false);
    connection.setDoOutput(method.equals("PUT") || method.equals("POST"));
    if (method.equals("POST") && body != null && body.length > 0) {
      // Otherwise the JDK resends it after a lost response, and the caller cannot count attempts.
      connection.setFixedLengthStreamingMode(body.length);
    }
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
    return new ResponseInputStream(
        () -> {}, status, connection.getHeaderFields(), new ByteArrayInputStream(content));
  }
}
