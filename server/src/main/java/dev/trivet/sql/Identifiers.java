package dev.trivet.sql;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** PostgreSQL's rules for the length, case and quotes of an identifier. */
public final class Identifiers {
  private static final int MAX_BYTES = 63;

  private Identifiers() {}

  public static String delimitName(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** Adds quotes only if {@link #splitNames} needs them. */
  public static String quoteName(String name) {
    return name.matches("[a-z_][a-z0-9_]*") ? name : delimitName(name);
  }

  /** Returns an identifier without its quotes, or with its ASCII letters in lower case. */
  public static String decodeName(String text) {
    if (text.startsWith("\"")) {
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

  /**
   * Returns the identifiers that {@code separator} separates, or nothing if {@code text} is
   * malformed.
   */
  public static Optional<List<String>> splitNames(String text, char separator) {
    Matcher matcher =
        Pattern.compile("\\G\\s*+((?:\"[^\"]*+\")++|[^\"%1$c]++)\\s*+[%1$c]".formatted(separator))
            .matcher(text + separator);
    List<String> names = new ArrayList<>();
    while (matcher.find()) {
      names.add(decodeName(matcher.group(1).strip()));
      if (matcher.end() > text.length()) {
        return Optional.of(names);
      }
    }
    return text.isBlank() ? Optional.of(names) : Optional.empty();
  }

  /** Returns the whole characters of {@code name} that fit in 63 bytes of UTF-8. */
  public static String truncateName(String name) {
    // A char takes at most three bytes.
    if (name.length() <= MAX_BYTES / 3) {
      return name;
    }
    CharBuffer characters = CharBuffer.wrap(name);
    StandardCharsets.UTF_8.newEncoder().encode(characters, ByteBuffer.allocate(MAX_BYTES), true);
    return name.substring(0, characters.position());
  }

  /**
   * Truncates {@code name} unless it {@code exists} whole: a stored catalog can have longer names.
   */
  public static String resolveName(String name, Predicate<String> exists) {
    String truncated = truncateName(name);
    return truncated.equals(name) || exists.test(name) ? name : truncated;
  }
}
