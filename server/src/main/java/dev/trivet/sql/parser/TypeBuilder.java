package dev.trivet.sql.parser;

import static dev.trivet.sql.parser.Tokens.getName;
import static dev.trivet.sql.parser.Tokens.getPosition;

import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.SqlExpression.Literal;
import dev.trivet.sql.ast.SqlExpression.LiteralKind;
import dev.trivet.sql.ast.SqlExpression.TypeCast;
import dev.trivet.sql.ast.TypeName;
import dev.trivet.sql.parser.PostgresParser.BaseTypeContext;
import dev.trivet.sql.parser.PostgresParser.CharacterTypeContext;
import dev.trivet.sql.parser.PostgresParser.CollationContext;
import dev.trivet.sql.parser.PostgresParser.DoubleTypeContext;
import dev.trivet.sql.parser.PostgresParser.IntervalLiteralContext;
import dev.trivet.sql.parser.PostgresParser.NamedTypeContext;
import dev.trivet.sql.parser.PostgresParser.TimeTypeContext;
import dev.trivet.sql.parser.PostgresParser.TypeModifiersContext;
import dev.trivet.sql.parser.PostgresParser.TypeNameContext;
import dev.trivet.sql.parser.PostgresParser.TypedLiteralContext;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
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
  private static final Set<String> BYTE_ORDER_COLLATIONS =
      Set.of("C", "POSIX", "default", "ucs_basic");
  private static final Pattern INTEGER = Pattern.compile("\\s*[+-]?\\d+\\s*");
  private static final Pattern DECIMAL = Pattern.compile("\\s*[+-]?\\d*\\.\\d+\\s*");

  private TypeBuilder() {}

  static TypeName build(TypeNameContext type) {
    TypeName base = buildBase(type.baseType(), List.of(1));
    return new TypeName(base.name(), base.modifiers(), type.array != null, base.position());
  }

  static SqlExpression buildLiteral(TypedLiteralContext literal) {
    return createLiteral(
        StringLiterals.decode(literal.string()), buildBase(literal.baseType(), List.of()));
  }

  /** Accepts a field qualifier only where it names the unit of a number or changes nothing. */
  static SqlExpression buildInterval(IntervalLiteralContext literal) {
    String text = StringLiterals.decode(literal.string());
    if (literal.from != null) {
      String from = getName(literal.from);
      String last = literal.to == null ? from : getName(literal.to);
      if (INTEGER.matcher(text).matches()
          || (last.equals("second") && DECIMAL.matcher(text).matches())) {
        text = text + " " + last;
      } else if (!(last.equals("month") && text.matches("[+-]?\\d+-\\d+"))
          && !(last.equals("second") && !from.equals("minute"))) {
        throw SqlException.unsupported(
            "an interval field qualifier on '" + text + "'", getPosition(literal));
      }
    }
    return createLiteral(text, TypeName.of("interval", getPosition(literal)));
  }

  static void checkCollation(CollationContext collation) {
    String name = getName(collation.name);
    if (!BYTE_ORDER_COLLATIONS.contains(name)) {
      throw SqlException.unsupported("collation \"" + name + "\"", getPosition(collation));
    }
  }

  private static SqlExpression createLiteral(String text, TypeName type) {
    int position = type.position();
    return new TypeCast(new Literal(LiteralKind.STRING, text, position), type, position);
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
