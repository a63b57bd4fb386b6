package dev.trivet.sql.binder;

import dev.trivet.catalog.Table;
import dev.trivet.catalog.TableConstraints.ColumnDefault;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.Casts;
import dev.trivet.expression.ConstantFolder;
import dev.trivet.expression.ExpressionProperties;
import dev.trivet.expression.text.TextFormat;
import dev.trivet.expression.value.Constants;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.parser.SqlParser;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Binds the defaults of one table's columns. */
final class DefaultBinder {
  /** Every coordinator keeps all defaults in memory. */
  private static final int MAX_TEXT_LENGTH = 16_384;

  private final BindContext context;
  private final Table table;
  private final Map<Integer, Expression> valuesByColumn = new HashMap<>();
  private final Set<Integer> checkedIndexes = new HashSet<>();

  DefaultBinder(BindContext context, Table table) {
    this.context = context;
    this.table = table;
  }

  /** Returns the default in the column's type, which is NULL unless the column has one. */
  Expression bindColumn(int columnIndex) {
    ColumnLayout column = table.layout().columns().get(columnIndex);
    ColumnDefault stored = table.getConstraints().defaults().get(column.name());
    return stored == null
        ? Constant.ofNull(column.type())
        : valuesByColumn.computeIfAbsent(columnIndex, _ -> bindDefault(context, stored, column));
  }

  /**
   * Like {@link #bindColumn}, for a statement that assigns the default. As in PostgreSQL, an
   * immutable default that fails raises its error even if the statement writes no row.
   */
  Expression bindAssignedColumn(int columnIndex) {
    Expression value = bindColumn(columnIndex);
    if (context.needsVirtualRows()
        && ExpressionProperties.canFail(value)
        && !ExpressionProperties.isVolatile(value)
        && checkedIndexes.add(columnIndex)) {
      BindContext binding = context.createRebinding(false);
      binding.getTyping().enableFoldingMarkers();
      if (FoldingMarkers.isImmutable(new DefaultBinder(binding, table).bindColumn(columnIndex))) {
        Constant _ = ConstantFolder.evaluate(value);
      }
    }
    return value;
  }

  /** Checks the default {@code sql}, and returns what the catalog stores: nothing for NULL. */
  static Optional<ColumnDefault> defineDefault(
      BindContext context, String sql, ColumnLayout column) {
    if (sql.length() > MAX_TEXT_LENGTH) {
      throw new TrivetException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the default of column \"%s\" exceeds the limit of %d characters"
              .formatted(column.name(), MAX_TEXT_LENGTH));
    }
    String text = sql;
    if (SqlParser.parseExpression(sql) instanceof SqlExpression.Literal literal) {
      if (literal.kind() == SqlExpression.LiteralKind.NULL) {
        return Optional.empty();
      }
      text =
          switch (literal.kind()) {
            case STRING ->
                formatTypedLiteral(
                    literal.text(), column.type(), context.getSession().getTimeZone());
            case NUMBER, BOOLEAN, NULL -> literal.text();
          };
    }
    ColumnDefault stored = new ColumnDefault(text, context.getSession().getTimeZone().getId());
    Expression _ = bindDefault(context, stored, column);
    return Optional.of(stored);
  }

  static Expression bindDefault(BindContext context, ColumnDefault stored, ColumnLayout column) {
    try {
      Expression value =
          Casts.parseLiteralsIn(
              ZoneId.of(stored.timeZone()),
              () ->
                  new ExpressionBinder(context, Scope.EMPTY, "DEFAULT expressions")
                      .bind(SqlParser.parseExpression(stored.sql())));
      if (!Expressions.findColumns(value).isEmpty()) {
        throw SqlException.unsupported("a default that needs a query", 0);
      }
      return context.getTyping().castForAssignment(value, column.type(), column.name());
    } catch (SqlException error) {
      // The error's position is in the stored text, and not in the client's.
      throw new SqlException(
          error.getSqlState(),
          "%s (in the default of column \"%s\")".formatted(error.getMessage(), column.name()),
          0);
    }
  }

  /** As in PostgreSQL, a string gets its value and type once, whatever the column becomes later. */
  private static String formatTypedLiteral(String text, DataType columnType, ZoneId zone) {
    DataType type =
        columnType.kind() == DataType.Kind.DECIMAL
            ? DataType.NUMERIC
            : columnType.withoutModifiers();
    TextFormat format = new TextFormat(type, zone);
    String value =
        type.isString() ? text : format.format(Constants.toVector(format.parse(text)), 0);
    return "'%s'::%s"
        .formatted(value.replace("'", "''"), type.kind() == DataType.Kind.CHAR ? "bpchar" : type);
  }
}
