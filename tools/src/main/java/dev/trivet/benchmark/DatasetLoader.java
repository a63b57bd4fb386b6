package dev.trivet.benchmark;

import dev.trivet.benchmark.Workload.Table;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.loader.FileLoader;
import dev.trivet.loader.LoadRequest;
import dev.trivet.loader.SqlUrl;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * Creates and loads a dataset's tables. The table {@code benchmark_dataset} records which dataset a
 * cluster holds, so a later run skips what is loaded. No table is ever dropped.
 */
public record DatasetLoader(String url, Dataset dataset, Layout layout) {
  /** How tables are distributed. */
  public enum Layout {
    /** As the schema says. */
    KEYED,
    /** Every table {@code DISTRIBUTED RANDOMLY}. */
    RANDOM
  }

  /** Creates the tables unless they exist, and returns those that are still empty. */
  public List<Table> createTables() throws SQLException {
    try (Connection connection = SqlUrl.parse(url).connect()) {
      List<String> existing = findLoadedDataset(connection);
      if (existing.isEmpty()) {
        createSchema(connection);
        return dataset.workload().getTables();
      }
      if (!existing.getFirst().equals(getDescription())) {
        throw new TrivetException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the cluster holds %s, not %s; use another cluster directory"
                .formatted(existing.getFirst(), getDescription()));
      }
      List<Table> emptyTables = new ArrayList<>();
      for (Table table : dataset.workload().getTables()) {
        if (Jdbc.queryStrings(connection, "SELECT 1 FROM " + table.name() + " LIMIT 1").isEmpty()) {
          emptyTables.add(table);
        }
      }
      return emptyTables;
    }
  }

  /** Loads each of {@code tables} atomically, and returns the total row count. */
  public long loadTables(List<Table> tables) {
    return tables.stream()
        .mapToLong(
            table ->
                FileLoader.load(LoadRequest.of(url, table.name(), dataset.getFiles(table)))
                    .rowCount())
        .sum();
  }

  private String getDescription() {
    return dataset.getName() + " in the " + layout.name().toLowerCase(Locale.ROOT) + " layout";
  }

  private static List<String> findLoadedDataset(Connection connection) throws SQLException {
    try {
      return Jdbc.queryStrings(connection, "SELECT description FROM benchmark_dataset");
    } catch (SQLException error) {
      if (SqlState.UNDEFINED_TABLE.getCode().equals(error.getSQLState())) {
        return List.of();
      }
      throw error;
    }
  }

  private void createSchema(Connection connection) throws SQLException {
    connection.setAutoCommit(false);
    for (Table table : dataset.workload().getTables()) {
      String distribution = layout == Layout.KEYED ? table.distribution() : "RANDOMLY";
      Jdbc.execute(
          connection,
          "CREATE TABLE %s (%s) DISTRIBUTED %s"
              .formatted(table.name(), table.columns(), distribution));
    }
    Jdbc.execute(connection, "CREATE TABLE benchmark_dataset (description TEXT)");
    Jdbc.execute(
        connection,
        "INSERT INTO benchmark_dataset VALUES (" + Jdbc.quoteLiteral(getDescription()) + ")");
    connection.commit();
  }
}
