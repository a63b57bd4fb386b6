package dev.trivet.benchmark.differential;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The two tables that scripts read, and Trivet's settings. A row maps columns to constants. */
record SampleTables(
    List<Map<String, String>> samples, List<Map<String, String>> extremes, List<String> settings) {
  String formatDefinitions(Grammar grammar) {
    return formatTable(grammar, "samples", samples) + formatTable(grammar, "extremes", extremes);
  }

  private static String formatTable(Grammar grammar, String name, List<Map<String, String>> rows) {
    String columns =
        grammar.getColumns().entrySet().stream()
            .map(column -> column.getKey() + " " + column.getValue().type())
            .collect(joining(", "));
    String values =
        IntStream.range(0, rows.size())
            .mapToObj(id -> "(" + id + ", " + String.join(", ", rows.get(id).values()) + ")")
            .collect(joining(",\n"));
    return "CREATE TABLE %s (id integer, %s);\nINSERT INTO %s VALUES\n%s;\n"
        .formatted(name, columns, name, values);
  }
}
