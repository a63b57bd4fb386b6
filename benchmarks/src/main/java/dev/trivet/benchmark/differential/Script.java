package dev.trivet.benchmark.differential;

import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Generated statements, and the session time zone in which they start. */
record Script(String zone, Sql body) {
  /** No alternative of the grammar has these formats, because its placeholders have indexes. */
  private static final String CALL_FORMAT = "(%s)";

  private static final String LEAF_FORMAT = "%s";

  private static final Pattern SINGLE_ROW =
      Pattern.compile("FROM (samples|extremes) WHERE id = (\\d+)");

  static Sql markCall(Sql expression) {
    return Sql.of(CALL_FORMAT, expression);
  }

  static Sql markLeaf(Sql expression) {
    return Sql.of(LEAF_FORMAT, expression);
  }

  /** Returns the outermost expressions below {@code node}. */
  static Stream<Sql> findOperands(Sql node) {
    return node.children().stream()
        .flatMap(child -> isExpression(child) ? Stream.of(child) : findOperands(child));
  }

  /** Returns the text of {@code node} with an underscore for each of its operands. */
  static String formatWithoutOperands(Sql node) {
    return node.format()
        .formatted(
            node.children().stream()
                .map(child -> isExpression(child) ? "_" : formatWithoutOperands(child))
                .toArray());
  }

  Script withBody(Sql newBody) {
    return new Script(zone, newBody);
  }

  /** Returns a matcher whose groups are the table and the id, if the script reads one row. */
  Matcher matchSingleRow() {
    return SINGLE_ROW.matcher(body.toString());
  }

  /** Returns a script that evaluates only {@code expression}, on the rows that this one reads. */
  Script createProbe(Sql expression) {
    Matcher source = matchSingleRow();
    return withBody(
        Sql.of(
            "SELECT %s AS v " + (source.find() ? source.group() : "FROM samples ORDER BY id"),
            expression));
  }

  List<String> listStatements() {
    return List.of(("SET TIME ZONE " + zone + " ;; " + body).split(" ;; ", -1));
  }

  /** Returns all expressions, shortest first, so that an operand precedes its call. */
  List<Sql> listExpressions() {
    return findExpressions(body)
        .sorted(Comparator.comparingInt(expression -> expression.toString().length()))
        .toList();
  }

  /** Returns the text without its operands, which findings of one kind share. */
  String formatShape() {
    return eraseLeaves(body)
        .toString()
        .replaceAll("'[^']*'|\\b\\d+\\b|\\bc_\\w+", "_")
        .replaceAll(" +", " ");
  }

  @Override
  public String toString() {
    return String.join("; ", listStatements()) + ";";
  }

  private static Stream<Sql> findExpressions(Sql node) {
    return findOperands(node)
        .flatMap(operand -> Stream.concat(Stream.of(operand), findExpressions(operand)));
  }

  private static boolean isExpression(Sql node) {
    return node.format().equals(CALL_FORMAT) || node.format().equals(LEAF_FORMAT);
  }

  private static Sql eraseLeaves(Sql node) {
    return node.format().equals(LEAF_FORMAT)
        ? Sql.of("_")
        : new Sql(
            node.format(), node.children().stream().map(Script::eraseLeaves).toList(), List.of());
  }
}
