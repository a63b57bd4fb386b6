package dev.trivet.benchmark.differential;

import java.util.List;
import java.util.stream.Collectors;

/** Generates scalar expressions, aggregate calls and window function calls over a scope. */
final class ExpressionGenerator {
  private static final List<String> FRAME_STARTS =
      List.of("UNBOUNDED PRECEDING", "3 PRECEDING", "1 PRECEDING", "CURRENT ROW", "1 FOLLOWING");
  private static final List<String> FRAME_ENDS =
      List.of("2 PRECEDING", "1 PRECEDING", "CURRENT ROW", "2 FOLLOWING", "UNBOUNDED FOLLOWING");

  private final Choices choices;
  private final Templates templates;

  ExpressionGenerator(Choices choices, Templates templates) {
    this.choices = choices;
    this.templates = templates;
  }

  boolean isPostgresql() {
    return templates.isPostgresql();
  }

  Sql generateScalar(ValueType type, List<Attribute> scope, int depth) {
    if (depth > 0 && choices.decide(0.5)) {
      return expand("scalar", type, scope, depth - 1);
    }
    List<Attribute> matches = scope.stream().filter(attribute -> attribute.type() == type).toList();
    if (!matches.isEmpty() && choices.decide(0.9)) {
      return choices.pick(matches).toSql().withReductions(generateLiteral(type));
    }
    return choices.decide(0.05) ? type.createNull() : generateLiteral(type);
  }

  Sql generateLiteral(ValueType type) {
    String literal = type.createLiteral(choices.pickBetween(0, 9));
    return Sql.ofText(type == ValueType.TEXT ? "CAST(" + literal + " AS text)" : literal);
  }

  /** Most predicates keep many rows, so that several of them leave some. */
  Sql generatePredicate(List<Attribute> scope) {
    if (choices.decide(0.4)) {
      Sql predicate = expand("scalar", ValueType.BOOLEAN, scope, 2);
      return choices.decide(0.5)
          ? predicate
          : Sql.of("(%s OR %s)", predicate, generatePredicate(scope)).withReductions(predicate);
    }
    Attribute attribute = choices.pick(scope);
    Sql operand =
        choices.decide(0.6)
            ? generateLiteral(attribute.type())
            : generateScalar(attribute.type(), scope, 1);
    String operator =
        choices.pickText("<>", "<>", "<>", ">=", "<=", "<=", ">", "=", "IS DISTINCT FROM");
    return Sql.of("(%s " + operator + " %s)", attribute.toSql(), operand);
  }

  Sql generateAggregate(ValueType type, List<Attribute> scope) {
    return expand(
        type == ValueType.INTEGER && choices.decide(0.2) ? "statistic" : "aggregate",
        type,
        scope,
        1);
  }

  /** Returns a call whose result does not depend on the order of rows with equal sort keys. */
  Sql generatePeerWindow(ValueType type, List<Attribute> scope) {
    Attribute key = choices.pick(scope);
    String order = choices.decide(0.8) ? " ORDER BY " + key.name() + generateDirection() : "";
    String frame = "";
    if (!order.isEmpty() && choices.decide(0.6)) {
      frame =
          generateFrame(
              key.type() == ValueType.INTEGER && choices.decide(0.5) ? "RANGE" : "GROUPS");
    }
    return applyWindow(
        expand("peers", type, scope, 0), generatePartition(scope) + order + frame, type);
  }

  /** Returns a call that counts rows; {@code specification} must order by all columns. */
  Sql generateRowWindow(ValueType type, List<Attribute> scope, String specification) {
    String frame = choices.decide(0.7) ? generateFrame("ROWS") : "";
    return applyWindow(
        expand(choices.pickText("peers", "rows"), type, scope, 0), specification + frame, type);
  }

  String generatePartition(List<Attribute> scope) {
    List<String> keys = choices.repeat(0, 2, () -> choices.pick(scope).name());
    return keys.isEmpty() ? "" : "PARTITION BY " + String.join(", ", keys);
  }

  /** Orders by all of {@code keys}, so that only identical rows tie. */
  String generateTotalOrder(List<String> keys) {
    return choices.shuffle(keys).stream()
        .map(key -> key + generateDirection())
        .collect(Collectors.joining(", "));
  }

  private String generateDirection() {
    return choices.pickText("", "", " DESC")
        + choices.pickText("", "", " NULLS FIRST", " NULLS LAST");
  }

  private String generateFrame(String unit) {
    int start = choices.pickBetween(0, FRAME_STARTS.size() - 1);
    int end = choices.pickBetween(Math.max(0, start - 1), FRAME_ENDS.size() - 1);

    return " %s BETWEEN %s AND %s".formatted(unit, FRAME_STARTS.get(start), FRAME_ENDS.get(end));
  }

  private static Sql applyWindow(Sql call, String specification, ValueType type) {
    String format = call.format().replace("OVER ()", "OVER (" + specification + ")");
    return new Sql(format, call.children(), List.of(type.createNull()));
  }

  private Sql expand(String section, ValueType type, List<Attribute> scope, int depth) {
    String template =
        choices
            .pick(templates.find(section, type))
            .replace("ANY}", choices.pick(scope).type() + "}");
    return Templates.expand(
        template, type, operandType -> generateScalar(operandType, scope, depth));
  }
}
