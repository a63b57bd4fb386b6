package dev.trivet.sql;

import dev.trivet.expression.function.FormattingFunctions;
import dev.trivet.expression.value.Strings;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Applies PostgreSQL's rules on the case and length of an identifier. */
public final class Identifiers {

  private static final ScopedValue<Boolean> KEEPS_LONG_NAMES = ScopedValue.newInstance();

  private Identifiers() {}

  /** Returns {@code text} without its quotes, or with its ASCII letters in lower case. */
  public static String parseName(String text) {
    if (text.length() > 1 && text.startsWith("\"") && text.endsWith("\"")) {
      return text.substring(1, text.length() - 1).replace("\"\"", "\"");
    }
    char[] characters = text.toCharArray();
    for (int index = 0; index < characters.length; index++) {
      if (characters[index] >= 'A' && characters[index] <= 'Z') {
        characters[index] = Character.toLowerCase(characters[index]);
      }
    }
    return new String(characters);
  }

  /** Returns {@code name}, in double quotes if SQL needs them. */
  public static String quoteName(String name) {
    return FormattingFunctions.quoteIdentifier(name);
  }

  public static String quoteName(String schema, String name) {
    return quoteName(schema) + "." + quoteName(name);
  }

  /** Runs {@code step} on text that, if {@code keepsLongNames}, was stored without the limit. */
  public static <T> T readText(boolean keepsLongNames, Supplier<T> step) {
    return ScopedValue.where(KEEPS_LONG_NAMES, keepsLongNames).call(step::get);
  }

  /** Returns the whole characters of {@code name} that fit in 63 bytes of UTF-8. */
  public static String truncateName(String name) {
    return KEEPS_LONG_NAMES.orElse(false) ? name : Strings.truncateName(name);
  }

  /**
   * Truncates {@code name} unless it {@code exists} whole: a stored catalog can have longer names.
   */
  public static String resolveName(String name, Predicate<String> exists) {
    String truncated = Strings.truncateName(name);
    if (truncated.equals(name) || exists.test(name)) {
      return name;
    }
    return exists.test(truncated) ? truncated : truncateName(name);
  }
}
