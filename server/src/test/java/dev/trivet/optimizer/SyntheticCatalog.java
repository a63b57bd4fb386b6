package dev.trivet.optimizer;

import dev.trivet.catalog.Table;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.columnar.encoding.BatchCodec;
import dev.trivet.expression.value.Constants;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.TableDefinition;
import dev.trivet.sql.binder.TableDefinitions;
import dev.trivet.sql.parser.SqlParser;
import dev.trivet.storage.statistics.ColumnStatistics;
import dev.trivet.storage.statistics.DistinctCount;
import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.table.BucketSet;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The Siltmark tables with the statistics of scale factor 30, and no data. */
final class SyntheticCatalog {
  private static final Path SCHEMA = Path.of("../workload/schema.sql");
  private static final Path STATISTICS =
      Path.of("src/test/resources/dev/trivet/optimizer/siltmark-statistics.txt");
  private static final long FIRST_DAY = 19_723;
  private static final double SKEWED_FRACTION = 0.03;
  private static final ColumnSpec CONSTANT = new ColumnSpec("uniform", 0, 0, 0, 0, List.of());

  private record ColumnSpec(
      String kind,
      long first,
      long last,
      double nullFraction,
      double storedBits,
      List<String> names) {
    ColumnSpec withLast(long value) {
      return new ColumnSpec(kind, first, value, nullFraction, storedBits, names);
    }

    String formatValue(long value) {
      return value < names.size() ? names.get((int) value) : "value " + value;
    }
  }

  private SyntheticCatalog() {}

  /** Returns the tables in the keyed layout, or else in the random one. */
  static List<Table> createTables(boolean keyed) {
    return createTables(keyed, 1);
  }

  /** Returns tables with {@code sizeFactor} times as many facts. */
  static List<Table> createTables(boolean keyed, double sizeFactor) {
    String schema = readFile(SCHEMA);
    Map<String, List<String>> lines = readStatisticsLines();
    List<Table> tables = new ArrayList<>();
    for (var parsed :
        SqlParser.parse(
            keyed ? schema : schema.replaceAll("DISTRIBUTED [^;\n]*;", "DISTRIBUTED RANDOMLY;"))) {
      TableDefinition definition =
          TableDefinitions.define(
              (Statement.CreateTable) parsed.statement(),
              name ->
                  tables.stream()
                      .filter(table -> table.name().equals(name.name()))
                      .findAny()
                      .orElseThrow());
      List<String> fields = lines.get(definition.name());
      TableStatistics statistics =
          createStatistics(
              definition,
              scaleCount(definition.name(), Long.parseLong(fields.getFirst()), sizeFactor),
              lines,
              sizeFactor);
      StoredLoad load =
          new StoredLoad(tables.size(), statistics.rowCount(), BucketSet.of(IntStream.of(0)), 0, 0);
      tables.add(
          Table.createEmpty(tables.size(), definition.name(), definition.layout())
              .withLoads(List.of(load), statistics));
    }
    return tables;
  }

  /** Scales a table's rows or a column's values as the generator does. */
  private static long scaleCount(String name, long count, double sizeFactor) {
    if (name.matches("(store|product|supplier|promotion)(s|_id|_name)|brand")) {
      return Math.round(count * Math.sqrt(sizeFactor));
    }
    return name.matches(
            "(customer|basket|lot)(s|_id)|(batch|receipt)_code|sales|returns|inventory|store_prices")
        ? Math.round(count * sizeFactor)
        : count;
  }

