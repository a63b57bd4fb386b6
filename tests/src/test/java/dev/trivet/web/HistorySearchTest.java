package dev.trivet.web;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.cluster.InProcessCluster;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.pgwire.SqlClientTestBase;
import java.net.http.HttpResponse;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** The parameters of {@code /api/history}. */
class HistorySearchTest extends SqlClientTestBase {
  @Test
  void filtersSortsAndPagesTheUsersOwnRows() throws SQLException {
    client.execute("CREATE USER searcher PASSWORD 'secret'");
    client.execute("SELECT 'searched', 'by another user'");
    try (SqlClient searcher = connectWith("&user=searcher&password=secret")) {
      for (int rowCount = 1; rowCount <= 102; rowCount++) {
        searcher.execute("SELECT 'searched' FROM generate_series(1, %d)".formatted(rowCount));
      }
    }
    InProcessCluster.waitUntil(
        "the history has the statements",
        () -> searchRowCounts("text=SEARCHED&page=1").equals(List.of(2, 1)));

    assertThat(searchRowCounts("text=searched&user=&sort=row_count&order=asc"))
        .hasSize(101)
        .isSorted();
    assertThat(
            searchRowCounts(
                "text=%2C+102)&user=searcher&state=finished&from=2020-01-01T00:00&min_seconds=0&min_cpu_seconds=0"))
        .containsExactly(102);
    for (String parameters :
        List.of(
            "user=trivet",
            "text=another",
            "text=%25",
            "text='+OR+''='",
            "state=canceled",
            "to=2020-01-01T00:00",
            "min_seconds=1e6",
            "min_cpu_seconds=1e6",
            "id=1")) {
      assertThat(searchRowCounts(parameters)).as(parameters).isEmpty();
    }
    for (String parameters :
        List.of("sort=query", "order=desc,1", "page=-1", "from=soon", "id=x", "limit=1")) {
      assertThat(sendSearch(parameters, "searcher:secret").statusCode())
          .as(parameters)
          .isEqualTo(400);
    }
    assertThat(sendSearch("", "searcher:wrong").statusCode()).isEqualTo(401);
    assertThat(sendSearch("", "null\0character:wrong").statusCode()).isEqualTo(401);
    InProcessCluster.waitUntil(
        "the history has the failed login",
        () -> sendSearch("state=failed", "searcher:secret").body().contains("LOGIN"));
  }

  private HttpResponse<String> sendSearch(String parameters, String credentials) {
    return new WebClient(cluster, "coordinator-0")
        .sendRequest("GET", "/api/history?" + parameters, credentials);
  }

  private List<Integer> searchRowCounts(String parameters) {
    HttpResponse<String> response = sendSearch(parameters, "searcher:secret");
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return JsonMapper.shared()
        .readTree(response.body())
        .valueStream()
        .map(row -> Integer.valueOf(row.get("row_count").asString()))
        .toList();
  }
}
