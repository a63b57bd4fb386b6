package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThatCode;

import dev.trivet.io.Futures;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.storage.table.StorageMessages.SealLoad;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Expected failures of the known issues that need a cluster. */
class OpenBugTest extends LoadFixture {
  @Test
  void progressOfAnUpdateIsUnknownWhileItSeals() throws SQLException {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    try (SqlClient observer = new SqlClient(cluster.connect())) {
      String query = "SELECT progress IS NULL FROM system.queries WHERE query LIKE 'UPDATE%'";
      runBlockedUpdate(SealLoad.class, () -> observer.assertRows(query, "t"));
    }
  }

  /** Runs {@code action} while an UPDATE waits for its requests of {@code requestClass}. */
  private void runBlockedUpdate(Class<?> requestClass, Runnable action) throws SQLException {
    CompletableFuture<Void> arrival = new CompletableFuture<>();
    CompletableFuture<Void> release = new CompletableFuture<>();
    cluster
        .getNode("worker-0")
        .getTransport()
        .setRequestInterceptor(
            request -> {
              if (requestClass.isInstance(request)) {
                arrival.complete(null);
                Futures.await(release.copy());
              }
            });
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute("SET trivet.node_shares = uniform");
      CompletableFuture<Void> update =
          CompletableFuture.runAsync(
              () ->
                  assertThatCode(() -> client.execute("UPDATE t SET id = -id WHERE id < 50"))
                      .doesNotThrowAnyException(),
              Thread::startVirtualThread);
      try {
        CompletableFuture.anyOf(arrival, update).join();
        action.run();
      } finally {
        release.complete(null);
      }
      update.join();
    }
  }
}
