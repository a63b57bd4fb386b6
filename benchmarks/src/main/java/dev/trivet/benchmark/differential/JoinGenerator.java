package dev.trivet.benchmark.differential;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Generates join trees of every type and shape, with conditions that keep the result small. */
final class JoinGenerator {
  private static final double MAX_ROW_COUNT = 8000;

  private final Choices choices;
  private final ExpressionGenerator expressions;
  private double peakRowCount;

  JoinGenerator(Choices choices, ExpressionGenerator expressions) {
    this.choices = choices;
    this.expressions = expressions;
  }

  /** Returns the largest row count that a join generated so far may have. */
  double getPeakRowCount() {
    return peakRowCount;
  }

  Relation generateTree(int leafCount, Supplier<Relation> leaves) {
    if (leafCount == 1) {
      return leaves.get();
    }
    int rightCount = choices.decide(0.25) ? choices.pickBetween(1, leafCount - 1) : 1;
    Relation left = generateTree(leafCount - rightCount, leaves);
    Relation right = generateTree(rightCount, leaves);
    Sql rightSql = rightCount == 1 ? right.sql() : Sql.of("(%s)", right.sql());
    String type =
        choices.pickText("", "", "", "", "LEFT ", "LEFT ", "LEFT ", "LEFT ", "RIGHT ", "FULL ");
    double rowCount = left.rowCount() * right.rowCount();
    Sql sql;
    if (rowCount < MAX_ROW_COUNT / 4 && choices.decide(0.15)) {
      sql =
          choices.decide(0.3)
              ? Sql.of("%s\nCROSS JOIN %s", left.sql(), rightSql)
              : Sql.of(
                  "%s\n" + type + "JOIN %s ON %s",
                  left.sql(),
                  rightSql,
                  expressions.generatePredicate(concatenate(left, right)));
    } else if (rowCount < MAX_ROW_COUNT && choices.decide(0.15)) {
      sql =
          Sql.of(
              "%s\n" + type + "JOIN %s ON %s",
              left.sql(),
              rightSql,
              generateIndexedCondition(left, right));
    } else {
      Attribute rightKey = pickKey(right.attributes(), MAX_ROW_COUNT / left.rowCount());
      rowCount = Math.max(right.rowCount(), left.rowCount() * rightKey.fanOut());
      Sql condition = generateCondition(left, right, rightKey);
      if (leafCount == 2 && hasColumn(left, rightKey) && choices.decide(0.15)) {
        condition = Sql.of("USING (" + getUnqualifiedName(rightKey) + ")");
      }
      sql = Sql.of("%s\n" + type + "JOIN %s %s", left.sql(), rightSql, condition);
    }
    peakRowCount = Math.max(peakRowCount, rowCount);
    List<Attribute> attributes = new ArrayList<>(scaleFanOuts(left, rowCount));
    attributes.addAll(scaleFanOuts(right, rowCount));
    return new Relation(sql.withReductions(left.sql(), right.sql()), attributes, rowCount);
  }

  /** Compares {@code key} with a column of {@code scope}, often of another type. */
  Sql generateEquality(List<Attribute> scope, Attribute key) {
    Sql other = generateComparableValue(scope, key);
    return Sql.of(
        choices.decide(0.1) ? "(%s IS NOT DISTINCT FROM %s)" : "%s = %s", other, key.toSql());
  }

  private Sql generateComparableValue(List<Attribute> scope, Attribute key) {
    List<Attribute> matches =
        scope.stream()
            .filter(
                other ->
                    other.type() == key.type()
                        || (other.type().isSmallNumber() && key.type().isSmallNumber()))
            .toList();
    List<Attribute> namesakes =
        matches.stream()
            .filter(other -> getUnqualifiedName(other).equals(getUnqualifiedName(key)))
            .toList();
    return matches.isEmpty() || choices.decide(0.07)
        ? expressions.generateScalar(key.type(), scope, 1)
        : choices.pick(!namesakes.isEmpty() && choices.decide(0.5) ? namesakes : matches).toSql();
  }

  /** Prefers integers. Without a column within {@code maxFanOut}, takes the most selective. */
  Attribute pickKey(List<Attribute> attributes, double maxFanOut) {
    boolean integersOnly = choices.decide(0.5);
    List<Attribute> candidates =
        attributes.stream()
            .filter(
                attribute ->
                    attribute.fanOut() <= maxFanOut
                        && (!integersOnly || attribute.type() == ValueType.INTEGER))
            .toList();
    return candidates.isEmpty()
        ? Collections.min(attributes, Comparator.comparingDouble(Attribute::fanOut))
        : choices.pick(candidates);
  }

  private Sql generateCondition(Relation left, Relation right, Attribute rightKey) {
    List<Sql> terms = new ArrayList<>(List.of(generateEquality(left.attributes(), rightKey)));
    if (choices.decide(0.12)) {
      // Over several left tables, a second key makes the join graph cyclic.
      terms.add(generateEquality(left.attributes(), pickKey(right.attributes(), Double.MAX_VALUE)));
    }
    if (choices.decide(0.2)) {
      terms.add(expressions.generatePredicate(concatenate(left, right)));
    }
    if (choices.decide(0.1)) {
      terms.add(generateIndexedCondition(left, right));
    }
    return Sql.of("ON %s", Sql.joinDroppable(" AND ", terms));
  }

  /** Returns a range, a band, an overlap or a disjunction. */
  private Sql generateIndexedCondition(Relation left, Relation right) {
    List<Relation> sides = choices.decide(0.5) ? List.of(left, right) : List.of(right, left);
    List<Attribute> scope = sides.getFirst().attributes();
    List<Attribute> otherScope = sides.getLast().attributes();
    Attribute key = pickKey(scope, Double.MAX_VALUE);
    Sql value = key.toSql();
    Sql lower = generateComparableValue(otherScope, key);
    Sql upper = generateComparableValue(otherScope, key);
    List<Sql> conditions =
        new ArrayList<>(
            List.of(
                Sql.of("(%s BETWEEN %s AND %s)", value, lower, upper),
                Sql.of("(%s >= %s AND (%s < %s OR %s IS NULL))", value, lower, value, upper, upper),
                Sql.of(
                    "(%s < %s AND %s < %s)",
                    value, upper, lower, generateComparableValue(scope, key)),
                Sql.of("(%s = %s OR (%s IS NULL AND %s IS NULL))", value, lower, value, lower),
                Sql.of(
                    "(%s = %s OR %s)",
                    value, lower, generateEquality(otherScope, pickKey(scope, Double.MAX_VALUE)))));
    if (key.type().isSmallNumber()) {
      conditions.add(Sql.of("(abs(%s - %s) <= 2)", value, lower));
    }
    return choices.pick(conditions);
  }

  private static boolean hasColumn(Relation relation, Attribute namesake) {
    return relation.attributes().stream()
        .anyMatch(
            attribute ->
                attribute.type() == namesake.type()
                    && getUnqualifiedName(attribute).equals(getUnqualifiedName(namesake)));
  }

  private static String getUnqualifiedName(Attribute attribute) {
    return attribute.name().substring(attribute.name().indexOf('.') + 1);
  }

  private static List<Attribute> concatenate(Relation left, Relation right) {
    return Stream.concat(left.attributes().stream(), right.attributes().stream()).toList();
  }

  private static List<Attribute> scaleFanOuts(Relation input, double joinedRowCount) {
    double factor = Math.max(1, joinedRowCount / Math.max(1, input.rowCount()));
    return input.attributes().stream()
        .map(
            attribute ->
                new Attribute(attribute.name(), attribute.type(), attribute.fanOut() * factor))
        .toList();
  }
}
