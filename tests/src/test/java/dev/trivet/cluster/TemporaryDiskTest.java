package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.disk.DiskFault;
import dev.trivet.io.disk.DiskRates;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.pgwire.SqlClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries whose temporary files are on slow or full disks. */
class TemporaryDiskTest extends ClusterFixture {
  private static final int RESIDENT_SPOOL_BYTES = 4 << 20;
  private static final String SPILLING_QUERY =
      "SELECT count(*) FROM (SELECT DISTINCT md5(id::text) FROM numbers) hashes";

  /** A write that is still queued could fail after the client has received rows. */
  @ParameterizedTest
  @ValueSource(strings = {"generate_series(1, 200000)", "numbers"})
  void resultSpoolIsWrittenBeforeTheFirstRowIsSent(String source) throws SQLException, IOException {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(1));
    // Slow seeks make the write-behind buffer larger than the result.
    cluster.getNode("coordinator-0").getDisks().getFirst().setRates(new DiskRates(1e8, 0.01));
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE numbers AS SELECT i FROM generate_series(1, 200000) i");
      connection.setAutoCommit(false);
      statement.setFetchSize(1000);
      ResultSet rows = statement.executeQuery("SELECT md5(i::text) FROM " + source + " i");
      assertThat(rows.next()).isTrue();
      Path spool = listFiles("coordinator-0", ".*/temporary/1").getFirst();
      assertThat(Files.size(spool)).isGreaterThan(200_000L * 32 - RESIDENT_SPOOL_BYTES);
    }
  }

  @Test
  void queryAvoidsOneFullWorkerAndRunsOnlyTwiceOnEachSetOfFullWorkers() throws SQLException {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(2));
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute("CREATE TABLE numbers AS SELECT id FROM generate_series(1, 100000) id");
      client.execute("SET trivet.query_memory_bytes = 100000");
      fillDisks("worker-0");
      client.assertRows(SPILLING_QUERY, "100000");
      fillDisks("worker-1");
      Set<Long> attemptIds = ConcurrentHashMap.newKeySet();
      for (String nodeId : cluster.getWorkerIds()) {
        cluster
            .getNode(nodeId)
            .getTransport()
            .setRequestInterceptor(
                request -> {
                  if (request instanceof RunFragment run) {
                    attemptIds.add(run.attemptId());
                  }
                });
      }
      client.execute("SET trivet.disabled_optimizations = replanning");
      client.assertError(SPILLING_QUERY, "53100", "No space left on device");
      // There are three sets of workers, and every second run is on both workers.
      assertThat(attemptIds).hasSize(4);
    }
  }

  private void fillDisks(String nodeId) {
    cluster.getNode(nodeId).getDisks().forEach(disk -> disk.setFault(DiskFault.FULL));
  }
}
