package dev.trivet.sql.binder;

import dev.trivet.expression.value.Errors;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.sql.Identifiers;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Computes the elements of {@code string_to_array} and {@code parse_ident}. */
final class StringSplitter {
  private static final String WHITESPACE = "[ \\t\\n\\r\\f]*+";
  private static final Pattern IDENTIFIER =
      Pattern.compile(
          WHITESPACE
              + "((?!\"\"(?!\"))(?:\"[^\"]*+\")++(?!\")|[A-Za-z_\\P{ASCII}][\\w$\\P{ASCII}]*+)"
              + WHITESPACE
              + "(\\.)?");

  private StringSplitter() {}

  /** A null {@code delimiter} separates all characters, and an empty one none. */
  static void splitText(String text, @Nullable String delimiter, Consumer<String> consumer) {
    if (delimiter == null) {
      text.codePoints().mapToObj(Character::toString).forEach(consumer);
    } else if (!text.isEmpty()) {
      int start = 0;
      while (!delimiter.isEmpty() && start <= text.length() - delimiter.length()) {
        TimeSlice.checkpoint();
        int end = text.indexOf(delimiter, start);
        if (end < 0) {
          break;
        }
        consumer.accept(text.substring(start, end));
        start = end + delimiter.length();
      }
      consumer.accept(text.substring(start));
    }
  }

  /** Unless {@code strict}, any text may follow the last identifier. No name is truncated. */
  static void splitIdentifiers(String text, boolean strict, Consumer<String> consumer) {
    Matcher identifier = IDENTIFIER.matcher(text);
    while (identifier.lookingAt()) {
      TimeSlice.checkpoint();
      consumer.accept(Identifiers.parseName(identifier.group(1)));
      if (identifier.group(2) == null) {
        if (strict && identifier.end() < text.length()) {
          break;
        }
        return;
      }
      identifier.region(identifier.end(), text.length());
    }
    throw Errors.createInvalidParameter("string is not a valid identifier: \"" + text + "\"");
  }
}
