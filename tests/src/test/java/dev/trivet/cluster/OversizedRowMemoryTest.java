package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.pgwire.SqlClient;
import dev.trivet.plan.FragmentStatistics;
import java.sql.SQLException;
import java.util.Collections;
import java.util.Comparator;
import org.junit.jupiter.api.Test;

class OversizedRowMemoryTest extends ClusterFixture {
  private static final int ROW_BYTES = 3_200_000;

  @Test
  void receivedRowsOfMegabytesCountInTheQuerysMemory() throws SQLException {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(2));
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(
          """
          CREATE TABLE documents AS SELECT id, repeat(md5(id::text), %d) AS body FROM generate_series(1, 8) id;
          CREATE TABLE tags AS SELECT id FROM generate_series(1, 8) id;
          SET trivet.join_distribution = repartition;
          SET trivet.exchange_compression = off;
          SET trivet.node_shares = uniform
          """
              .formatted(ROW_BYTES / 32));
      client.assertRows(
          "SELECT count(*) FROM documents d LEFT JOIN tags t ON d.id + 1 = t.id + 1 WHERE md5(concat(body, t.id)) <> ''",
          "8");
      FragmentStatistics receiver =
          Collections.max(
              CheckpointRecoveryTest.getLastRun(cluster).workers().values(),
              Comparator.comparingLong(FragmentStatistics::networkReceivedBytes));
      assertThat(receiver.networkReceivedBytes()).isGreaterThan(ROW_BYTES);

      assertThat(receiver.peakMemoryBytes()).as("peak_memory_bytes").isGreaterThan(ROW_BYTES);
    }
  }

  /** Bug 4401. The column has a dictionary, whose longest entry few rows have. */
  @Test
  void loadReservesTheBytesOfRareLongStringsOnlyForTheirRows() throws SQLException {
    cluster =
        InProcessCluster.start(
            directory, InProcessOptions.ofWorkers(2).withMemoryBytes(64_000_000));
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(
          """
          CREATE TABLE notes AS
          SELECT id, CASE WHEN id % 3000 = 7 THEN repeat(md5(id::text), 2100) ELSE (id % 5)::text END AS body
          FROM generate_series(1, 70000) id;
          UPDATE notes SET id = id + 1 WHERE id % 5 <> 1;
          CREATE TABLE copied AS SELECT * FROM notes;
          INSERT INTO copied SELECT * FROM notes LIMIT 100000
          """);
      client.assertRows(
          "SELECT count(*), sum(length(body)) FROM copied",
          "140000|" + 2 * (70_000 - 24 + 24 * 2100 * 32));
    }
  }
}
