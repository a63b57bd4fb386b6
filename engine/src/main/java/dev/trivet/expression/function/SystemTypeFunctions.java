package dev.trivet.expression.function;

import static dev.trivet.columnar.DataType.BIGINT;
import static dev.trivet.columnar.DataType.INTEGER;
import static dev.trivet.columnar.DataType.TEXT;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.value.Strings;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * The internal functions behind casts to {@code "char"}, {@code name}, {@code oid}, {@code
 * regclass} and similar types, whose values are a TEXT or an integer.
 */
final class SystemTypeFunctions {
  private static final long MAX_OID = 0xFFFF_FFFFL;

  private SystemTypeFunctions() {}

  static void register(FunctionRegistry registry) {
    registry
        .define("convert_to_char", TEXT, TEXT)
        .withTraits(Overload.Trait.INFALLIBLE)
        .computeObject(row -> formatByte(parseByte(row.getString(0))));
    registry
        .define("convert_to_char", TEXT, INTEGER)
        .computeObject(row -> convertToChar(row.getInt(0)));
    registry
        .define("convert_from_char", INTEGER, TEXT)
        .withTraits(Overload.Trait.INFALLIBLE)
        .computeLong(row -> (byte) parseByte(row.getString(0)));
    registry
        .define("convert_to_name", TEXT, TEXT)
        .withTraits(Overload.Trait.INFALLIBLE)
        .computeObject(row -> Strings.truncateName(row.getString(0)));
    registry
        .define("convert_to_oid", BIGINT, BIGINT, BIGINT)
        .computeLong(row -> convertToOid(row.getLong(0), row.getLong(1)));
    registry
        .define("require_object", INTEGER, INTEGER, TEXT, TEXT)
        .acceptNulls()
        .computeObject(SystemTypeFunctions::requireObject);
  }

  /** A {@code "char"} is one byte. Its text is an octal escape unless the byte is ASCII. */
  private static int parseByte(String text) {
    return text.matches("\\\\[0-7]{3}")
        ? Integer.parseInt(text.substring(1), 8) & 0xFF
        : text.isEmpty() ? 0 : text.getBytes(StandardCharsets.UTF_8)[0] & 0xFF;
  }

  private static String convertToChar(int code) {
    if (code != (byte) code) {
      throw new TrivetException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "\"char\" out of range");
    }
    return formatByte(code & 0xFF);
  }

  private static String formatByte(int value) {
    if (value == 0) {
      return "";
    }
    return value < 0x80 ? Character.toString(value) : "\\" + Integer.toOctalString(value);
  }

  /** Returns the OID that was found for a name, or throws if there is only the name. */
  private static @Nullable BigDecimal requireObject(Arguments row) {
    if (row.isNull(0) && !row.isNull(1)) {
      String kind = row.getString(2);
      SqlState state =
          switch (kind) {
            case "relation" -> SqlState.UNDEFINED_TABLE;
            case "schema" -> SqlState.INVALID_SCHEMA_NAME;
            default -> SqlState.UNDEFINED_OBJECT;
          };
      throw new TrivetException(
          state, "%s \"%s\" does not exist".formatted(kind, row.getString(1)));
    }
    return row.isNull(0) ? null : BigDecimal.valueOf(row.getLong(0));
  }

  private static long convertToOid(long value, long minimum) {
    if (value < minimum || value > MAX_OID) {
      throw new TrivetException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "OID out of range");
    }
    return value & MAX_OID;
  }
}
