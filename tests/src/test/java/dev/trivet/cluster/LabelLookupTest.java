package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogState.LabelCommit;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.LoadRecord;
import dev.trivet.pgwire.SqlClient;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("external")
class LabelLookupTest extends ClusterFixture {
  @Test
  void lookupOfOneLabelComputesNoRowOfTheOthers() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    Connection connection = cluster.connect();
    try (SqlClient client = new SqlClient(connection)) {
      client.execute("CREATE TABLE events (id int)");
      commitLabels(500);
      String query = "SELECT row_count FROM system.loads WHERE state = 'committed' AND label = ";
      client.assertRows(query + "'batch-7'", "7");
      client.assertRows(query + "'batch-7' OR label = 'batch-8' ORDER BY 1", "7", "8");
      client.assertRows(query + "'absent'");
      try (PreparedStatement statement = connection.prepareStatement(query + "?")) {
        for (int index = 0; index < 10; index++) {
          statement.setString(1, "batch-" + index);
          try (ResultSet rows = statement.executeQuery()) {
            assertThat(rows.next()).isTrue();
            assertThat(rows.getLong(1)).isEqualTo(index);
          }
        }
      }
      try (PreparedStatement statement = connection.prepareStatement("EXPLAIN " + query + "?")) {
        statement.setString(1, "batch-7");
        StringBuilder plan = new StringBuilder();
        try (ResultSet rows = statement.executeQuery()) {
          while (rows.next()) {
            plan.append(rows.getString(1));
          }
        }
        assertThat(plan).contains("Values, 1 row");
      }
    }
  }

  private void commitLabels(int labelCount) {
    Catalog catalog = cluster.getCoordinator("coordinator-0").getCatalog();
    long tableId = catalog.getLocalState().tables().get("events").id();
    Map<String, LabelCommit> labels = new HashMap<>();
    for (int index = 0; index < labelCount; index++) {
      LoadRecord load =
          new LoadRecord(
              index,
              tableId,
              "events",
              "batch-" + index,
              "coordinator-0",
              index,
              false,
              false,
              LoadRecord.State.COMMITTED,
              index);
      labels.put(
          load.label(), new LabelCommit(1, load, List.of(tableId), true, Map.of(), Map.of()));
    }
    long _ = catalog.commitChanges(List.of(new Change.RestoreLabels(labels)));
  }
}
