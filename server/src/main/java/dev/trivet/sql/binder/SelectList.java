package dev.trivet.sql.binder;

import dev.trivet.columnar.SqlState;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.SqlLimits;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.QueryBody.SelectItem;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.SqlExpression.LiteralKind;
import dev.trivet.sql.binder.BlockCalls.OrderKey;
import dev.trivet.sql.planner.PlanBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A bound select list, whose items other clauses can refer to by name or by position. */
record SelectList(List<String> names, List<Expression> values) {
  static SelectList bind(List<SelectItem> items, ExpressionBinder binder) {
    List<String> names = new ArrayList<>();
    List<Expression> values = new ArrayList<>();
    for (SelectItem item : items) {
      if (item.expression() instanceof SqlExpression.Star star) {
        for (Namespace.NamedColumn column : expandStar(star, binder.getScope())) {
          names.add(column.name());
          values.add(column.column());
        }
      } else {
        names.add(OutputNames.getName(item));
        values.add(binder.bind(item.expression()));
      }
      SqlLimits.checkColumnCount(values.size());
    }
    return new SelectList(names, values);
  }

  /** Binds the ORDER BY clause of a set operation or a VALUES list. */
  static Relation sortRelation(
      BindContext context, Relation rows, List<Query.OrderItem> items, Scope outer) {
    Scope scope = outer.nest(Namespace.of(rows.names(), rows.columns()));
    List<OrderKey> keys =
        new SelectList(rows.names(), List.copyOf(rows.columns()))
            .bindOrder(items, new ExpressionBinder(context, scope, "ORDER BY"));
    PlanBuilder builder = new PlanBuilder(context.getPlans(), rows.plan());
    Function<Expression, Column> columns = builder.addColumns(OrderKey.getExpressions(keys));
    return rows.withPlan(builder.getPlan(), OrderKey.toSortKeys(keys, columns));
  }

  List<OrderKey> bindOrder(List<Query.OrderItem> items, ExpressionBinder binder) {
    return items.stream()
        .map(
            item ->
                new OrderKey(
                    bindKey(item.expression(), binder), item.descending(), item.nullsFirst()))
        .toList();
  }

  /** Binds a key of ORDER BY or DISTINCT ON, where an output name hides an input column. */
  Expression bindKey(SqlExpression key, ExpressionBinder binder) {
    return binder.resolveUntyped(
        findItem(key, binder.getClause()).orElseGet(() -> binder.bind(key)));
  }

  /** Binds a key of GROUP BY, where an input column hides an output name. */
  Expression bindGroupingKey(SqlExpression key, ExpressionBinder binder) {
    boolean isInputColumn =
        key instanceof SqlExpression.ColumnName column
            && column.qualifiers().isEmpty()
            && Namespace.findColumn(
                    binder.getScope().namespace().columns(), column.name(), key.position())
                .isPresent();
    return isInputColumn ? binder.bind(key) : bindKey(key, binder);
  }

  private Optional<Expression> findItem(SqlExpression key, String clause) {
    if (key instanceof SqlExpression.Literal literal) {
      return Optional.of(getItem(literal, clause));
    }
    if (!(key instanceof SqlExpression.ColumnName column && column.qualifiers().isEmpty())) {
      return Optional.empty();
    }
    List<Expression> matches =
        IntStream.range(0, names.size())
            .filter(index -> names.get(index).equals(column.name()))
            .mapToObj(values::get)
            .distinct()
            .toList();
    if (matches.size() > 1) {
      throw new SqlException(
          SqlState.AMBIGUOUS_COLUMN,
          "%s \"%s\" is ambiguous".formatted(clause, column.name()),
          key.position());
    }
    return matches.stream().findFirst();
  }

  private Expression getItem(SqlExpression.Literal literal, String clause) {
    if (literal.kind() != LiteralKind.NUMBER || !literal.text().matches("-?\\d{1,9}")) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "non-integer constant in " + clause, literal.position());
    }
    int number = Integer.parseInt(literal.text());
    if (number < 1 || number > values.size()) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "%s position %d is not in select list".formatted(clause, number),
          literal.position());
    }
    return values.get(number - 1);
  }

  private static List<Namespace.NamedColumn> expandStar(SqlExpression.Star star, Scope scope) {
    if (!star.qualifiers().isEmpty()) {
      return scope.resolveTable(star.qualifiers(), star.position());
    }
    if (scope.namespace().equals(Namespace.EMPTY)) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "SELECT * with no tables specified is not valid", star.position());
    }
    return scope.namespace().columns();
  }
}
