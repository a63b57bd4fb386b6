package dev.trivet.sql.parser;

import static dev.trivet.sql.parser.Tokens.getName;
import static dev.trivet.sql.parser.Tokens.getPosition;

import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.datetime.IntervalQualifier;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.SqlExpression.FunctionCall;
import dev.trivet.sql.ast.SqlExpression.Literal;
import dev.trivet.sql.ast.SqlExpression.LiteralKind;
import dev.trivet.sql.ast.SqlExpression.TypeCast;
import dev.trivet.sql.ast.TypeName;
import dev.trivet.sql.parser.PostgresParser.BaseTypeContext;
import dev.trivet.sql.parser.PostgresParser.CharacterTypeContext;
import dev.trivet.sql.parser.PostgresParser.DoubleTypeContext;
import dev.trivet.sql.parser.PostgresParser.IntervalLiteralContext;
import dev.trivet.sql.parser.PostgresParser.IntervalQualifierContext;
import dev.trivet.sql.parser.PostgresParser.IntervalTypeContext;
import dev.trivet.sql.parser.PostgresParser.NamedTypeContext;
import dev.trivet.sql.parser.PostgresParser.TimeTypeContext;
import dev.trivet.sql.parser.PostgresParser.TypeModifiersContext;
import dev.trivet.sql.parser.PostgresParser.TypeNameContext;
import dev.trivet.sql.parser.PostgresParser.TypedLiteralContext;
import java.util.List;
import java.util.Map;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;

/** Converts type names and typed literals. */
final class TypeBuilder {
  private static final Map<String, String> INTERNAL_NAMES =
      Map.of(
          "smallint", "int2",
          "int", "int4",
          "integer", "int4",
          "bigint", "int8",
          "real", "float4",
          "dec", "numeric",
          "decimal", "numeric",
          "boolean", "bool");

  private TypeBuilder() {}

  static TypeName build(TypeNameContext type) {
    IntervalQualifier qualifier = findQualifier(type.baseType());
    if (qualifier != null && qualifier.canChangeValue()) {
      throw SqlException.unsupported(
          "an interval field qualifier or precision on a column or an array", getPosition(type));
    }
    TypeName base = buildBase(type.baseType(), List.of(1));
    return new TypeName(base.name(), base.modifiers(), type.array != null, base.position());
  }

  static SqlExpression buildCast(SqlExpression operand, TypeNameContext type, int position) {
    IntervalQualifier qualifier = findQualifier(type.baseType());
    return qualifier == null || type.array != null
        ? new TypeCast(operand, build(type), position)
        : castToInterval(operand, qualifier, position);
  }

  static SqlExpression buildLiteral(TypedLiteralContext literal) {
    int position = getPosition(literal);
    Literal text =
        new Literal(LiteralKind.STRING, StringLiterals.decode(literal.string()), position);
    IntervalQualifier qualifier = findQualifier(literal.baseType());
    return qualifier == null
        ? new TypeCast(text, buildBase(literal.baseType(), List.of()), position)
        : castToInterval(text, qualifier, position);
  }

  static SqlExpression buildInterval(IntervalLiteralContext literal) {
    int position = getPosition(literal);
    return castToInterval(
        new Literal(LiteralKind.STRING, StringLiterals.decode(literal.string()), position),
        literal.intervalQualifier() == null ? null : buildQualifier(literal.intervalQualifier()),
        position);
  }

  /** A qualifier determines the units of a string literal, but only truncates any other operand. */
  private static SqlExpression castToInterval(
      SqlExpression operand, @Nullable IntervalQualifier qualifier, int position) {
    TypeName type = TypeName.of("interval", position);
    TypeCast cast = new TypeCast(operand, type, position);
    if (qualifier == null) {
      return cast;
    }
    if (operand instanceof Literal(LiteralKind kind, String text, int textPosition)
        && kind == LiteralKind.STRING) {
      try {
        cast =
            new TypeCast(
                new Literal(kind, qualifier.normalizeLiteral(text), textPosition), type, position);
      } catch (TrivetException error) {
        throw new SqlException(error.getSqlState(), error.getMessage(), textPosition);
      }
    }
    if (!qualifier.canChangeValue()) {
      return cast;
    }
    List<SqlExpression> arguments =
        List.of(
            cast,
            new Literal(LiteralKind.STRING, qualifier.fields(), position),
            new Literal(LiteralKind.NUMBER, Integer.toString(qualifier.precision()), position));
    return new TypeCast(
        FunctionCall.of(IntervalQualifier.FUNCTION, arguments, position), type, position);
  }

  private static @Nullable IntervalQualifier findQualifier(BaseTypeContext type) {
    if (!(type instanceof IntervalTypeContext interval) || type.getChildCount() == 1) {
      return null;
    }
    return interval.intervalQualifier() == null
        ? new IntervalQualifier("second", getPrecision(interval.NUMBER()))
        : buildQualifier(interval.intervalQualifier());
  }

  private static IntervalQualifier buildQualifier(IntervalQualifierContext qualifier) {
    String prefix = qualifier.first == null ? "" : Tokens.getKeyword(qualifier.first) + " to ";
    return new IntervalQualifier(
        prefix + Tokens.getKeyword(qualifier.last), getPrecision(qualifier.NUMBER()));
  }

  private static int getPrecision(@Nullable TerminalNode number) {
    return number == null ? IntervalQualifier.MAX_PRECISION : Tokens.getInteger(number);
  }

  /** {@code characterModifiers} applies to CHAR without a length. */
  private static TypeName buildBase(BaseTypeContext type, List<Integer> characterModifiers) {
    List<Integer> modifiers = getModifiers(type.getRuleContext(TypeModifiersContext.class, 0));
    String name =
        switch (type) {
          case DoubleTypeContext _ -> "float8";
          case CharacterTypeContext character -> character.varying == null ? "bpchar" : "varchar";
          case TimeTypeContext time ->
              Tokens.getKeyword(time.name) + (time.withZone == null ? "" : "tz");
          case NamedTypeContext named ->
              getName(named.label() == null ? named.functionName() : named.label());
          default -> "interval";
        };
    if (type instanceof CharacterTypeContext && name.equals("bpchar") && modifiers.isEmpty()) {
      modifiers = characterModifiers;
    }
    return new TypeName(
        INTERNAL_NAMES.getOrDefault(name, name), modifiers, false, getPosition(type));
  }

  private static List<Integer> getModifiers(@Nullable TypeModifiersContext modifiers) {
    return modifiers == null
        ? List.of()
        : modifiers.NUMBER().stream().map(Tokens::getInteger).toList();
  }
}
