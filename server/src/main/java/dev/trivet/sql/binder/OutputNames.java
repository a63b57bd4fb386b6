package dev.trivet.sql.binder;

import dev.trivet.columnar.SqlState;
import dev.trivet.expression.datetime.IntervalQualifier;
import dev.trivet.expression.value.CharacterType;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.QueryBody;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.planner.Plans;
import java.util.List;
import java.util.Optional;

/** Names output columns as PostgreSQL does. */
final class OutputNames {
  private static final String UNNAMED = "?column?";

  private OutputNames() {}

  static String getName(QueryBody.SelectItem item) {
    if (item.alias() != null) {
      return item.alias();
    }
    return findName(item.expression())
        .orElseGet(
            () ->
                switch (item.expression()) {
                  case SqlExpression.TypeCast cast -> cast.type().name();
                  case SqlExpression.CaseWhen _ -> "case";
                  default -> UNNAMED;
                });
  }

  /** Returns {@code names} with its first entries replaced by {@code aliases}. */
  static List<String> applyAliases(
      List<String> names, List<String> aliases, String table, int position) {
    if (aliases.size() > names.size()) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "table \"%s\" has %d columns available but %d columns specified"
              .formatted(table, names.size(), aliases.size()),
          position);
    }
    return Plans.concatenate(
        aliases.stream().map(Identifiers::truncateName).toList(),
        names.subList(aliases.size(), names.size()));
  }

  /** Finds the name of a column or function, which takes precedence over that of a cast or CASE. */
  private static Optional<String> findName(SqlExpression expression) {
    return switch (expression) {
      case SqlExpression.ColumnName column -> Optional.of(column.name());
      case SqlExpression.FunctionCall call when call.name().equals(IntervalQualifier.FUNCTION) ->
          call.arguments().stream().findFirst().flatMap(OutputNames::findName);
      case SqlExpression.FunctionCall call when call.name().equals("array_subscript") ->
          call.arguments().stream().findFirst().flatMap(OutputNames::findName);
      case SqlExpression.ArrayValue _, SqlExpression.ArraySubquery _ -> Optional.of("array");
      case SqlExpression.FunctionCall call ->
          Optional.of(CharacterType.getBaseFunction(call.name()));
      case SqlExpression.TypeCast cast -> findName(cast.operand());
      case SqlExpression.CaseWhen choice ->
          Optional.ofNullable(choice.otherwise()).flatMap(OutputNames::findName);
      case SqlExpression.Exists _ -> Optional.of("exists");
      case SqlExpression.Subquery subquery -> Optional.of(getFirstName(subquery.query()));
      default -> Optional.empty();
    };
  }

  private static String getFirstName(QueryBody body) {
    return switch (body) {
      case Query query -> getFirstName(query.body());
      case QueryBody.SetOperation operation -> getFirstName(operation.operands().getFirst());
      case QueryBody.ValueRows _ -> "column1";
      case QueryBody.SelectBlock block ->
          block.items().isEmpty() ? UNNAMED : getName(block.items().getFirst());
    };
  }
}
