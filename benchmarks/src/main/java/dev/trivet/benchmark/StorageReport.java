package dev.trivet.benchmark;

import dev.trivet.benchmark.Workload.Table;
import dev.trivet.loader.SqlUrl;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.Map;

/** Compares the stored size of each column of a loaded dataset with its size in Parquet. */
public record StorageReport(String url, Dataset dataset) {
  private record Sizes(long storedBytes, long parquetBytes) {
    Sizes add(Sizes other) {
      return new Sizes(storedBytes + other.storedBytes, parquetBytes + other.parquetBytes);
    }
  }

  /** Prints bits per row for each column, then the totals of one replica. */
  public void print(PrintWriter output) throws SQLException {
    output.printf("%-40s %12s %12s%n", "column", "stored bits", "Parquet bits");
    Sizes total = new Sizes(0, 0);
    try (Connection trivet = SqlUrl.parse(url).connect();
        Connection duckDb = dataset.openDuckDb()) {
      for (Table table : dataset.workload().getTables()) {
        total = total.add(printTable(trivet, table, queryParquetBytes(duckDb, table), output));
      }
    }
    output.printf(
        "stored: %d bytes, Parquet: %d bytes, ratio %.3f%n",
        total.storedBytes, total.parquetBytes, (double) total.storedBytes / total.parquetBytes);
  }

  private static Sizes printTable(
      Connection trivet, Table table, Map<String, Long> parquetBytes, PrintWriter output)
      throws SQLException {
    String sql =
        """
        SELECT column_name, c.stored_bytes, row_count
        FROM system.columns c JOIN system.tables USING (table_name)
        WHERE table_name = %s AND row_count > 0 ORDER BY column_number"""
            .formatted(Jdbc.quoteLiteral(table.name()));
    Sizes total = new Sizes(0, 0);
    try (Statement statement = trivet.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        String column = rows.getString(1);
        Sizes sizes = new Sizes(rows.getLong(2), parquetBytes.getOrDefault(column, 0L));
        double bitsPerByte = (double) Byte.SIZE / rows.getLong(3);
        output.printf(
            "%-40s %12.2f %12.2f%n",
            table.name() + "." + column,
            sizes.storedBytes * bitsPerByte,
            sizes.parquetBytes * bitsPerByte);
        total = total.add(sizes);
      }
    }
    return total;
  }

  private Map<String, Long> queryParquetBytes(Connection duckDb, Table table) throws SQLException {
    String files =
        Jdbc.quoteLiteral(dataset.prepareFiles().resolve(table.name()).resolve("*.parquet"));
    String sql =
        "SELECT path_in_schema, sum(total_compressed_size) FROM parquet_metadata(%s) GROUP BY 1"
            .formatted(files);
    Map<String, Long> bytes = new HashMap<>();
    try (Statement statement = duckDb.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        bytes.put(rows.getString(1), rows.getLong(2));
      }
    }
    return bytes;
  }
}
