package dev.trivet.benchmark.differential;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The rules of the {@code .grammar} resources.
 *
 * <p>{@code name := a ; b} lists a rule's alternatives on one line, and {@code [name other]} adds
 * each following line to those rules. An alternative has these placeholders:
 *
 * <ul>
 *   <li>{@code {name}} is a derivation of that rule, or a column or constant if it names a column.
 *   <li>{@code {!name}} has constants in place of columns.
 *   <li>{@code {name#1}} has the same text at each of its occurrences.
 *   <li>{@code $} in a name is a class of types: the rule's own, or else a random one that the
 *       whole alternative shares. A class is a rule with a companion {@code name.leaf}.
 * </ul>
 *
 * <p>A rule {@code name.term} is an operand without parentheses, which tests precedence.
 */
final class Grammar {
  private final Map<String, List<String>> rules = new HashMap<>();
  private final Map<String, Column> columns = new LinkedHashMap<>();

  /** Most expressions succeed on all {@code ordinaryValues}, so they can run on many rows. */
  record Column(String type, List<String> ordinaryValues, List<String> extremeValues) {}

  Grammar() {
    this(List.of("values.grammar", "expressions.grammar", "scripts.grammar"));
  }

  Grammar(List<String> resourceNames) {
    resourceNames.forEach(this::readRules);
  }

  List<String> getAlternatives(String rule) {
    return Objects.requireNonNull(rules.get(rule), () -> "the grammar has no rule " + rule);
  }

  boolean hasRule(String rule) {
    return rules.containsKey(rule);
  }

  boolean isClass(String rule) {
    return getAlternatives("class").contains(rule);
  }

  Map<String, Column> getColumns() {
    return columns;
  }

  private void readRules(String resourceName) {
    List<String> sectionRules = List.of();
    for (String line : Templates.readLines(resourceName)) {
      if (line.isBlank() || line.startsWith("#")) {
        continue;
      }
      String[] parts = line.split(" := ", -1);
      if (line.startsWith("[")) {
        sectionRules = List.of(line.substring(1, line.length() - 1).split(" ", -1));
      } else if (line.startsWith("column ")) {
        columns.put(
            parts[0].substring("column ".length()),
            new Column(parts[1], splitList(parts[2]), splitList(parts[3])));
      } else if (parts.length == 2) {
        rules.put(parts[0], splitList(parts[1]));
      } else {
        sectionRules.forEach(rule -> rules.computeIfAbsent(rule, _ -> new ArrayList<>()).add(line));
      }
    }
  }

  private static List<String> splitList(String text) {
    return List.of(text.split(" ; ", -1));
  }
}
