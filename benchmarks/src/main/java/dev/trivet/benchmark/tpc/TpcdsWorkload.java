package dev.trivet.benchmark.tpc;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import dev.trivet.benchmark.Dataset;
import dev.trivet.benchmark.Workload;
import io.trino.tpcds.Results;
import io.trino.tpcds.Session;
import io.trino.tpcds.column.Column;
import io.trino.tpcds.column.ColumnType;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * TPC-DS's 24 tables and its 99 query templates, four of which hold two statements.
 *
 * @param seed chooses the queries' parameters
 */
public record TpcdsWorkload(double scaleFactor, long seed) implements Workload {
  @Override
  public String getDatasetName() {
    return "tpcds-sf" + Dataset.formatScaleFactor(scaleFactor);
  }

  @Override
  public List<Table> getTables() {
    return io.trino.tpcds.Table.getBaseTables().stream()
        .filter(table -> table != io.trino.tpcds.Table.DBGEN_VERSION)
        .map(TpcdsWorkload::describeTable)
        .toList();
  }

  @Override
  public List<Query> getQueries() {
    List<Query> queries = new ArrayList<>();
    Random random = new Random(seed);
    for (int number = 1; number <= 99; number++) {
      String template = TpcFiles.readResource("/query_templates/query" + number + ".tpl");
      List<String> statements = new TpcdsTemplate(template, random).getStatements();
      for (int i = 0; i < statements.size(); i++) {
        String suffix = statements.size() == 1 ? "" : Character.toString('a' + i);
        queries.add(
            new Query(
                "q%02d%s".formatted(number, suffix),
                TpcdsDialect.translate(number, statements.get(i))));
      }
    }
    return queries;
  }

  @Override
  public int getSliceCount(Table table) {
    return isFactTable(table.name()) ? (int) Math.ceil(scaleFactor) : 1;
  }

  @Override
  public void writeSlice(Table table, int sliceIndex, Connection duckDb, Path file)
      throws IOException, SQLException {
    var source = io.trino.tpcds.Table.getTable(table.name());
    Session session =
        Session.getDefaultSession()
            .withScale(scaleFactor)
            .withTable(source)
            .withParallelism(getSliceCount(table))
            .withChunkNumber(sliceIndex + 1);
    Stream<String> lines =
        StreamSupport.stream(Results.constructResults(source, session).spliterator(), false)
            .map(
                rows ->
                    rows.getFirst().stream()
                        .map(value -> requireNonNullElse(value, ""))
                        .collect(joining("|")));
    TpcFiles.writeParquet(table, lines, duckDb, file);
  }

  private static boolean isFactTable(String name) {
    return name.endsWith("_sales") || name.endsWith("_returns") || name.equals("inventory");
  }

  /** Fact tables are distributed by item, which joins sales with their returns locally. */
  private static Table describeTable(io.trino.tpcds.Table table) {
    List<Column> columns = Arrays.asList(table.getColumns());
    Column key =
        columns.stream()
            .filter(column -> isFactTable(table.getName()) && column.getName().endsWith("_item_sk"))
            .findFirst()
            .orElse(columns.getFirst());
    String definitions =
        columns.stream()
            .map(column -> column.getName() + " " + getTypeName(column.getType()))
            .collect(joining(", "));
    return new Table(table.getName(), definitions, "BY (" + key.getName() + ")");
  }

  private static String getTypeName(ColumnType type) {
    return switch (type.getBase()) {
      case IDENTIFIER -> "BIGINT";
      case INTEGER, DATE -> type.getBase().name();
      case DECIMAL ->
          "DECIMAL("
              + type.getPrecision().orElseThrow()
              + ","
              + type.getScale().orElseThrow()
              + ")";
      // The reference engine has no padded CHAR.
      case CHAR, VARCHAR, TIME -> "VARCHAR";
    };
  }
}
