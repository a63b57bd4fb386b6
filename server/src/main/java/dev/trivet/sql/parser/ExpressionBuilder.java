package dev.trivet.sql.parser;

import static dev.trivet.sql.parser.Tokens.getPosition;

import dev.trivet.columnar.SqlState;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.SqlLimits;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.SqlExpression.FunctionCall;
import dev.trivet.sql.ast.SqlExpression.Literal;
import dev.trivet.sql.ast.SqlExpression.LiteralKind;
import dev.trivet.sql.ast.SqlExpression.Operation;
import dev.trivet.sql.ast.SqlExpression.Subquery;
import dev.trivet.sql.parser.PostgresParser.ArithmeticContext;
import dev.trivet.sql.parser.PostgresParser.ArrayContext;
import dev.trivet.sql.parser.PostgresParser.AtTimeZoneContext;
import dev.trivet.sql.parser.PostgresParser.BetweenContext;
import dev.trivet.sql.parser.PostgresParser.BinaryOperationContext;
import dev.trivet.sql.parser.PostgresParser.BooleanLiteralContext;
import dev.trivet.sql.parser.PostgresParser.CaseContext;
import dev.trivet.sql.parser.PostgresParser.CastContext;
import dev.trivet.sql.parser.PostgresParser.CollatedContext;
import dev.trivet.sql.parser.PostgresParser.ColumnNameContext;
import dev.trivet.sql.parser.PostgresParser.ComparisonContext;
import dev.trivet.sql.parser.PostgresParser.DefaultValueContext;
import dev.trivet.sql.parser.PostgresParser.DistinctTestContext;
import dev.trivet.sql.parser.PostgresParser.ExistsContext;
import dev.trivet.sql.parser.PostgresParser.ExpressionContext;
import dev.trivet.sql.parser.PostgresParser.ExpressionsContext;
import dev.trivet.sql.parser.PostgresParser.FunctionContext;
import dev.trivet.sql.parser.PostgresParser.InContext;
import dev.trivet.sql.parser.PostgresParser.IntervalLiteralContext;
import dev.trivet.sql.parser.PostgresParser.IsTestContext;
import dev.trivet.sql.parser.PostgresParser.LikeContext;
import dev.trivet.sql.parser.PostgresParser.LogicalContext;
import dev.trivet.sql.parser.PostgresParser.NegationContext;
import dev.trivet.sql.parser.PostgresParser.NullLiteralContext;
import dev.trivet.sql.parser.PostgresParser.NumberContext;
import dev.trivet.sql.parser.PostgresParser.OperatorContext;
import dev.trivet.sql.parser.PostgresParser.ParameterContext;
import dev.trivet.sql.parser.PostgresParser.ParenthesizedContext;
import dev.trivet.sql.parser.PostgresParser.PostfixCastContext;
import dev.trivet.sql.parser.PostgresParser.PredicateContext;
import dev.trivet.sql.parser.PostgresParser.PredicatedContext;
import dev.trivet.sql.parser.PostgresParser.PrefixOperationContext;
import dev.trivet.sql.parser.PostgresParser.PrimaryContext;
import dev.trivet.sql.parser.PostgresParser.PrimaryValueContext;
import dev.trivet.sql.parser.PostgresParser.QuantifiedComparisonContext;
import dev.trivet.sql.parser.PostgresParser.QuantifiedOperationContext;
import dev.trivet.sql.parser.PostgresParser.QuantifiedSourceContext;
import dev.trivet.sql.parser.PostgresParser.QueryContext;
import dev.trivet.sql.parser.PostgresParser.RowContext;
import dev.trivet.sql.parser.PostgresParser.SignedContext;
import dev.trivet.sql.parser.PostgresParser.SpecialContext;
import dev.trivet.sql.parser.PostgresParser.StringLiteralContext;
import dev.trivet.sql.parser.PostgresParser.SubqueryContext;
import dev.trivet.sql.parser.PostgresParser.TypedLiteralContext;
import dev.trivet.sql.parser.PostgresParser.ValueContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Converts scalar expressions. */
final class ExpressionBuilder {
  private final QueryBuilder queries;
  private final Collations collations = new Collations();
  private int depth;

  ExpressionBuilder(QueryBuilder queries) {
    this.queries = queries;
  }

  List<SqlExpression> buildAll(@Nullable ExpressionsContext list) {
    return list == null ? List.of() : buildAll(list.expression());
  }

  List<SqlExpression> buildAll(List<? extends ParserRuleContext> list) {
    return list.stream().map(this::build).toList();
  }

  @Nullable SqlExpression buildOptional(@Nullable ExpressionContext context) {
    return context == null ? null : build(context);
  }

  /** Converts an {@code expression} or a {@code value} of the grammar. */
  SqlExpression build(ParserRuleContext context) {
    if (context instanceof PredicatedContext plain && plain.predicate() == null) {
      return build(plain.value());
    }
    // The parser reads a chain of operators in a loop, so only here is its depth known.
    SqlLimits.checkNestingDepth(++depth, getPosition(context));
    SqlExpression expression =
        context instanceof ValueContext value ? buildValue(value) : buildCondition(context);
    depth--;
    return collations.inheritCollation(expression);
  }

