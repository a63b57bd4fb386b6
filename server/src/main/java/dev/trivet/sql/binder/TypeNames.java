package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.columnar.SqlState;
import dev.trivet.plan.Expression;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.TypeName;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Resolves type names. */
public final class TypeNames {
  private static final int MAX_STRING_LENGTH = 10_485_760;
  private static final int MAX_REAL_BITS = 24;
  private static final int MAX_DOUBLE_BITS = 53;
  private static final int MICROSECOND_DIGITS = 6;

  /** These appear in clients' catalog queries. */
  private static final Set<String> SYSTEM_TYPES = Set.of("oid", "name", "char");

  /** Types without modifiers. */
  private static final Map<String, DataType> PLAIN_TYPES =
      Map.ofEntries(
          Map.entry("bool", DataType.BOOLEAN),
          Map.entry("int2", DataType.SMALLINT),
          Map.entry("int4", DataType.INTEGER),
          Map.entry("int8", DataType.BIGINT),
          Map.entry("float4", DataType.REAL),
          Map.entry("float8", DataType.DOUBLE),
          Map.entry("text", DataType.TEXT),
          Map.entry("date", DataType.DATE),
          Map.entry("interval", DataType.INTERVAL),
          Map.entry("uuid", DataType.UUID),
          Map.entry("oid", DataType.BIGINT),
          Map.entry("name", DataType.TEXT),
          Map.entry("char", DataType.TEXT));

  private static final Set<String> UNSUPPORTED_TYPES =
      Set.of(
          "bigserial",
          "bit",
          "box",
          "bytea",
          "cidr",
          "circle",
          "daterange",
          "inet",
          "int4range",
          "int8range",
          "json",
          "jsonb",
          "jsonpath",
          "line",
          "lseg",
          "macaddr",
          "money",
          "numrange",
          "path",
          "point",
          "polygon",
          "serial",
          "serial2",
          "serial4",
          "serial8",
          "smallserial",
          "timetz",
          "tsquery",
          "tsrange",
          "tstzrange",
          "tsvector",
          "varbit",
          "xml");

  private TypeNames() {}

  public static DataType resolve(TypeName type) {
    String name = type.name();
    if (UNSUPPORTED_TYPES.contains(name) || (type.array() && name.startsWith("reg"))) {
      throw SqlException.unsupported("type " + name + (type.array() ? "[]" : ""), type.position());
    }
    if (type.array()) {
      return DataType.arrayOf(
          resolve(new TypeName(name, type.modifiers(), false, type.position())));
    }
    return switch (name) {
      case "numeric" -> resolveNumeric(type);
      case "varchar" -> new DataType(Kind.VARCHAR, getModifier(type, 1, MAX_STRING_LENGTH, 0), 0);
      case "bpchar" -> new DataType(Kind.CHAR, getModifier(type, 1, MAX_STRING_LENGTH, 0), 0);
      case "float" ->
          getModifier(type, 1, MAX_DOUBLE_BITS, MAX_DOUBLE_BITS) <= MAX_REAL_BITS
              ? DataType.REAL
              : DataType.DOUBLE;
      case "time" -> checkFullPrecision(type, "time", DataType.TIME);
      case "timestamp" -> checkFullPrecision(type, "timestamp", DataType.TIMESTAMP);
      case "timestamptz" -> checkFullPrecision(type, "timestamp", DataType.TIMESTAMPTZ);
      default -> resolvePlain(type);
    };
  }

  /** Like {@link #resolve}, for a column, which would not restrict the values of a system type. */
  public static DataType resolveStored(TypeName type) {
    if (SYSTEM_TYPES.contains(type.name())) {
      throw SqlException.unsupported(
          "a column of type \"%s\"".formatted(type.name()), type.position());
    }
    return checkStorable(resolve(type), type.position());
  }

  /** Returns {@code type}, or throws if no column of a table can have it. */
  static DataType checkStorable(DataType type, int position) {
    if (type.isArray()) {
      throw SqlException.unsupported("a stored column of type " + type, position);
    }
    return type;
  }

  /** Binds an explicit cast of {@code operand} to {@code type}. */
  static Expression bindCast(Typing typing, Expression operand, TypeName type) {
    Expression value = typing.castExplicitly(operand, resolve(type));
    if (type.array()) {
      return value;
    }
    return switch (type.name()) {
      case "char" -> {
        if (operand.type().isInteger()) {
          yield typing.castToChar(typing.castExplicitly(operand, DataType.INTEGER));
        }
        if (!operand.type().isString() && !Typing.isUntyped(operand)) {
          throw SqlException.unsupported(
              "a cast of %s to \"char\"".formatted(operand.type()), type.position());
        }
        yield typing.castToChar(value);
      }
      case "name" -> typing.resolveCall("convert_to_name", value);
      case "oid" -> {
        // A negative text or 32-bit integer stands for the unsigned value of its bits.
        long minimum = operand.type().equals(DataType.BIGINT) ? 0 : Integer.MIN_VALUE;
        yield typing.resolveCall(
            "convert_to_oid", value, Expression.Constant.ofLong(DataType.BIGINT, minimum));
      }
      default -> value;
    };
  }

  private static DataType checkFullPrecision(TypeName type, String family, DataType resolved) {
    if (getModifier(type, 0, MICROSECOND_DIGITS, MICROSECOND_DIGITS) < MICROSECOND_DIGITS) {
      throw SqlException.unsupported("a " + family + " precision below 6", type.position());
    }
    return resolved;
  }

  private static DataType resolvePlain(TypeName type) {
    DataType resolved = PLAIN_TYPES.get(type.name());
    if (resolved == null) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "type \"" + type.name() + "\" does not exist",
          type.position());
    }
    checkModifierCount(type, 0);
    return resolved;
  }

  private static DataType resolveNumeric(TypeName type) {
    checkModifierCount(type, 2);
    List<Integer> modifiers = type.modifiers();
    if (modifiers.isEmpty()) {
      return DataType.NUMERIC;
    }
    if (modifiers.getFirst() > DataType.MAX_PRECISION) {
      throw SqlException.unsupported(
          "a numeric precision above " + DataType.MAX_PRECISION, type.position());
    }
    return DataType.decimal(modifiers.getFirst(), modifiers.size() == 2 ? modifiers.getLast() : 0);
  }

  private static int getModifier(TypeName type, int minimum, int maximum, int defaultValue) {
    checkModifierCount(type, 1);
    if (type.modifiers().isEmpty()) {
      return defaultValue;
    }
    int value = type.modifiers().getFirst();
    if (value < minimum || value > maximum) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the modifier of type %s must be from %d to %d".formatted(type.name(), minimum, maximum),
          type.position());
    }
    return value;
  }

  private static void checkModifierCount(TypeName type, int maximum) {
    if (type.modifiers().size() > maximum) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "too many modifiers for type \"" + type.name() + "\"",
          type.position());
    }
  }
}
