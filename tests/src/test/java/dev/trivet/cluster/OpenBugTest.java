package dev.trivet.cluster;

import static dev.trivet.knownbugs.ExpectedFailure.assertBugShows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.trivet.catalog.CatalogState;
import dev.trivet.io.Futures;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.storage.table.StorageMessages.SealLoad;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Expected failures of the README's known issues that need a cluster. */
class OpenBugTest extends LoadFixture {
  /** Exceeds the 10 s for which a merge waits for a row change. */
  private static final Duration MERGE_TIMEOUT = Duration.ofSeconds(15);

  @Test
  void runningUpdateDelaysNoMergeOfLaterLoads() throws SQLException {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    runBlockedUpdate(
        RunFragment.class,
        () -> {
          IntStream.rangeClosed(1, 8).forEach(this::commitLoad);
          CompletableFuture<Void> merge =
              CompletableFuture.runAsync(
                  () ->
                      InProcessCluster.waitUntil(
                          "the loads are merged", () -> getState().getLiveLoads().size() < 9),
                  Thread::startVirtualThread);
          assertBugShows(
              92, "TimeoutException", () -> assertThat(merge).succeedsWithin(MERGE_TIMEOUT));
        });
    InProcessCluster.waitUntil("the loads are merged", () -> getState().getLiveLoads().size() < 9);
  }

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

  private CatalogState getState() {
    return cluster.getCoordinator(COORDINATOR).getCatalog().getLocalState();
  }
}
