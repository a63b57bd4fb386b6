package dev.trivet.sql.planner;

import static java.util.stream.Collectors.toSet;

import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds the operands that the binder has put into several expressions, as it does for BETWEEN. */
final class RepeatedOperands {
  private RepeatedOperands() {}

  /**
   * For each placeholder that both the first of {@code expressions} and a later one read, returns
   * the largest subexpression that surrounds all its occurrences.
   */
  static List<Expression> findRepeatedOperands(
      Queue<Expression> expressions, Predicate<Column> isPlaceholder) {
    Set<Column> repeated =
        Expressions.findColumns(expressions.element()).stream()
            .filter(isPlaceholder)
            .filter(
                column ->
                    expressions.stream()
                        .skip(1)
                        .anyMatch(later -> PlanProperties.readsAny(later, List.of(column))))
            .collect(toSet());
    return streamOperands(expressions.element(), expressions, repeated).toList();
  }

  private static Stream<Expression> streamOperands(
      Expression candidate, Collection<Expression> expressions, Set<Column> placeholders) {
    Set<Column> contained = Expressions.findColumns(candidate);
    contained.retainAll(placeholders);
    if (contained.isEmpty()) {
      return Stream.empty();
    }
    return expressions.stream().anyMatch(other -> readsOutside(other, candidate, contained))
        ? Expressions.getChildren(candidate).stream()
            .flatMap(child -> streamOperands(child, expressions, contained))
        : Stream.of(candidate);
  }

  private static boolean readsOutside(
      Expression expression, Expression operand, Set<Column> columns) {
    return !expression.equals(operand)
        && (columns.contains(expression)
            || Expressions.getChildren(expression).stream()
                .anyMatch(child -> readsOutside(child, operand, columns)));
  }
}
