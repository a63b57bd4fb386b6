package dev.trivet.web;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.cluster.InProcessCluster;
import dev.trivet.io.Futures;
import dev.trivet.loader.SqlUrl;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.pgwire.SqlClientTestBase;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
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
        .contains("trivet_worker_degraded{node=\"worker-2\"} 0.0")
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
      String earlierQueryPath = path + "-1";
      assertThat(sendRequest("DELETE", earlierQueryPath, getAdminCredentials()).statusCode())
          .isEqualTo(404);
      assertThat(sendRequest("DELETE", path, getAdminCredentials()).statusCode()).isEqualTo(200);
      Futures.await(failure);
    }
  }

  @Test
  void refusesUserWithoutTheConnectPrivilege() throws Exception {
    client.execute("CREATE USER unconnected PASSWORD 'secret'");
    client.execute("REVOKE CONNECT ON DATABASE trivet FROM PUBLIC");
    try {
      for (String path : List.of("/", "/metrics", "/api/nodes", "/api/queries")) {
        assertThat(sendRequest("GET", path, "unconnected:secret").statusCode())
            .as(path)
            .isEqualTo(403);
      }
    } finally {
      client.execute("GRANT CONNECT ON DATABASE trivet TO PUBLIC");
    }
    assertThat(sendRequest("GET", "/", "unconnected:secret").statusCode()).isEqualTo(200);
  }

  @Test
  void limitsFailedLoginsOfOneUser() {
    List<Integer> statusCodes =
        Stream.generate(() -> sendRequest("GET", "/", "guessed:wrong").statusCode())
            .limit(40)
            .toList();
    assertThat(statusCodes.subList(0, 20)).containsOnly(401);
    assertThat(statusCodes).contains(429);
    assertThat(sendRequest("GET", "/", getAdminCredentials()).statusCode()).isEqualTo(200);
  }

  @Test
  void refusesRoleWithoutTheLoginOption() throws Exception {
    client.execute("CREATE ROLE web_role PASSWORD 'secret'");
    assertThat(sendRequest("GET", "/", "web_role:secret").statusCode()).isEqualTo(401);
    client.execute("DROP ROLE web_role");
  }

  private String getAdminCredentials() {
    return InProcessCluster.USER + ":" + SqlUrl.parse(cluster.getUrl()).getPassword();
  }

  private HttpResponse<String> sendRequest(String method, String path, String credentials) {
    return new WebClient(cluster, "coordinator-0").sendRequest(method, path, credentials);
  }
}