  private SqlExpression buildCondition(ParserRuleContext context) {
    int position = getPosition(context);
    return switch (context) {
      case PredicatedContext test -> buildPredicate(build(test.value()), test.predicate());
      case QuantifiedComparisonContext comparison ->
          buildQuantified(
              build(comparison.expression()),
              getSymbol(comparison.comparisonOperator()),
              comparison.quantifiedSource());
      case ComparisonContext comparison -> {
        Token operator = comparison.comparisonOperator().getStart();
        if (comparison.expression(0) instanceof ComparisonContext) {
          throw Tokens.createSyntaxError(operator);
        }
        yield new Operation(
            getSymbol(comparison.comparisonOperator()),
            buildAll(comparison.expression()),
            getPosition(operator));
      }
      case DistinctTestContext test ->
          negateIf(
              test.not == null,
              new Operation("is_not_distinct_from", buildAll(test.expression()), position));
      case IsTestContext test ->
          new SqlExpression.IsTest(
              build(test.expression()),
              test.test == null ? "NULL" : test.test.getText().toUpperCase(Locale.ROOT),
              test.not != null,
              position);
      case NegationContext negation -> applyPrefix("not", build(negation.expression()));
      default -> buildConnective((LogicalContext) context);
    };
  }

  /** A chain of one connective becomes one node, so that its length is not limited. */
  private SqlExpression buildConnective(LogicalContext context) {
    List<ExpressionContext> operands = new ArrayList<>();
    ExpressionContext left = context;
    while (left instanceof LogicalContext logical
        && logical.connective.getType() == context.connective.getType()) {
      operands.add(logical.expression(1));
      left = logical.expression(0);
    }
    operands.add(left);
    return new SqlExpression.Connective(
        Tokens.getKeyword(context.connective).equals("and"),
        buildAll(operands.reversed()),
        getPosition(context));
  }

  private SqlExpression buildPredicate(SqlExpression operand, PredicateContext predicate) {
    int position = getPosition(predicate);
    return switch (predicate) {
      case BetweenContext between ->
          negateIf(
              between.not != null,
              new SqlExpression.Between(
                  operand,
                  build(between.value(0)),
                  build(between.value(1)),
                  between.symmetric != null,
                  position));
      case InContext in ->
          negateIf(
              in.not != null,
              in.query() == null
                  ? new SqlExpression.InValues(operand, buildAll(in.expressions()), position)
                  : new SqlExpression.Quantified(
                      operand, "=", false, buildSubquery(in.query()), position));
      default -> buildLike(operand, (LikeContext) predicate);
    };
  }

  private SqlExpression buildLike(SqlExpression operand, LikeContext like) {
    String kind = Tokens.getKeyword(like.kind);
    if (like.quantifiedSource() != null) {
      if (kind.equals("similar")) {
        throw Tokens.createSyntaxError(like.quantifiedSource().getStart());
      }
      String symbol = (like.not == null ? "" : "!") + (kind.equals("like") ? "~~" : "~~*");
      return buildQuantified(operand, symbol, like.quantifiedSource());
    }
    List<SqlExpression> operands = new ArrayList<>(List.of(operand));
    operands.addAll(buildAll(like.value()));
    String function = kind.equals("similar") ? "similar_to" : kind;
    return negateIf(
        like.not != null,
        collations.inheritCollation(new Operation(function, operands, getPosition(like))));
  }

  private SqlExpression buildQuantified(
      SqlExpression operand, String operator, QuantifiedSourceContext source) {
    return new SqlExpression.Quantified(
        operand,
        operator,
        source.all != null,
        source.query() == null ? build(source.expression()) : buildSubquery(source.query()),
        getPosition(source));
  }

  private SqlExpression buildValue(ValueContext context) {
    int position = getPosition(context);
    return switch (context) {
      case PrimaryValueContext primary -> buildPrimary(primary.primary());
      case PostfixCastContext cast ->
          TypeBuilder.buildCast(build(cast.value()), cast.typeName(), position);
      case SignedContext signed ->
          applySign(signed.sign.getText(), build(signed.value()), position);
      case CollatedContext collated ->
          collations.setCollation(build(collated.value()), collated.collation());
      case AtTimeZoneContext zoned ->
          FunctionCall.of("timezone", buildAll(zoned.value().reversed()), position);
      case ArithmeticContext arithmetic ->
          new Operation(
              arithmetic.symbol.getText(),
              buildAll(arithmetic.value()),
              getPosition(arithmetic.symbol));
      case QuantifiedOperationContext operation ->
          buildQuantified(
              build(operation.value()),
              getSymbol(operation.operator()),
              operation.quantifiedSource());
      case PrefixOperationContext operation ->
          new Operation(
              operation.OPERATOR().getText(), List.of(build(operation.value())), position);
      case BinaryOperationContext operation ->
          new Operation(
              getSymbol(operation.operator()),
              buildAll(operation.value()),
              getPosition(operation.operator()));
      default ->
          FunctionCall.of(
              "array_subscript",
              buildAll(context.getRuleContexts(ParserRuleContext.class)),
              position);
    };
  }

