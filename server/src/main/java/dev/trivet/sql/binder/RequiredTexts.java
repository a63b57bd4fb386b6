package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.sql.ast.SqlExpression;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The values to which {@code where} restricts the text columns of its query's only table. */
record RequiredTexts(BindContext context, @Nullable SqlExpression where) {
  /** A comparison of these with a text column is bytewise. */
  private static final Set<DataType.Kind> TEXT_KINDS =
      Set.of(DataType.Kind.TEXT, DataType.Kind.VARCHAR, DataType.Kind.UNKNOWN);

  /** Returns the literal or parameter of a conjunct {@code columnName = value}, if there is one. */
  Optional<String> findText(String columnName) {
    return where == null || !context.needsVirtualRows()
        ? Optional.empty()
        : findText(where, columnName);
  }

  private Optional<String> findText(SqlExpression condition, String columnName) {
    return switch (condition) {
      case SqlExpression.Connective and when and.conjunction() ->
          and.operands().stream().flatMap(term -> findText(term, columnName).stream()).findFirst();
      case SqlExpression.Operation(String operator, List<SqlExpression> operands, _)
          when operator.equals("=")
              && operands.size() == 2
              && operands.getFirst() instanceof SqlExpression.ColumnName column
              && column.qualifiers().isEmpty()
              && column.name().equals(columnName) ->
          bindText(operands.getLast());
      default -> Optional.empty();
    };
  }

  private Optional<String> bindText(SqlExpression value) {
    return (value instanceof SqlExpression.Literal || value instanceof SqlExpression.Parameter)
            && new ExpressionBinder(context, Scope.EMPTY, "WHERE").bind(value)
                instanceof Constant constant
            && TEXT_KINDS.contains(constant.type().kind())
        ? Optional.ofNullable(constant.bytesValue()).map(Object::toString)
        : Optional.empty();
  }
}
