package dev.trivet.benchmark.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Equivalent forms of an operand, which PostgreSQL folds or orders differently. */
final class OperandVariants {
  private static final Map<String, String> EQUIVALENT_FORMATS =
      Map.of(
          "SELECT %1$s", "%1$s",
          "%1$s AND %2$s", "%2$s AND %1$s",
          "%1$s OR %2$s", "%2$s OR %1$s",
          "%1$s AND NOT %2$s OR %3$s", "%3$s OR NOT %2$s AND %1$s",
          "%1$s %2$s IN (%3$s, %4$s)", "%1$s %2$s IN (%4$s, %3$s)",
          "%1$s %2$s BETWEEN %3$s AND %4$s", "%2$s (%1$s <= %4$s AND %1$s >= %3$s)",
          "(%1$s, %2$s) IS %3$s NULL", "(%2$s, %1$s) IS %3$s NULL",
          "(%1$s, %2$s) %3$s IN ((%4$s, %5$s), (%6$s, %7$s))",
              "(%2$s, %1$s) %3$s IN ((%7$s, %6$s), (%5$s, %4$s))");

  private OperandVariants() {}

  static List<Sql> listVariants(Sql operand) {
    List<Sql> variants = new ArrayList<>();
    // In a subquery, a term without parentheses could change its precedence, and a literal its
    // type.
    if ((Script.isCall(operand) || Script.findOperands(operand).count() < 2)
        && !operand.toString().matches("\\(*(NULL|'[^']*')\\)*")) {
      variants.add(Sql.of("(SELECT %s)", operand));
    }
    if (Script.isCall(operand)) {
      Sql call = operand.children().getFirst();
      String format = EQUIVALENT_FORMATS.get(call.format());
      if (format != null) {
        variants.add(Script.markCall(new Sql(format, call.children(), List.of())));
      }
    }
    return variants;
  }
}
