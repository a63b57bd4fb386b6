package dev.trivet.sql.binder;

import dev.trivet.columnar.SqlState;
import dev.trivet.expression.ExpressionProperties;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.SqlLimits;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.QueryBody.SelectItem;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.SqlExpression.LiteralKind;
import dev.trivet.sql.binder.BlockCalls.OrderKey;
import dev.trivet.sql.planner.PlanBuilder;
import dev.trivet.sql.planner.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A bound select list, whose items other clauses can refer to by name or by position. */
final class SelectList {
  private final BindContext context;
  private final List<String> names;
  private final List<Expression> values;

  /** The keys so far that are not items of the list. */
  private final List<Expression> hiddenKeys = new ArrayList<>();

  private SelectList(BindContext context, List<String> names, List<? extends Expression> values) {
    this.context = context;
    this.names = names;
    this.values = new ArrayList<>(values);
  }

  List<String> getNames() {
    return names;
  }

  List<Expression> getValues() {
    return values;
  }

  static SelectList bind(BindContext context, List<SelectItem> items, ExpressionBinder binder) {
    List<String> names = new ArrayList<>();
    List<Expression> values = new ArrayList<>();
    for (SelectItem item : items) {
      if (item.expression() instanceof SqlExpression.Star star) {
        for (Namespace.NamedColumn column : expandStar(star, binder.getScope())) {
          names.add(column.name());
          int firstAccessIndex = context.getSettingAccesses().getCount();
          values.add(context.addReference(column.column()));
          context.getSettingAccesses().addTerm(column.column(), binder, firstAccessIndex);
        }
      } else {
        names.add(
            Namespace.resolveName(
                binder.getScope().namespace().columns(), OutputNames.getName(item)));
        values.add(binder.bind(item.expression()));
      }
      SqlLimits.checkColumnCount(values.size());
    }
    return new SelectList(context, names, values);
  }

  /** Binds the ORDER BY clause of a set operation or a VALUES list. */
  static Relation sortRelation(
      BindContext context, Relation rows, List<Query.OrderItem> items, Scope outer) {
    Scope scope = outer.nest(Namespace.of(rows.names(), rows.columns()));
    List<OrderKey> keys =
        new SelectList(context, rows.names(), rows.columns())
            .bindOrder(items, new ExpressionBinder(context, scope, "ORDER BY"));
    PlanBuilder builder = new PlanBuilder(context.getPlans(), rows.plan());
    Function<Expression, Column> columns = builder.addColumns(OrderKey.getExpressions(keys));
    return rows.withPlan(builder.getPlan()).sortByKeys(OrderKey.toSortKeys(keys, columns));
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
    return resolveKey(key, binder, false);
  }

  private Expression resolveKey(
      SqlExpression key, ExpressionBinder binder, boolean hasSeveralSets) {
    int index = findItemIndex(key, binder.getClause()).orElse(-1);
    if (index < 0) {
      Expression bound = binder.resolveUntyped(binder.bind(key));
      Expression match =
          context
              .getMatcher()
              .findMatch(bound, Plans.concatenate(values, hiddenKeys))
              .orElse(bound);
      index = values.indexOf(match);
      if (index < 0) {
        hiddenKeys.add(match);
        return match;
      }
    }
    // Equal items have different values if they are volatile, or if a grouping set has only one.
    // A constant item is NULL in a set that lacks it, but the same constant elsewhere is not.
    Expression value = values.get(index);
    boolean isDuplicate = values.indexOf(value) < index;
    if (hasSeveralSets
        ? isDuplicate || value instanceof Constant
        : isDuplicate && ExpressionProperties.isVolatile(value)) {
      values.set(index, context.getPlans().isolateValue(binder.resolveUntyped(value)));
    }
    return binder.resolveUntyped(values.get(index));
  }

  /** Binds a key of GROUP BY, where an input column hides an output name. */
  Expression bindGroupingKey(SqlExpression key, ExpressionBinder binder, boolean hasSeveralSets) {
    return isInputColumn(key, binder.getScope())
        ? binder.bind(key)
        : resolveKey(key, binder, hasSeveralSets);
  }

  /** Returns what a key of GROUP BY stands for, unless it is invalid or a column of the input. */
  static Optional<SqlExpression> findKeySyntax(
      SqlExpression key, List<SelectItem> items, Scope scope) {
    if (!(key instanceof SqlExpression.Literal || key instanceof SqlExpression.ColumnName)) {
      return Optional.of(key);
    }
    int number = 0;
    for (SelectItem item : items) {
      if (item.expression() instanceof SqlExpression.Star star) {
        number += expandStar(star, scope).size();
        continue;
      }
      number++;
      boolean isNamed =
          key instanceof SqlExpression.ColumnName column
              && column.qualifiers().isEmpty()
              && !isInputColumn(key, scope)
              && column.name().equals(OutputNames.getName(item));
      if (isNamed
          || (key instanceof SqlExpression.Literal literal
              && literal.text().equals(Integer.toString(number)))) {
        return Optional.of(item.expression());
      }
    }
    return Optional.empty();
  }

  private static boolean isInputColumn(SqlExpression key, Scope scope) {
    return key instanceof SqlExpression.ColumnName column
        && column.qualifiers().isEmpty()
        && Namespace.findColumn(scope.namespace().columns(), column.name(), key.position())
            .isPresent();
  }

  private Optional<Integer> findItemIndex(SqlExpression key, String clause) {
    if (key instanceof SqlExpression.Literal literal) {
      return Optional.of(getItemIndex(literal, clause));
    }
    if (!(key instanceof SqlExpression.ColumnName column && column.qualifiers().isEmpty())) {
      return Optional.empty();
    }
    String name = Identifiers.resolveName(column.name(), names::contains);
    List<Integer> matches =
        IntStream.range(0, names.size())
            .filter(index -> names.get(index).equals(name))
            .boxed()
            .toList();
    if (!matches.stream()
        .allMatch(
            index ->
                context.getMatcher().isMatch(values.get(index), values.get(matches.getFirst())))) {
      throw new SqlException(
          SqlState.AMBIGUOUS_COLUMN,
          "%s \"%s\" is ambiguous".formatted(clause, column.name()),
          key.position());
    }
    return matches.stream().findFirst();
  }

  private int getItemIndex(SqlExpression.Literal literal, String clause) {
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
    return number - 1;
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
