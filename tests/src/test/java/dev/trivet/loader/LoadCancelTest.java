package dev.trivet.loader;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoadCancelTest extends LoadTestBase {
  @Test
  void cancelRequestEndsALoadWhoseSessionIsIdle() throws IOException, SQLException {
    client.execute("CREATE TABLE canceled (id int)");
    Path file = writeFile("rows.csv", "id\n1\n");
    LoadRequest request =
        LoadRequest.of(cluster.getUrl() + "?application_name=loader", "canceled", List.of(file));
    String cancel =
        "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE application_name = 'loader'";
    assertThatThrownBy(
            () ->
                loadAfterAction(
                    request,
                    () -> {
                      client.assertRows(cancel, "t");
                      return true;
                    }))
        // The workers refuse the rows if the collector has told them of the abort already.
        .hasMessageMatching("canceling load due to user request|.* was sealed or aborted.*");
    client.assertRows("SELECT count(*) FROM canceled", "0");
    loadFiles("canceled", file);
    client.assertRows("TABLE canceled", "1");
  }
}
