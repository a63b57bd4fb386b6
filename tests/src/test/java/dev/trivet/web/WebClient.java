package dev.trivet.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.cluster.InProcessCluster;
import dev.trivet.io.Futures;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Base64;

/** Sends HTTP requests to one coordinator. */
record WebClient(InProcessCluster cluster, String coordinatorId) {
  /** {@code credentials} are {@code user:password}, or empty for none. */
  HttpResponse<String> sendRequest(String method, String path, String credentials) {
    int port = cluster.getConfig(coordinatorId).coordinatorOptions().webPort();
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .method(method, HttpRequest.BodyPublishers.noBody());
    if (!credentials.isEmpty()) {
      request.header(
          "Authorization",
          "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8)));
    }
    try (HttpClient http = HttpClient.newHttpClient()) {
      return Futures.await(http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()));
    }
  }

  int getStatusCode(String path, String credentials) {
    return sendRequest("GET", path, credentials).statusCode();
  }
}