  /** The sign is part of a number, so that -2147483648 is an INTEGER. */
  private static SqlExpression applySign(String sign, SqlExpression operand, int position) {
    if (sign.equals("-")
        && operand instanceof Literal(LiteralKind kind, String text, _)
        && kind == LiteralKind.NUMBER) {
      return new Literal(kind, text.startsWith("-") ? text.substring(1) : "-" + text, position);
    }
    return new Operation(sign, List.of(operand), position);
  }

  private SqlExpression buildPrimary(PrimaryContext context) {
    int position = getPosition(context);
    return switch (context) {
      case NumberContext _ ->
          new Literal(LiteralKind.NUMBER, context.getStart().getText(), position);
      case StringLiteralContext literal ->
          new Literal(LiteralKind.STRING, StringLiterals.decode(literal.string()), position);
      case ColumnNameContext column -> buildColumnName(column);
      case BooleanLiteralContext _ ->
          new Literal(LiteralKind.BOOLEAN, Tokens.getKeyword(context.getStart()), position);
      case NullLiteralContext _ -> new Literal(LiteralKind.NULL, "", position);
      case DefaultValueContext _ -> new SqlExpression.DefaultValue(position);
      case ParameterContext _ -> buildParameter(context.getText(), position);
      case IntervalLiteralContext literal -> TypeBuilder.buildInterval(literal);
      case TypedLiteralContext literal -> TypeBuilder.buildLiteral(literal);
      case SubqueryContext subquery -> buildSubquery(subquery.query());
      case ParenthesizedContext list -> {
        if (list.field != null) {
          yield SqlExpression.FunctionCall.of(
              SqlExpression.FIELD_SELECTION,
              List.of(
                  build(list.expressions().expression(0)),
                  new SqlExpression.Literal(
                      SqlExpression.LiteralKind.STRING, Tokens.getName(list.field), position)),
              position);
        }
        List<SqlExpression> fields = buildAll(list.expressions());
        yield fields.size() == 1 ? fields.getFirst() : new SqlExpression.Row(fields, position);
      }
      case RowContext row -> new SqlExpression.Row(buildAll(row.expressions()), position);
      case ExistsContext exists ->
          new SqlExpression.Exists(queries.buildQuery(exists.query()), position);
      case ArrayContext array ->
          array.query() == null
              ? new SqlExpression.ArrayValue(buildAll(array.expressions()), position)
              : new SqlExpression.ArraySubquery(queries.buildQuery(array.query()), position);
      case CaseContext choice ->
          new SqlExpression.CaseWhen(
              buildOptional(choice.operand),
              buildAll(choice.conditions),
              buildAll(choice.results),
              buildOptional(choice.otherwise),
              position);
      case CastContext cast ->
          TypeBuilder.buildCast(build(cast.expression()), cast.typeName(), position);
      case SpecialContext special ->
          new CallBuilder(this, queries).buildSpecialCall(special.specialCall());
      default -> new CallBuilder(this, queries).buildCall((FunctionContext) context);
    };
  }

  private static SqlExpression buildColumnName(ColumnNameContext column) {
    List<String> parts = Tokens.getNameParts(column);
    return column.star != null
        ? new SqlExpression.Star(parts, getPosition(column))
        : new SqlExpression.ColumnName(
            parts.subList(0, parts.size() - 1), parts.getLast(), getPosition(column));
  }

  private static SqlExpression buildParameter(String text, int position) {
    int number = text.length() > 9 ? 0 : Integer.parseInt(text.substring(1));
    if (number < 1 || number > SqlLimits.MAX_PARAMETER_COUNT) {
      throw new SqlException(
          SqlState.UNDEFINED_PARAMETER, "there is no parameter " + text, position);
    }
    return new SqlExpression.Parameter(number, position);
  }

  private Subquery buildSubquery(QueryContext query) {
    return new Subquery(queries.buildQuery(query), getPosition(query));
  }

  private static String getSymbol(ParserRuleContext operator) {
    String symbol =
        operator instanceof OperatorContext qualified && qualified.operatorSymbol() != null
            ? qualified.operatorSymbol().getText()
            : operator.getText();
    if (symbol.equals("=>") || symbol.equals(":=")) {
      throw SqlException.unsupported("a named argument", getPosition(operator));
    }
    return symbol.equals("!=") ? "<>" : symbol;
  }

  private static SqlExpression negateIf(boolean negated, SqlExpression operand) {
    return negated ? applyPrefix(Operation.INFIX_NOT, operand) : operand;
  }

  private static SqlExpression applyPrefix(String operator, SqlExpression operand) {
    return new Operation(operator, List.of(operand), operand.position());
  }
}
