package dev.trivet.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import tools.jackson.databind.json.JsonMapper;

/** A complete HTTP response. */
record Response(int status, String contentType, byte[] body) {
  static Response ofText(int status, String text) {
    return new Response(status, "text/plain; charset=utf-8", (text + "\n").getBytes(UTF_8));
  }

  static Response ofJson(Object value) {
    return new Response(
        HttpURLConnection.HTTP_OK,
        "application/json",
        JsonMapper.shared().writeValueAsBytes(value));
  }

  static Response ofResource(String name, String mediaType) {
    try (InputStream input = Response.class.getResourceAsStream(name)) {
      return new Response(
          HttpURLConnection.HTTP_OK, mediaType + "; charset=utf-8", input.readAllBytes());
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  void sendTo(HttpExchange exchange) throws IOException {
    Headers headers = exchange.getResponseHeaders();
    headers.set("Content-Type", contentType);
    headers.set("Cache-Control", "no-store");
    headers.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
    headers.set("X-Content-Type-Options", "nosniff");
    if (status == HttpURLConnection.HTTP_UNAUTHORIZED) {
      headers.set("WWW-Authenticate", "Basic realm=\"Trivet\", charset=\"UTF-8\"");
    }
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
  }
}
