package dev.trivet.sql.parser;

import static dev.trivet.sql.parser.Tokens.getName;
import static dev.trivet.sql.parser.Tokens.getPosition;

import dev.trivet.columnar.SqlState;
import dev.trivet.expression.function.FunctionRegistry;
import dev.trivet.expression.value.CharacterType;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.SqlExpression.FunctionCall;
import dev.trivet.sql.ast.SqlExpression.Literal;
import dev.trivet.sql.ast.SqlExpression.LiteralKind;
import dev.trivet.sql.ast.WindowDefinition;
import dev.trivet.sql.parser.PostgresParser.ExtractContext;
import dev.trivet.sql.parser.PostgresParser.FunctionCallContext;
import dev.trivet.sql.parser.PostgresParser.FunctionContext;
import dev.trivet.sql.parser.PostgresParser.GroupingContext;
import dev.trivet.sql.parser.PostgresParser.IdentifierContext;
import dev.trivet.sql.parser.PostgresParser.OverlayContext;
import dev.trivet.sql.parser.PostgresParser.PositionContext;
import dev.trivet.sql.parser.PostgresParser.SessionValueContext;
import dev.trivet.sql.parser.PostgresParser.SimilarSubstringContext;
import dev.trivet.sql.parser.PostgresParser.SpecialCallContext;
import dev.trivet.sql.parser.PostgresParser.SubstringContext;
import dev.trivet.sql.parser.PostgresParser.TrimContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts function calls, including those whose arguments are separated by keywords. */
final class CallBuilder {
  private static final Set<String> FUNCTION_SCHEMAS = Set.of("pg_catalog", "information_schema");

  /** The names under which the binder receives other syntax than a call. */
  private static final Set<String> SYNTAX_FUNCTIONS =
      Set.of("ilike", "is_not_distinct_from", "not", SqlExpression.FIELD_SELECTION);

  private static final Pattern OPERATOR_NAME = Pattern.compile("\\p{Punct}+");

  private final ExpressionBuilder expressions;
  private final QueryBuilder queries;

  CallBuilder(ExpressionBuilder expressions, QueryBuilder queries) {
    this.expressions = expressions;
    this.queries = queries;
  }

  FunctionCall buildPlainCall(FunctionCallContext call) {
    return new FunctionCall(
        getFunctionName(call),
        expressions.buildAll(call.expressions()),
        call.star != null,
        call.quantifier() != null && call.quantifier().all == null,
        queries.buildOrder(call.orderBy()),
        false,
        null,
        null,
        getPosition(call));
  }

  FunctionCall buildCall(FunctionContext function) {
    FunctionCall call = buildPlainCall(function.functionCall());
    boolean withinGroup = function.orderBy() != null;
    if (withinGroup && (call.distinct() || !call.order().isEmpty())) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "cannot use DISTINCT or a second ORDER BY with WITHIN GROUP",
          call.position());
    }
    return new FunctionCall(
        call.name(),
        call.arguments(),
        call.star(),
        call.distinct(),
        withinGroup ? queries.buildOrder(function.orderBy()) : call.order(),
        withinGroup,
        expressions.buildOptional(function.expression()),
        buildOverClause(function),
        call.position());
  }

  FunctionCall buildSpecialCall(SpecialCallContext context) {
    String name = Tokens.getKeyword(context.getStart());
    List<SqlExpression> arguments =
        switch (context) {
          case ExtractContext extract ->
              List.of(buildField(extract), expressions.build(extract.expression()));
          case PositionContext position -> expressions.buildAll(position.value().reversed());
          case SubstringContext substring -> buildSubstringArguments(substring);
          case SimilarSubstringContext substring -> expressions.buildAll(substring.value());
          case OverlayContext overlay -> expressions.buildAll(overlay.expression());
          case TrimContext trim -> {
            name = getTrimFunction(trim);
            List<SqlExpression> list = new ArrayList<>(expressions.buildAll(trim.first));
            if (trim.source != null) {
              list.addFirst(expressions.build(trim.source));
            }
            yield list;
          }
          case GroupingContext grouping -> expressions.buildAll(grouping.expressions());
          default -> {
            if (((SessionValueContext) context).NUMBER() != null) {
              throw SqlException.unsupported(name + " with a precision", getPosition(context));
            }
            yield List.of();
          }
        };
    return FunctionCall.of(name, arguments, getPosition(context));
  }

  /**
   * A name in a schema without functions keeps its schema, and an internal name gets one, so that
   * the binder finds no match.
   */
  private static String getFunctionName(FunctionCallContext call) {
    String schema = call.schema == null ? "pg_catalog" : getName(call.schema);
    String name = call.schema == null ? getName(call.functionName()) : getName(call.label());
    boolean isInternal =
        FunctionRegistry.INTERNAL_NAMES.contains(name)
            || !CharacterType.getBaseFunction(name).equals(name)
            || SYNTAX_FUNCTIONS.contains(name)
            || OPERATOR_NAME.matcher(name).matches();
    return FUNCTION_SCHEMAS.contains(schema) && !isInternal ? name : schema + "." + name;
  }

  private @Nullable WindowDefinition buildOverClause(FunctionContext function) {
    IdentifierContext name = function.identifier();
    if (name != null) {
      return new WindowDefinition(
          getName(name), true, List.of(), List.of(), null, getPosition(name));
    }
    return function.window() == null ? null : queries.buildWindow(function.window());
  }

  private static SqlExpression buildField(ExtractContext extract) {
    String field =
        extract.label() == null
            ? StringLiterals.decode(extract.string())
            : getName(extract.label());
    return new Literal(LiteralKind.STRING, field, getPosition(extract));
  }

  private List<SqlExpression> buildSubstringArguments(SubstringContext substring) {
    List<SqlExpression> arguments = new ArrayList<>(expressions.buildAll(substring.expressions()));
    if (substring.from != null) {
      arguments.add(expressions.build(substring.from));
    } else if (substring.length != null) {
      arguments.add(new Literal(LiteralKind.NUMBER, "1", getPosition(substring)));
    }
    if (substring.length != null) {
      arguments.add(expressions.build(substring.length));
    }
    return arguments;
  }

  private static String getTrimFunction(TrimContext trim) {
    return switch (trim.side == null ? "both" : Tokens.getKeyword(trim.side)) {
      case "leading" -> "ltrim";
      case "trailing" -> "rtrim";
      default -> "btrim";
    };
  }
}
