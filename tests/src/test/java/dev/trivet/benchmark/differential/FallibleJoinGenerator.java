package dev.trivet.benchmark.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/** Generates joins and subqueries in which only the casts {@code alias.code::int} fail. */
final class FallibleJoinGenerator {
  private static final int TABLE_COUNT = 8;

  private final Choices choices;
  private int aliasCount;

  FallibleJoinGenerator(long seed) {
    choices = new Choices(seed);
  }

  /** Table {@code tN} has N rows. Most invalid codes are in rows that {@code kind = 0} selects. */
  String generateTables() {
    StringBuilder script = new StringBuilder();
    for (int table = 0; table < TABLE_COUNT; table++) {
      script.append("CREATE TABLE t%d (id int, kind int, code text);".formatted(table));
      StringJoiner rows = new StringJoiner(", ", "INSERT INTO t" + table + " VALUES ", ";");
      for (int id = 1; id <= table; id++) {
        int kind = choices.pickBetween(0, 3);
        String code =
            choices.decide(kind == 0 ? 0.8 : 0.03)
                ? "'x'"
                : choices.pickText("'1'", "'2'", "'3'", "'5'", "NULL");
        rows.add("(%s, %d, %s)".formatted(choices.decide(0.1) ? "NULL" : id, kind, code));
      }
      script.append(rows.setEmptyValue("")).append("ANALYZE t%d;".formatted(table));
    }
    return script.toString();
  }

  String generateSettings() {
    return "SET trivet.strategy = %s; SET trivet.join_distribution = %s; SET trivet.query_memory_bytes = %s"
        .formatted(
            choices.pickText("balanced", "balanced", "left_deep", "right_deep", "materialize_all"),
            choices.pickText("auto", "repartition"),
            choices.pickText("0", "0", "0", "1000"));
  }

  String generateQuery() {
    aliasCount = 0;
    List<String> aliases = new ArrayList<>();
    String source = generateSource(aliases, choices.pickBetween(2, 4), true);
    StringJoiner columns = new StringJoiner(", ");
    aliases.forEach(alias -> columns.add(alias + ".id"));
    if (choices.decide(0.2)) {
      String alias = choices.pick(aliases);
      columns.add(
          "CASE WHEN %s THEN %s END".formatted(generateFilter(alias), generateSubquery(alias)));
    }
    return "SELECT " + (choices.decide(0.2) ? "count(*)" : columns.toString()) + source;
  }

  /** Returns FROM and WHERE, and adds the alias of each input to {@code aliases}. */
  private String generateSource(List<String> aliases, int inputCount, boolean mayNest) {
    StringBuilder source = new StringBuilder(" FROM ");
    for (int index = 0; index < inputCount; index++) {
      String alias = "a" + aliasCount++;
      String input = (mayNest && choices.decide(0.2) ? generateView() : pickTable()) + " " + alias;
      if (aliases.isEmpty()) {
        source.append(input);
      } else {
        String type = choices.pickText("", "", "", "", "", "LEFT", "LEFT", "RIGHT", "FULL");
        String condition = generateCondition(choices.pick(aliases), alias, !type.equals("FULL"));
        source.append(" %s JOIN %s ON %s".formatted(type, input, condition));
      }
      aliases.add(alias);
    }
    StringJoiner filters = new StringJoiner(" AND ", " WHERE ", "").setEmptyValue("");
    while (choices.decide(0.55)) {
      filters.add(generatePredicate(choices.pick(aliases)));
    }
    return source.toString() + filters;
  }

  private String generateView() {
    List<String> aliases = new ArrayList<>();
    String source = generateSource(aliases, choices.pickBetween(1, 2), false);
    return choices
        .pickText(
            "(SELECT DISTINCT @.id, #.kind, @.code $)",
            "(SELECT DISTINCT @.code::int AS id, #.kind, #.code $)",
            "(SELECT @.id, count(*) AS kind, min(#.code) AS code $ GROUP BY 1)",
            "(SELECT @.code::int AS id, count(*) AS kind, min(#.code) AS code $ GROUP BY 1)",
            "(SELECT max(@.code::int) AS id, #.kind, min(#.code) AS code $ GROUP BY 2)",
            "(SELECT @.code::int AS id, #.kind, #.code $ UNION ALL TABLE t2)",
            "(SELECT @.id, rank() OVER (ORDER BY #.kind) AS kind, @.code $)")
        .replace("@", aliases.getFirst())
        .replace("#", aliases.getLast())
        .replace("$", source);
  }

  private String generateCondition(String left, String right, boolean mayMatchNulls) {
    String operator = mayMatchNulls && choices.decide(0.1) ? " IS NOT DISTINCT FROM " : " = ";
    String key = generateOperand(left) + operator + generateOperand(right);
    return switch (choices.pickBetween(0, 7)) {
      case 0 -> generateFilter(left) + " AND " + key;
      case 1 -> generateFilter(right) + " AND " + key;
      case 2 -> "%s.id < %s.id AND %s".formatted(left, right, key);
      case 3 -> "%s.kind = %s AND %s".formatted(left, generateOperand(right), key);
      default -> key;
    };
  }

  private String generatePredicate(String alias) {
    return switch (choices.pickBetween(0, 7)) {
      case 0, 1 -> generateSubquery(alias);
      case 2 -> "(%s OR %s)".formatted(generatePredicate(alias), generateSubquery(alias));
      default -> generateFilter(alias);
    };
  }

  private String generateSubquery(String outer) {
    String inner = "a" + aliasCount++;
    String condition =
        choices.decide(0.7) ? generateCondition(outer, inner, true) : generateFilter(inner);
    return choices
        .pickText(
            "EXISTS (SELECT $)",
            "NOT EXISTS (SELECT $)",
            "@ IN (SELECT # $)",
            "@ NOT IN (SELECT # $)",
            "@ < (SELECT max(#) $)",
            "@ > (SELECT count(*) $)",
            "@ <= (SELECT # $ AND " + inner + ".id = 2)")
        .replace("@", generateOperand(outer))
        .replace("#", generateOperand(inner))
        .replace("$", "FROM %s %s WHERE %s".formatted(pickTable(), inner, condition));
  }

  private String generateOperand(String alias) {
    return alias + choices.pickText(".id", ".id", ".id", ".kind + 1", ".code::int", ".code::int");
  }

  private String generateFilter(String alias) {
    return alias
        + choices.pickText(
            ".kind > 0",
            ".kind > 0",
            ".kind = 0",
            ".id > 2",
            ".id = 1",
            ".id IS NULL",
            ".code::int > 1");
  }

  private String pickTable() {
    return "t" + choices.pickBetween(choices.decide(0.3) ? 0 : 2, TABLE_COUNT - 1);
  }
}
