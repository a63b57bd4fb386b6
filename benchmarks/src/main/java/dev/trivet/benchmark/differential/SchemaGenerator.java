package dev.trivet.benchmark.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Generates tables with NULLs, duplicates, hot keys, mixed key types and every distribution. */
final class SchemaGenerator {
  private static final int TABLE_COUNT = 7;
  private static final int LARGE_ROW_COUNT = 30_000;
  private static final List<Integer> ROW_COUNTS =
      List.of(1, 5, 10, 20, 30, 30, 50, 50, 100, 100, 300, 2500);
  private static final List<ValueType> KEY_TYPES =
      List.of(
          ValueType.INTEGER,
          ValueType.INTEGER,
          ValueType.INTEGER,
          ValueType.DECIMAL,
          ValueType.FLOAT);

  private final Choices choices;
  private final String prefix;

  private record GeneratedColumn(Attribute attribute, String definition, List<String> values) {}

  /** Every generated name starts with {@code prefix}. */
  SchemaGenerator(Choices choices, String prefix) {
    this.choices = choices;
    this.prefix = prefix;
  }

  List<GeneratedTable> generateTables() {
    List<GeneratedTable> tables = new ArrayList<>();
    for (int index = 0; index < TABLE_COUNT; index++) {
      tables.add(generateTable(prefix + "t" + index));
    }
    tables.add(deriveTable("TABLE", prefix + "copy", tables.get(0), generateDistribution()));
    tables.add(deriveTable("VIEW", prefix + "view", tables.get(1), ""));
    if (choices.decide(0.3)) {
      tables.add(multiplyTable(prefix + "large1", tables.get(2)));
      tables.add(multiplyTable(prefix + "large2", tables.get(3)));
    }
    return tables;
  }

  private GeneratedTable generateTable(String name) {
    int rowCount = choices.decide(0.03) ? 0 : choices.pick(ROW_COUNTS);
    List<GeneratedColumn> columns = new ArrayList<>();
    columns.add(generateIdentifier(rowCount));
    columns.add(generateColumn("k1", ValueType.INTEGER, rowCount));
    columns.add(generateColumn("k2", choices.pick(KEY_TYPES), rowCount));
    for (ValueType type : choices.shuffle(List.of(ValueType.values())).subList(0, 4)) {
      columns.add(generateColumn(type.name().toLowerCase(Locale.ROOT) + "_value", type, rowCount));
    }
    List<String> rows =
        IntStream.range(0, rowCount)
            .mapToObj(row -> formatList(columns, column -> column.values().get(row)))
            .toList();
    Relation relation =
        new Relation(
            Sql.of(name), columns.stream().map(GeneratedColumn::attribute).toList(), rowCount);
    return new GeneratedTable(
        "TABLE",
        relation,
        formatList(columns, GeneratedColumn::definition),
        generateDistribution(),
        rows,
        choices.pickBetween(1, 3));
  }

  private static String formatList(
      List<GeneratedColumn> columns, Function<GeneratedColumn, String> formatter) {
    return columns.stream().map(formatter).collect(Collectors.joining(", ", "(", ")"));
  }

  private static GeneratedTable deriveTable(
      String kind, String name, GeneratedTable source, String distribution) {
    String definition = "AS SELECT * FROM " + source.getName() + " WHERE id % 7 <> 3";
    return new GeneratedTable(
        kind, source.relation().withSql(Sql.of(name)), definition, distribution, List.of(), 1);
  }

  /** Some plans, such as those with global runtime filters, are chosen only for large tables. */
  private GeneratedTable multiplyTable(String name, GeneratedTable source) {
    int rowCount = Math.max(1, source.rows().size());
    int copyCount = LARGE_ROW_COUNT / rowCount;
    List<String> items = new ArrayList<>();
    List<Attribute> attributes = new ArrayList<>();
    for (Attribute attribute : source.relation().attributes()) {
      String column = attribute.name();
      boolean isIdentifier = column.equals("id");
      items.add(isIdentifier ? "id + n * " + rowCount + " AS id" : column);
      attributes.add(
          new Attribute(
              column, attribute.type(), isIdentifier ? 1 : attribute.fanOut() * copyCount));
    }
    String definition =
        "AS SELECT %s FROM %s, generate_series(0, %d) AS copies (n)"
            .formatted(String.join(", ", items), source.getName(), copyCount - 1);
    return new GeneratedTable(
        "TABLE",
        new Relation(Sql.of(name), attributes, LARGE_ROW_COUNT),
        definition,
        generateDistribution(),
        List.of(),
        1);
  }

  /** An identifier is unique, except that a few tables repeat one value to mislead the planner. */
  private GeneratedColumn generateIdentifier(int rowCount) {
    int modulus = choices.decide(0.2) ? Math.max(1, rowCount - 1) : rowCount;
    List<String> values =
        IntStream.range(0, rowCount).mapToObj(row -> String.valueOf(row % modulus)).toList();
    String definition = "id " + choices.pickText("integer", "bigint") + " NOT NULL";
    return new GeneratedColumn(
        new Attribute("id", ValueType.INTEGER, 1), definition, choices.shuffle(values));
  }

  private GeneratedColumn generateColumn(String name, ValueType type, int rowCount) {
    int valueCount = choices.pick(List.of(2, 5, 10, 10, 30, Math.max(1, rowCount)));
    double nullFraction = choices.pick(List.of(0.0, 0.0, 0.0, 0.05, 0.05, 0.1, 0.1, 0.1, 0.3, 0.9));
    double hotFraction = choices.decide(0.2) ? 0.6 : 0;
    List<String> values =
        choices.repeat(
            rowCount,
            rowCount,
            () ->
                choices.decide(nullFraction)
                    ? "NULL"
                    : type.createLiteral(
                        choices.decide(hotFraction) ? 1 : choices.pickBetween(0, valueCount - 1)));
    int fanOut =
        values.stream()
            .collect(Collectors.toMap(value -> value, _ -> 1, Integer::sum))
            .values()
            .stream()
            .reduce(1, Math::max);
    return new GeneratedColumn(
        new Attribute(name, type, fanOut), name + " " + choices.pick(type.getTypeNames()), values);
  }

  private String generateDistribution() {
    return "DISTRIBUTED "
        + choices.pickText(
            "BY (id)",
            "BY (id)",
            "BY (k1)",
            "BY (k2)",
            "BY (k1, k2)",
            "BY (k2, k1)",
            "RANDOMLY",
            "REPLICATED");
  }
}
