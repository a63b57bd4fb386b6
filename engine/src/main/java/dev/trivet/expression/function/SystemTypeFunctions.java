package dev.trivet.expression.function;

import static dev.trivet.columnar.DataType.BIGINT;
import static dev.trivet.columnar.DataType.TEXT;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.value.Strings;
import java.nio.charset.StandardCharsets;

/**
 * The internal functions behind casts to {@code "char"}, {@code name} and {@code oid}, whose values
 * are a TEXT or a BIGINT.
 */
final class SystemTypeFunctions {
  private static final long MAX_OID = 0xFFFF_FFFFL;

  private SystemTypeFunctions() {}

  static void register(FunctionRegistry registry) {
    registry
        .define("convert_to_char", TEXT, TEXT)
        .withTraits(Overload.Trait.INFALLIBLE)
        .computeObject(row -> convertToChar(row.getString(0)));
    registry
        .define("convert_to_name", TEXT, TEXT)
        .withTraits(Overload.Trait.INFALLIBLE)
        .computeObject(row -> Strings.truncateName(row.getString(0)));
    registry
        .define("convert_to_oid", BIGINT, BIGINT, BIGINT)
        .computeLong(row -> convertToOid(row.getLong(0), row.getLong(1)));
  }

  /** A {@code "char"} is one byte. Its text is an octal escape unless the byte is ASCII. */
  private static String convertToChar(String text) {
    int value =
        text.matches("\\\\[0-7]{3}")
            ? Integer.parseInt(text.substring(1), 8) & 0xFF
            : text.isEmpty() ? 0 : text.getBytes(StandardCharsets.UTF_8)[0] & 0xFF;
    if (value == 0) {
      return "";
    }
    return value < 0x80 ? Character.toString(value) : "\\" + Integer.toOctalString(value);
  }

  private static long convertToOid(long value, long minimum) {
    if (value < minimum || value > MAX_OID) {
      throw new TrivetException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "OID out of range");
    }
    return value & MAX_OID;
  }
}
