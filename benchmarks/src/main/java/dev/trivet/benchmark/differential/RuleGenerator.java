package dev.trivet.benchmark.differential;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.optimizer.PlannerSettings.Optimization;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Derives queries that make an optimizer rule fire from its section of {@code rules.grammar}. */
final class RuleGenerator {
  private static final Grammar GRAMMAR = new Grammar(List.of("rules.grammar"));
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\w+)}");

  private final Choices choices;
  private final String prefix;

  /** Every table's name starts with {@code prefix}. */
  RuleGenerator(Choices choices, String prefix) {
    this.choices = choices;
    this.prefix = prefix;
  }

  List<GeneratedTable> generateTables() {
    List<GeneratedTable> tables = new ArrayList<>();
    for (String name : GRAMMAR.getAlternatives("tables")) {
      Relation relation = new Relation(Sql.of(prefix + name), List.of(), 0);
      boolean hasColumns = GRAMMAR.hasRule(name + ".columns");
      tables.add(
          new GeneratedTable(
              "TABLE",
              relation,
              hasColumns ? deriveText(name + ".columns") : "AS " + deriveText(name + ".rows"),
              deriveText(name + ".placement"),
              hasColumns ? GRAMMAR.getAlternatives(name + ".rows") : List.of(),
              1));
    }
    return tables;
  }

  /** Returns one case for each line of the section of {@code rule}, with the rule forced. */
  List<TestCase> generateCases(Optimization rule, List<GeneratedTable> tables) {
    String name = RuleCoverage.formatName(rule);
    List<TestCase> cases = new ArrayList<>();
    for (String template : GRAMMAR.getAlternatives(name)) {
      List<String> settings = new ArrayList<>(TestCase.generateSettings(choices));
      settings.add(
          "SET trivet.forced_optimizations = " + Jdbc.quoteLiteral(rule.canBeForced() ? name : ""));
      cases.add(new TestCase(tables, settings, Sql.ofText(expandTemplate(template))));
    }
    return cases;
  }

  private String deriveText(String symbol) {
    return GRAMMAR.getAlternatives("tables").contains(symbol)
        ? prefix + symbol
        : expandTemplate(choices.pick(GRAMMAR.getAlternatives(symbol)));
  }

  private String expandTemplate(String template) {
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(match -> Matcher.quoteReplacement(deriveText(match.group(1))));
  }
}
