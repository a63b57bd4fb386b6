package dev.trivet.sql.binder;

import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.planner.ColumnRenamer;
import dev.trivet.sql.planner.PlanContext;
import dev.trivet.sql.planner.Plans;
import dev.trivet.sql.planner.Subquery;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Decides whether two bound expressions were written alike, as the keys of GROUP BY, ORDER BY and
 * DISTINCT ON require. Unlike {@code equals}, it compares what their placeholders stand for.
 */
final class ExpressionMatcher {
  private final PlanContext context;
  private final WrittenForms writtenForms;
  private final Set<Column> opaqueValues = new HashSet<>();
  private final Map<Column, Record> volatileCalls = new HashMap<>();

  ExpressionMatcher(PlanContext context, WrittenForms writtenForms) {
    this.writtenForms = writtenForms;
    this.context = context;
  }

  /**
   * Records the aggregate or window {@code call} of {@code output}, before its operands were
   * isolated.
   */
  void addVolatileCall(Column output, Record call) {
    volatileCalls.put(output, call);
  }

  /** Makes an isolated value match only itself. */
  void addOpaqueValue(Column placeholder) {
    opaqueValues.add(placeholder);
  }

  /** Returns the candidate that equals {@code expression}, or else the first that matches it. */
  Optional<Expression> findMatch(Expression expression, Collection<Expression> candidates) {
    return candidates.contains(expression)
        ? Optional.of(expression)
        : candidates.stream().filter(candidate -> isMatch(expression, candidate)).findFirst();
  }

  boolean isMatch(Expression first, Expression second) {
    if (first.equals(second)) {
      return true;
    }
    if (isOpaque(first) || isOpaque(second)) {
      return false;
    }
    Subquery firstSubquery = context.findSubquery(first);
    Subquery secondSubquery = context.findSubquery(second);
    if (firstSubquery != null && isIsolatedValue(firstSubquery)) {
      return isMatch(firstSubquery.expression(), second);
    }
    if (secondSubquery != null && isIsolatedValue(secondSubquery)) {
      return isMatch(first, secondSubquery.expression());
    }
    if (firstSubquery != null && secondSubquery != null) {
      return isSameSubquery(firstSubquery, secondSubquery);
    }
    if (first instanceof Column firstColumn && second instanceof Column secondColumn) {
      Record call = volatileCalls.get(firstColumn);
      return call != null && call.equals(volatileCalls.get(secondColumn));
    }
    if (!eraseOperands(first).equals(eraseOperands(second))) {
      return false;
    }
    List<Expression> firstOperands = getWrittenOperands(first);
    List<Expression> secondOperands = getWrittenOperands(second);
    return IntStream.range(0, firstOperands.size())
        .allMatch(index -> isMatch(firstOperands.get(index), secondOperands.get(index)));
  }

  /** A VARCHAR that is passed as TEXT is the same with the cast and without it. */
  private List<Expression> getWrittenOperands(Expression expression) {
    return Expressions.getChildren(expression).stream()
        .map(
            operand ->
                operand instanceof Expression.Cast cast
                        && cast.type().isString()
                        && writtenForms
                            .findImplicitCast(expression, cast.argument())
                            .equals(Optional.of(cast))
                    ? cast.argument()
                    : operand)
        .toList();
  }

  private boolean isOpaque(Expression expression) {
    return expression instanceof Column column && opaqueValues.contains(column);
  }

  /** Two bindings of one text differ in the columns that they define. */
  private boolean isSameSubquery(Subquery first, Subquery second) {
    List<Column> firstColumns = listColumns(first.plan());
    List<Column> secondColumns = listColumns(second.plan());
    if (first.kind() != second.kind()
        || !Column.getTypes(firstColumns).equals(Column.getTypes(secondColumns))) {
      return false;
    }
    Map<Column, Column> renames = new HashMap<>();
    firstColumns.forEach(column -> renames.put(column, secondColumns.get(renames.size())));
    return ColumnRenamer.renameWithoutSharing(
                first.plan(), column -> renames.getOrDefault(column, column))
            .equals(ColumnRenamer.renameWithoutSharing(second.plan(), UnaryOperator.identity()))
        && isMatch(Expressions.substitute(first.expression(), renames), second.expression());
  }

  private static List<Column> listColumns(PlanNode plan) {
    return Plans.listNodes(plan).stream()
        .flatMap(node -> node.outputs().stream())
        .distinct()
        .toList();
  }

  private static boolean isIsolatedValue(Subquery subquery) {
    return subquery.kind() == Subquery.Kind.SCALAR && subquery.plan().equals(Plans.SINGLE_ROW);
  }

  private static Expression eraseOperands(Expression expression) {
    return Expressions.mapChildren(expression, _ -> Constant.TRUE);
  }
}
