package dev.trivet.benchmark.differential;

import dev.trivet.benchmark.Jdbc;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Derives scripts and their tables from the {@link Grammar}. */
final class ScriptGenerator {
  /** A name has two characters or more, unlike the content of an array constant such as {t}. */
  private static final Pattern PLACEHOLDER =
      Pattern.compile("\\{(!?)((?:\\$|[a-z][a-z_])[a-z_.0-9]*)(#\\d)?}");

  private static final int MAX_DEPTH = 3;
  static final int SAMPLE_ROW_COUNT = 12;
  private static final int EXTREME_ROW_COUNT = 100;

  private final Grammar grammar;
  private final Choices choices;

  /** {@code depth} counts the enclosing expressions. */
  private record Context(int depth, boolean hasColumns) {}

  ScriptGenerator(Grammar grammar, long seed) {
    this.grammar = grammar;
    choices = new Choices(seed);
  }

  Script generateScript() {
    Context context = new Context(0, true);
    return new Script(derive("session_zone", context).toString(), derive("script", context));
  }

  SampleTables generateTables() {
    return new SampleTables(
        generateRows(SAMPLE_ROW_COUNT, 0),
        generateRows(EXTREME_ROW_COUNT, 0.35),
        TestCase.generateSettings(choices));
  }

  private List<Map<String, String>> generateRows(int rowCount, double extremeProbability) {
    return choices.repeat(
        rowCount,
        rowCount,
        () -> {
          Map<String, String> row = new LinkedHashMap<>();
          grammar
              .getColumns()
              .forEach(
                  (name, column) -> row.put(name, generateConstant(column, extremeProbability)));
          return row;
        });
  }

  private String generateConstant(Grammar.Column column, double extremeProbability) {
    List<String> values =
        choices.decide(extremeProbability) ? column.extremeValues() : column.ordinaryValues();
    String value = choices.decide(0.08) ? "NULL" : Jdbc.quoteLiteral(choices.pick(values));
    return value + "::" + column.type();
  }

  private Sql derive(String rule, Context context) {
    Grammar.Column column = grammar.getColumns().get(rule);
    if (column != null) {
      return Script.markLeaf(
          Sql.ofText(
              context.hasColumns() && choices.decide(0.75)
                  ? rule
                  : generateConstant(column, 0.15)));
    }
    if (!grammar.isClass(rule)) {
      Sql text = expandAlternative(rule, choices.pick(grammar.getAlternatives("class")), context);
      return rule.endsWith(".term") ? Script.markLeaf(text) : text;
    }
    if (context.depth() == MAX_DEPTH || choices.decide(context.depth() == 0 ? 0.1 : 0.72)) {
      return Script.markLeaf(derive(rule + ".leaf", context));
    }
    Sql call =
        expandAlternative(rule, rule, new Context(context.depth() + 1, context.hasColumns()));
    Sql leaf = Script.markLeaf(derive(rule + ".leaf", context));
    return Script.markCall(call)
        .withReductions(
            Stream.concat(Script.findOperands(call), Stream.of(leaf)).toArray(Sql[]::new));
  }

  private Sql expandAlternative(String rule, String typeClass, Context context) {
    List<String> placeholders = new ArrayList<>();
    List<Sql> children = new ArrayList<>();
    String format =
        PLACEHOLDER
            .matcher(choices.pick(grammar.getAlternatives(rule)).replace("%", "%%"))
            .replaceAll(
                match -> {
                  if (match.group(3) == null || !placeholders.contains(match.group())) {
                    placeholders.add(match.group());
                    boolean hasColumns = context.hasColumns() && match.group(1).isEmpty();
                    children.add(
                        derive(
                            match.group(2).replace("$", typeClass),
                            new Context(context.depth(), hasColumns)));
                  }
                  return Matcher.quoteReplacement(
                      "%" + (placeholders.lastIndexOf(match.group()) + 1) + "$s");
                });
    return new Sql(format, children, List.of());
  }
}
