package dev.trivet.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.pgwire.SqlClient;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class MisquotedCredentialTest {
  private static final List<String> ARGUMENT_LISTS =
      List.of(
          "'backups, secret_access_key=hunter8'",
          "'backups, session_token = hunter8'",
          "'backups', \"secret_access_key=hunter8\"",
          "'backups', secret_access_key=hunter8",
          "'backups', \"secret_access_key: hunter8\"",
          "'backups, secret_access_key: hunter8'",
          "'backups', \"hunter8\"",
          "'backups', hunter8",
          "'xx://user:hunter8@bucket'",
          "'s3://user:a/hunter8@bucket'");

  @Test
  void misquotedCallLeavesNoSecret(@TempDir Path directory) throws SQLException {
    try (InProcessCluster cluster =
            InProcessCluster.start(directory, InProcessOptions.ofWorkers(2));
        SqlClient client = new SqlClient(cluster.connect("coordinator-0"))) {
      for (String arguments : ARGUMENT_LISTS) {
        assertThatThrownBy(() -> client.execute("CALL trivet.backup(" + arguments + ")"));
      }
      client.execute("SELECT 1 AS \"secret_access_key=hunter8\", 2 AS visible_name");
      for (String table : List.of("system.queries", "system.query_history")) {
        String sql =
            "SELECT query, error FROM %s WHERE query ~ '^CALL|visible_name$'".formatted(table);
        InProcessCluster.waitUntil(
            table + " has all calls", () -> client.selectRows(sql).size() > ARGUMENT_LISTS.size());
        assertThat(client.selectRows(sql)).noneMatch(row -> row.contains("hunter8"));
      }
    }
  }
}
