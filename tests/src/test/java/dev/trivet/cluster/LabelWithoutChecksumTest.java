package dev.trivet.cluster;

import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.pgwire.SqlClient;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A label that is committed without a checksum, as every label was before catalog format 5. */
class LabelWithoutChecksumTest extends LoadFixture {
  @Test
  void refusesOtherRows() throws SQLException {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      stageLoad(COORDINATOR, transaction, 0, "old");
      transaction.commit();
    }
    String insert =
        "SET trivet.load_label = 'old'; INSERT INTO t SELECT %d FROM generate_series(1, %d)";
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.assertError(insert.formatted(7, ROWS_PER_LOAD + 1), "42710");
      client.assertError(insert.formatted(7, ROWS_PER_LOAD), "42710");
      client.assertError(insert.formatted(8, ROWS_PER_LOAD), "42710");
    }
    assertLoads(0);
  }
}
