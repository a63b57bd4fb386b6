package dev.trivet.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.cluster.InProcessCluster;
import dev.trivet.io.Futures;
import dev.trivet.loader.SqlUrl;
import dev.trivet.pgwire.Programs;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.pgwire.SqlClientTestBase;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

class WebTest extends SqlClientTestBase {
  @Test
  void servesOnlyHealthChecksWithoutLogin() throws Exception {
    for (String credentials : List.of("", "trivet:", "trivet:wrong", "nobody:wrong")) {
      for (String path : List.of("/", "/page.js", "/metrics", "/api/nodes", "/api/queries/1")) {
        assertThat(sendRequest("GET", path, credentials).statusCode()).as(path).isEqualTo(401);
      }
    }
    assertThat(sendRequest("GET", "/health", "").body()).isEqualTo("alive\n");
    assertThat(sendRequest("GET", "/ready", "").body()).isEqualTo("ready\n");
    assertThat(sendRequest("GET", "/other", getAdminCredentials()).statusCode()).isEqualTo(404);
  }

  @Test
  void exportsPrometheusMetrics() throws Exception {
    client.assertError("SELECT 1 / 0", "22012");
    assertThat(sendRequest("GET", "/metrics", getAdminCredentials()).body())
        .contains("trivet_worker_up{node=\"worker-2\"} 1.0", "jvm_memory_used_bytes")
        .containsPattern("trivet_queries_total\\{state=\"failed\"} [1-9]")
        .contains("trivet_worker_disk_bytes_total{node=\"worker-0\"}");
  }

  @Test
  void cancelsQueryOnlyForItsOwnerOrSuperuser() throws Exception {
    client.execute("CREATE USER observer PASSWORD 'secret'");
    try (SqlClient runner = connectWith("")) {
      String idQuery =
          "SELECT query_id FROM system.queries WHERE pid = "
              + runner.connection().unwrap(PGConnection.class).getBackendPID();
      CompletableFuture<?> failure =
          CompletableFuture.runAsync(
              () -> runner.assertError(ENDLESS_QUERY, "57014"), Thread::startVirtualThread);
      InProcessCluster.waitUntil("the query runs", () -> !client.selectRows(idQuery).isEmpty());
      String path = "/api/queries/" + client.selectRows(idQuery).getFirst();
      assertThat(sendRequest("GET", "/api/queries", "observer:secret").body()).isEqualTo("[]");
      assertThat(sendRequest("DELETE", path, "observer:secret").statusCode()).isEqualTo(404);
      assertThat(sendRequest("DELETE", path, getAdminCredentials()).statusCode()).isEqualTo(200);
      Futures.await(failure);
    }
  }

  @Test
  @Tag("external")
  void rendersPlanTreeAndEscapedSqlInChromium(@TempDir Path profileDirectory) throws Exception {
    client.execute("CREATE TABLE drawn AS SELECT i AS a, i AS b FROM generate_series(1, 100) i");
    client.execute("SET trivet.strategy = materialize_all");
    client.execute(
        "SELECT '<img src=x>' FROM drawn x JOIN drawn y ON x.a = y.b JOIN drawn z ON y.a = z.b");
    List<String> command =
        new ArrayList<>(
            List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--disable-background-networking",
                "--disable-component-update",
                "--no-first-run",
                "--user-data-dir=" + profileDirectory,
                "--virtual-time-budget=2500",
                "--dump-dom",
                "http://" + getAdminCredentials() + "@" + getAuthority()));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--no-sandbox");
    }
    assertThat(Programs.runProgram(new ProcessBuilder(command)))
        .contains("3 of 3 workers up", "title=\"worker-2: ", "&lt;img src=x&gt;")
        .contains("boundary result", "boundary disk", "Measured: fragment")
        .doesNotContain("<img");
  }

  private String getAdminCredentials() {
    return InProcessCluster.USER + ":" + SqlUrl.parse(cluster.getUrl()).getPassword();
  }

  private String getAuthority() {
    return "127.0.0.1:" + cluster.getConfig("coordinator-0").coordinatorOptions().webPort();
  }

  private HttpResponse<String> sendRequest(String method, String path, String credentials)
      throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://" + getAuthority() + path))
            .method(method, HttpRequest.BodyPublishers.noBody());
    if (!credentials.isEmpty()) {
      request.header(
          "Authorization",
          "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8)));
    }
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }
}
