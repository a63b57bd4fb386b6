package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.pgwire.SqlClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bug 3540. A refresh keeps the rows of a view only if each section has an intact copy. */
class LostViewRowsTest extends LoadFixture {
  private static final String SELECT_VIEW = "SELECT count(*), sum(id) FROM v";
  private static final String SELECT_METHOD =
      "SELECT refresh_method FROM system.tables WHERE table_name = 'v'";

  private SqlClient client;

  @BeforeEach
  void createView() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    client = new SqlClient(cluster.connect());
    client.execute("SET trivet.result_cache = on; SET trivet.buffer_cache = off");
    client.execute("CREATE TABLE t AS SELECT id FROM generate_series(1, 1000) id");
    client.execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM t WHERE id % 2 = 0");
  }

  @AfterEach
  void closeClient() throws SQLException {
    client.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refreshRecomputesLostRows(boolean appendsRow) throws IOException, SQLException {
    truncateViewFiles(cluster.getWorkerIds());
    client.assertError(SELECT_VIEW, "XX001");
    if (appendsRow) {
      client.execute("INSERT INTO t VALUES (2000)");
    }

    client.execute("REFRESH MATERIALIZED VIEW v");

    client.assertRows(SELECT_VIEW, appendsRow ? "501|252500" : "500|250500");
    client.assertRows(SELECT_METHOD, "full");
  }

  @Test
  void refreshAppendsIfOneCopyIsLost() throws IOException, SQLException {
    truncateViewFiles(List.of("worker-0"));
    client.assertRows(SELECT_VIEW, "500|250500");
    client.execute("INSERT INTO t VALUES (2000)");

    client.execute("REFRESH MATERIALIZED VIEW v");

    client.assertRows(SELECT_VIEW, "501|252500");
    client.assertRows(SELECT_METHOD, "append");
  }

  private void truncateViewFiles(List<String> workerIds) throws IOException {
    long loadId;
    try (CatalogSnapshot snapshot = openSnapshot(COORDINATOR)) {
      loadId =
          snapshot.getTables().stream()
              .filter(table -> table.name().equals("v"))
              .findFirst()
              .orElseThrow()
              .loads()
              .getFirst()
              .loadId();
    }
    for (String workerId : workerIds) {
      List<Path> files = listFiles(workerId, ".*/loads/0*" + loadId + "-[^/]*");
      assertThat(files).isNotEmpty();
      for (Path file : files) {
        Files.write(file, new byte[0]);
      }
    }
  }
}
