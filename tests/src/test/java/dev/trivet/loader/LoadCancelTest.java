package dev.trivet.loader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.trivet.storage.table.StorageMessages.DiscardStagedRows;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
        .hasMessage("canceling load due to user request");
    client.assertRows("SELECT count(*) FROM canceled", "0");
    loadFiles("canceled", file);
    client.assertRows("TABLE canceled", "1");
  }

  @Test
  void loadWhoseRowsTheWorkersRefuseReportsItsCancellation() throws IOException, SQLException {
    client.execute("CREATE TABLE refused (id int)");
    Path file = writeFile("rows.csv", "id\n1\n");
    LoadRequest request =
        LoadRequest.of(cluster.getUrl() + "?application_name=refused", "refused", List.of(file));
    Throwable error = catchThrowable(() -> loadAfterAction(request, this::cancelAndDiscardLoad));
    client.assertRows("SELECT count(*) FROM refused", "0");
    assertThat(error).hasMessage("canceling load due to user request");
  }

  /** Also sends the request with which the collector tells the workers of the abort. */
  private boolean cancelAndDiscardLoad() {
    String loadId =
        client
            .selectRows("SELECT max(load_id) FROM system.loads WHERE table_name = 'refused'")
            .getFirst();
    client.assertRows(
        "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE application_name = 'refused'",
        "t");
    cluster
        .getNode(cluster.waitForLeader())
        .getTransport()
        .callAll(cluster.getWorkerIds(), new DiscardStagedRows(List.of(Long.parseLong(loadId))))
        .values()
        .forEach(CompletableFuture::join);
    return true;
  }
}
