package dev.trivet.benchmark.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Rewrites the conditions of WHERE and WHEN so that a NULL conjunct ends the evaluation, as it does
 * in Trivet. The result is equivalent, because those clauses treat NULL like false.
 */
final class TwoValuedConditions {
  /** The formats whose operands are all conditions too, and their replacements. */
  private static final Map<String, String> CONNECTIVES =
      Map.of(
          "(%s)", "(%s)",
          "%1$s", "%1$s",
          "%1$s OR %2$s", "%1$s OR %2$s",
          "%1$s AND %2$s", "(%1$s) IS TRUE AND %2$s");

  /** In these keys, a row comparison's operator replaces its placeholder. */
  private static final Map<String, String> PREDICATES =
      Map.of(
          "%1$s AND NOT %2$s OR %3$s", "(%1$s) IS TRUE AND NOT %2$s OR %3$s",
          "(%1$s, %2$s) = (%4$s, %5$s)", "(%1$s = %4$s) IS TRUE AND %2$s = %5$s",
          "(%1$s, %2$s)  IN ((%4$s, %5$s), (%6$s, %7$s))",
              "(%1$s = %4$s) IS TRUE AND %2$s = %5$s OR (%1$s = %6$s) IS TRUE AND %2$s = %7$s");

  private TwoValuedConditions() {}

  static Sql rewriteStatements(Sql statements) {
    return rewriteNode(statements, false);
  }

  /** Matches NOT IN and ALL over a list with a NULL, which are never true. */
  private static boolean requiresComparisonWithNull(Sql node) {
    List<String> parts = node.children().stream().skip(1).map(Sql::toString).toList();
    return ((node.format().startsWith("%1$s %2$s IN (") && parts.contains("NOT"))
            || parts.contains("ALL"))
        && parts.stream().anyMatch(part -> part.matches("NULL(::.*)?|'\\{(.*,)?NULL(,.*)?}'"));
  }

  private static Sql rewriteNode(Sql node, boolean isCondition) {
    String format = node.format();
    if (isCondition && requiresComparisonWithNull(node)) {
      return Sql.of("false AND %s", node);
    }
    List<Sql> children = new ArrayList<>();
    for (Sql child : node.children()) {
      String placeholder = "%" + (children.size() + 1) + "$s";
      boolean isChildCondition =
          (isCondition && CONNECTIVES.containsKey(format))
              || format.contains("WHERE " + placeholder + " ORDER BY")
              || format.contains("(WHERE " + placeholder + ")")
              || (format.startsWith("CASE WHEN")
                  && format.contains("WHEN " + placeholder + " THEN"));
      children.add(rewriteNode(child, isChildCondition));
    }
    String key =
        children.size() > 2 ? format.replace(") %3$s ", ") " + children.get(2) + " ") : format;
    String replacement = CONNECTIVES.getOrDefault(format, PREDICATES.getOrDefault(key, format));
    return new Sql(isCondition ? replacement : format, children, List.of());
  }
}
