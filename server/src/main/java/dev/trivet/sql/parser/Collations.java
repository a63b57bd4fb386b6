package dev.trivet.sql.parser;

import static dev.trivet.sql.parser.Tokens.getName;
import static dev.trivet.sql.parser.Tokens.getPosition;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.function.FunctionRegistry;
import dev.trivet.expression.function.Overload;
import dev.trivet.expression.value.CharacterType;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.SqlExpression.CaseWhen;
import dev.trivet.sql.ast.SqlExpression.FunctionCall;
import dev.trivet.sql.ast.SqlExpression.Operation;
import dev.trivet.sql.ast.SqlExpression.Quantified;
import dev.trivet.sql.ast.SqlExpression.TypeCast;
import dev.trivet.sql.parser.PostgresParser.CollationContext;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Applies COLLATE clauses. All supported collations sort by code point, so a clause only selects
 * the {@link CharacterType} of the calls that enclose it.
 */
final class Collations {
  private static final Set<String> MATCH_OPERATORS = Set.of("~~*", "!~~*", "!~", "!~*");
  private static final Set<String> STRING_TYPES = Set.of("text", "varchar", "bpchar", "name");

  /** The expressions that have a COLLATE clause, or have inherited an ASCII collation. */
  private final IdentityHashMap<SqlExpression, CharacterType> types = new IdentityHashMap<>();

  static CharacterType parseCollation(CollationContext collation) {
    String name = getName(collation.name);
    return switch (name) {
      case "C", "POSIX", "ucs_basic" -> CharacterType.ASCII;
      case "default", "pg_c_utf8" -> CharacterType.UNICODE;
      default ->
          throw SqlException.unsupported("collation \"" + name + "\"", getPosition(collation));
    };
  }

  /** Records the collation of {@code value}, and returns that. */
  SqlExpression setCollation(SqlExpression value, CollationContext collation) {
    types.put(value, parseCollation(collation));
    return value;
  }

  /** Returns {@code expression} under the collation of its operands, which a string inherits. */
  SqlExpression inheritCollation(SqlExpression expression) {
    if (types.isEmpty()
        || types.containsKey(expression)
        || listOperands(expression).stream()
            .noneMatch(operand -> types.get(operand) == CharacterType.ASCII)) {
      return expression;
    }
    SqlExpression variant =
        switch (expression) {
          case Operation(String operator, List<SqlExpression> operands, int position) ->
              new Operation(getAsciiVariant(operator), operands, position);
          case Quantified test ->
              new Quantified(
                  test.operand(),
                  getAsciiVariant(test.operator()),
                  test.all(),
                  test.source(),
                  test.position());
          case FunctionCall call -> call.withName(getAsciiVariant(call.name()));
          default -> expression;
        };
    if (mayBeString(expression)) {
      types.put(variant, CharacterType.ASCII);
    }
    return variant;
  }

  /** Only a string has a collation to pass on. {@code expression} has a string operand. */
  private static boolean mayBeString(SqlExpression expression) {
    return switch (expression) {
      case Operation operation -> operation.operator().equals("||");
      case Quantified _ -> false;
      case TypeCast cast -> STRING_TYPES.contains(cast.type().name());
      case FunctionCall call -> mayReturnString(call.name());
      default -> true;
    };
  }

  /** Aggregates, window functions and conditional forms have no overloads in the registry. */
  private static boolean mayReturnString(String function) {
    List<Overload> overloads = FunctionRegistry.getOverloads(function);
    return overloads.isEmpty()
        ? !function.equals("count")
        : overloads.stream()
            .map(Collations::getResultType)
            .anyMatch(type -> type.isString() || type.equals(DataType.UNKNOWN));
  }

  private static DataType getResultType(Overload overload) {
    List<Expression> arguments =
        overload.parameters().stream().<Expression>map(Constant::ofNull).toList();
    return overload.resultType().apply(arguments);
  }

  private static String getAsciiVariant(String function) {
    return MATCH_OPERATORS.contains(function) || FunctionRegistry.dependsOnCharacterType(function)
        ? CharacterType.ASCII.qualifyFunction(function)
        : function;
  }

  private static List<SqlExpression> listOperands(SqlExpression expression) {
    return switch (expression) {
      case Operation operation -> operation.operands();
      case Quantified test -> List.of(test.operand(), test.source());
      case FunctionCall call -> call.arguments();
      case TypeCast cast -> List.of(cast.operand());
      case SqlExpression.ArrayValue array -> array.elements();
      case CaseWhen choice ->
          Stream.concat(choice.results().stream(), Stream.ofNullable(choice.otherwise())).toList();
      default -> List.of();
    };
  }
}
