package dev.trivet.benchmark.tpc;

import static java.util.stream.Collectors.joining;

import dev.trivet.benchmark.Dataset;
import dev.trivet.benchmark.Workload;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** TPC-H's 8 tables, each distributed by its first column, and its 22 queries. */
public record TpchWorkload(double scaleFactor) implements Workload {
  private static final Set<String> FIXED_SIZE_TABLES = Set.of("nation", "region");

  @Override
  public String getDatasetName() {
    return "tpch-sf" + Dataset.formatScaleFactor(scaleFactor);
  }

  @Override
  public List<Table> getTables() {
    return TpchTable.getTables().stream().map(TpchWorkload::describeTable).toList();
  }

  @Override
  public List<Query> getQueries() {
    return IntStream.rangeClosed(1, 22)
        .mapToObj(number -> new Query("q%02d".formatted(number), readQuery(number)))
        .toList();
  }

  @Override
  public int getSliceCount(Table table) {
    return FIXED_SIZE_TABLES.contains(table.name())
        ? 1
        : (int) Math.ceil(scaleFactor * (table.name().equals("lineitem") ? 4 : 1));
  }

  @Override
  public void writeSlice(Table table, int sliceIndex, Connection duckDb, Path file)
      throws IOException, SQLException {
    var rows =
        TpchTable.getTable(table.name())
            .createGenerator(scaleFactor, sliceIndex + 1, getSliceCount(table));
    // Each line ends with a separator.
    Stream<String> lines =
        StreamSupport.stream(rows.spliterator(), false)
            .map(row -> row.toLine())
            .map(line -> line.substring(0, line.length() - 1));
    TpcFiles.writeParquet(table, lines, duckDb, file);
  }

  private String readQuery(int number) {
    String sql =
        TpcFiles.removeComments(
            TpcFiles.readResource("/io/trino/tpch/queries/q" + number + ".sql"));
    return switch (number) {
      // The specification divides this fraction by the scale factor.
      case 11 -> sql.replace("0.0001", BigDecimal.valueOf(0.0001 / scaleFactor).toPlainString());
      // The specification's variant with a common table expression in place of the view.
      case 15 ->
          sql.replaceFirst("(?s)CREATE OR REPLACE VIEW revenue AS(.*?);", "WITH revenue AS ($1)");
      default -> sql;
    };
  }

  private static Table describeTable(TpchTable<?> table) {
    String columns =
        table.getColumns().stream().map(TpchWorkload::describeColumn).collect(joining(", "));
    String distribution =
        FIXED_SIZE_TABLES.contains(table.getTableName())
            ? "REPLICATED"
            : "BY (" + table.getColumns().getFirst().getColumnName() + ")";
    return new Table(table.getTableName(), columns, distribution);
  }

  private static String describeColumn(TpchColumn<?> column) {
    String type =
        switch (column.getType().getBase()) {
          case IDENTIFIER -> "BIGINT";
          case DOUBLE -> "DECIMAL(15,2)";
          case INTEGER, DATE, VARCHAR -> column.getType().getBase().name();
        };
    return column.getColumnName() + " " + type + " NOT NULL";
  }
}
