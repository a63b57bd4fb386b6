package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Priority;
import dev.trivet.io.message.Request;
import dev.trivet.node.QueryMessages.MirrorResultChunk;
import dev.trivet.node.QueryMessages.ReadBlock;
import dev.trivet.pgwire.SqlClient;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Bug 812: the transfer of a result must not outrank every query on disks and links. */
class ResultPriorityTest extends ClusterFixture {
  @Test
  void aResultIsFetchedAtItsQuerysRankAndMirroredWithTheShareOfLoads() throws Exception {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(2));
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute("CREATE TABLE numbers AS SELECT id FROM generate_series(1, 300000) id");
      String sql = "SELECT md5(id::text) FROM numbers";

      CompletableFuture<Priority> mirrorPriority = refuseRequests(MirrorResultChunk.class);
      assertThat(client.selectRows(sql)).hasSize(300_000);
      assertThat(mirrorPriority).isCompletedWithValue(Priority.LOAD);

      CompletableFuture<Priority> fetchPriority = refuseRequests(ReadBlock.class);
      SqlClient.assertFailure(() -> client.execute(sql), "0A000", "injected");
      assertThat(fetchPriority).isCompletedWithValueMatching(Priority.URGENT::outranks);
    }
  }

  /** Replaces a handler of worker-0, and returns the priority of the first request that it gets. */
  private <Q extends Request<Void>> CompletableFuture<Priority> refuseRequests(
      Class<Q> requestClass) {
    CompletableFuture<Priority> priority = new CompletableFuture<>();
    cluster
        .getNode("worker-0")
        .getTransport()
        .registerWithPayload(
            requestClass,
            call -> {
              priority.complete(call.account().getPriority());
              throw new TrivetException(SqlState.FEATURE_NOT_SUPPORTED, "injected");
            });
    return priority;
  }
}
