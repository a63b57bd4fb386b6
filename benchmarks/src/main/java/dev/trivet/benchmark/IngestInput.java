package dev.trivet.benchmark;

import dev.trivet.benchmark.Workload.Table;
import dev.trivet.benchmark.tpc.TpchWorkload;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** The tables that {@link IngestBenchmark} loads. */
public enum IngestInput {
  /** Siltmark's largest table. */
  SALES("sum(net_amount), sum(lot_id), min(scan_time), count(DISTINCT scan_method)"),

  /** TPC-H's largest table, which is not in the order of its dates. */
  LINEITEM("sum(l_extendedprice), sum(length(l_comment)), max(l_comment), max(l_shipdate)"),

  /** Random {@code uuid} keys, codes and addresses. */
  KEYS(
      "sum(amount), max(event_id::text), min(account_id::text), max(order_code), sum(length(email))");

  private static final Table KEY_TABLE =
      new Table(
          "keys",
          "event_id UUID NOT NULL, account_id UUID NOT NULL, order_code VARCHAR NOT NULL, email VARCHAR NOT NULL, event_time TIMESTAMP NOT NULL, status VARCHAR NOT NULL, amount DECIMAL(12,2)",
          "BY (event_id)");

  private static final long KEY_ROWS_PER_SCALE_FACTOR = 6_000_000;

  private static final String KEY_QUERY =
      """
      (SELECT md5(i::VARCHAR)::UUID AS event_id, md5((hash(i) % 1000000)::VARCHAR)::UUID AS account_id,
        'ORD-' || lpad((hash(i // 3, 1) % 100000000000)::VARCHAR, 11, '0') AS order_code,
        'user' || (hash(i, 2) % 3000000) || '@'
          || ['example.com', 'mail.example.org', 'shop.example'][1 + (hash(i, 3) % 3)::INTEGER] AS email,
        TIMESTAMP '2024-01-01' + to_seconds(i * 3 + (hash(i, 4) % 600)::INTEGER) AS event_time,
        ['new', 'paid', 'shipped', 'returned'][1 + (hash(i, 5) % 4)::INTEGER] AS status,
        ((hash(i, 6) % 100000) * 0.01)::DECIMAL(12,2) AS amount
      FROM range(getvariable('row_count')) AS numbers(i))""";

  /** A table and its Parquet files. */
  record Source(Table table, List<Path> files) {}

  private final String aggregates;

  IngestInput(String aggregates) {
    this.aggregates = aggregates;
  }

  /** Returns a query whose one text value depends on the rows of {@code table}. */
  String formatChecksumQuery(String table) {
    return "SELECT concat_ws(' ', count(*), %s) FROM %s".formatted(aggregates, table);
  }

  Source prepareSource(double scaleFactor, Path cacheDirectory, Path temporaryDirectory)
      throws IOException, SQLException {
    return switch (this) {
      case SALES -> findSource(new SiltmarkWorkload(scaleFactor, 1), "sales", cacheDirectory);
      case LINEITEM -> findSource(new TpchWorkload(scaleFactor), "lineitem", cacheDirectory);
      case KEYS -> {
        Path file = temporaryDirectory.resolve("keys.parquet");
        try (Connection duckDb = DuckDb.open(temporaryDirectory)) {
          Jdbc.execute(
              duckDb,
              "SET VARIABLE row_count = " + Math.round(scaleFactor * KEY_ROWS_PER_SCALE_FACTOR));
          DuckDb.writeParquet(duckDb, KEY_QUERY, file);
        }
        yield new Source(KEY_TABLE, List.of(file));
      }
    };
  }

  private static Source findSource(Workload workload, String name, Path cacheDirectory)
      throws IOException, SQLException {
    Table table =
        workload.getTables().stream()
            .filter(other -> other.name().equals(name))
            .findAny()
            .orElseThrow();
    return new Source(table, Dataset.prepare(workload, cacheDirectory).getFiles(table));
  }
}