  static String readFile(Path path) {
    try {
      return Files.readString(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the fields of each line, by {@code table} or {@code table.column}. */
  private static Map<String, List<String>> readStatisticsLines() {
    Map<String, List<String>> lines = new HashMap<>();
    String tableName = "";
    for (String line :
        readFile(STATISTICS).lines().filter(text -> !text.startsWith("#")).toList()) {
      List<String> fields = List.of(line.strip().split(" "));
      boolean isColumn = line.startsWith(" ");
      tableName = isColumn ? tableName : fields.getFirst();
      lines.put(
          isColumn ? tableName + "." + fields.getFirst() : tableName,
          fields.subList(1, fields.size()));
    }
    return lines;
  }

  private static TableStatistics createStatistics(
      TableDefinition table, long rowCount, Map<String, List<String>> lines, double sizeFactor) {
    int sampleRowCount = (int) Math.min(rowCount, TableStatistics.SAMPLE_ROW_COUNT);
    List<ColumnStatistics> columns = new ArrayList<>();
    List<Vector> sample = new ArrayList<>();
    for (TableLayout.ColumnLayout column : table.layout().columns()) {
      List<String> fields = lines.get(table.name() + "." + column.name());
      ColumnSpec spec =
          fields == null
              ? CONSTANT
              : parseSpec(fields, column.type().equals(DataType.DATE) ? FIRST_DAY : 0);
      long valueCount = scaleCount(column.name(), spec.last() - spec.first() + 1, sizeFactor);
      spec = spec.withLast(spec.first() + valueCount - 1);
      columns.add(createColumnStatistics(column, spec, rowCount));
      sample.add(createSample(column, spec, sampleRowCount));
    }
    List<DataType> types = table.layout().getTypes();
    Bytes encodedSample =
        new Bytes(
            BatchCodec.encode(types, new Batch(sampleRowCount, sample.toArray(Vector[]::new))));
    return new TableStatistics(
        types, rowCount, columns, new DistinctCount(0, Bytes.of("")), encodedSample);
  }

  private static ColumnSpec parseSpec(List<String> fields, long offset) {
    return new ColumnSpec(
        fields.get(0),
        Long.parseLong(fields.get(1)) + offset,
        Long.parseLong(fields.get(2)) + offset,
        Double.parseDouble(fields.get(3)),
        Double.parseDouble(fields.get(4)),
        fields.subList(5, fields.size()));
  }

  private static ColumnStatistics createColumnStatistics(
      TableLayout.ColumnLayout column, ColumnSpec spec, long rowCount) {
    boolean nullable = spec.nullFraction() > 0;
    long valueCount = spec.last() - spec.first() + 1;
    Domain domain = Domain.ofRange(nullable, spec.first(), spec.last());
    if (!column.type().isLong()) {
      domain =
          valueCount > Domain.MAX_VALUE_COUNT
              ? Domain.ANY.withNullable(nullable)
              : Domain.ofValues(
                  nullable,
                  LongStream.range(0, valueCount)
                      .mapToObj(value -> Bytes.of(spec.formatValue(value)))
                      .sorted()
                      .toList());
    }
    return new ColumnStatistics(
        domain,
        (long) (rowCount * spec.nullFraction()),
        new DistinctCount(Math.min(valueCount, rowCount), Bytes.of("")),
        spec.kind().equals("skewed")
            ? List.of(
                new ColumnStatistics.FrequentValue(
                    spec.first(), (long) (rowCount * SKEWED_FRACTION)))
            : List.of(),
        column.type().isLong() ? 0 : 11 * rowCount,
        (long) (rowCount * spec.storedBits() / Byte.SIZE),
        null);
  }

  private static Vector createSample(
      TableLayout.ColumnLayout column, ColumnSpec spec, int rowCount) {
    SplittableRandom random = new SplittableRandom(column.name().hashCode());
    VectorBuilder builder = VectorBuilder.create(column.type());
    for (int row = 0; row < rowCount; row++) {
      double fraction =
          spec.kind().equals("ascending") ? (row + 0.5) / rowCount : random.nextDouble();
      long value =
          spec.kind().equals("rare")
              ? (row == 0 ? spec.last() : spec.first())
              : spec.first() + (long) (fraction * (spec.last() - spec.first() + 1));
      Constant constant =
          column.type().isLong()
              ? Constant.ofLong(column.type(), value)
              : Constant.ofString(column.type(), spec.formatValue(value));
      Constants.append(
          random.nextDouble() < spec.nullFraction() ? Constant.ofNull(column.type()) : constant,
          builder);
    }
    return builder.build();
  }
}
