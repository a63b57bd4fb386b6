package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogState;
import dev.trivet.columnar.Batch;
import dev.trivet.io.message.Serialization;
import dev.trivet.pgwire.SqlClient;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("external")
class CatalogSizeTest extends ClusterFixture {
  @Test
  void manySmallTablesShrinkTheirOwnSamples() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    String columns =
        IntStream.range(0, 12)
            .mapToObj("md5(i || '-%1$d') c%1$d"::formatted)
            .collect(Collectors.joining(", "));
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(
          "CREATE TABLE large AS SELECT i, md5(i::text) FROM generate_series(1, 100000) g(i)");
      client.execute("BEGIN");
      for (int index = 0; index < 100; index++) {
        client.execute(
            "CREATE TABLE t%d AS SELECT %s FROM generate_series(1, 1200) g(i)"
                .formatted(index, columns));
      }
      client.execute("COMMIT");
      assertThat(Serialization.toBytes(getState()).length).isLessThan(12_000_000);
      assertThat(getSample("large").rowCount()).isEqualTo(1200);
      assertThat(getSample("t0").rowCount()).isBetween(100, 300);

      // The new rows are half of the table, so they must be half of its sample.
      client.execute("INSERT INTO t0 (c1) SELECT 'new' FROM generate_series(1, 1200)");
      Batch sample = getSample("t0");
      long newRowCount =
          IntStream.range(0, sample.rowCount()).filter(sample.getColumn(0)::isNull).count();
      assertThat((double) newRowCount / sample.rowCount()).isBetween(0.4, 0.6);
    }
  }

  private CatalogState getState() {
    return cluster.getCoordinator("coordinator-0").getCatalog().getLocalState();
  }

  private Batch getSample(String tableName) {
    return getState().tables().get(tableName).statistics().decodeSample();
  }
}
