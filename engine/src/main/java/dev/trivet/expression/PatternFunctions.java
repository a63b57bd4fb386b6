package dev.trivet.expression;

import static dev.trivet.columnar.DataType.BOOLEAN;
import static dev.trivet.columnar.DataType.INTEGER;
import static dev.trivet.columnar.DataType.TEXT;

import com.google.re2j.Matcher;
import dev.trivet.columnar.ByteStringVector;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** LIKE, SIMILAR TO and the regular expression functions. */
final class PatternFunctions {
  private static final String DEFAULT_ESCAPE = "\\";

  private PatternFunctions() {}

  static void register(FunctionRegistry registry) {
    registry
        .define("like", BOOLEAN, TEXT, TEXT, TEXT)
        .withOptional(1)
        .computeBoolean(row -> matchesLike(row, false));
    registry
        .define("ilike", BOOLEAN, TEXT, TEXT, TEXT)
        .withOptional(1)
        .computeBoolean(row -> matchesLike(row, true));
    registry
        .define("similar_to", BOOLEAN, TEXT, TEXT, TEXT)
        .withOptional(1)
        .computeBoolean(
            row ->
                row.getParsed(
                        1,
                        2,
                        pattern ->
                            RegularExpressions.compileSimilar(
                                pattern, row.getString(2, DEFAULT_ESCAPE)))
                    .matcher(row.getString(0))
                    .find());
    registry.define("~", BOOLEAN, TEXT, TEXT).computeBoolean(row -> createMatcher(row, 2).find());
    registry
        .define("~*", BOOLEAN, TEXT, TEXT)
        .computeBoolean(
            row ->
                row.getParsed(1, pattern -> RegularExpressions.compile(pattern, "i"))
                    .matcher(row.getString(0))
                    .find());
    registry
        .define("regexp_like", BOOLEAN, TEXT, TEXT, TEXT)
        .withOptional(1)
        .computeBoolean(row -> createMatcher(row, 2).find());
    registry
        .define("regexp_count", INTEGER, TEXT, TEXT)
        .computeLong(PatternFunctions::countMatches);
    registry.define("regexp_substr", TEXT, TEXT, TEXT).computeObject(row -> findGroup(row, 0));
    registry.define("substring", TEXT, TEXT, TEXT).computeObject(row -> findGroup(row, 1));
    registry
        .define("regexp_replace", TEXT, TEXT, TEXT, TEXT, TEXT)
        .withOptional(1)
        .computeObject(PatternFunctions::replaceMatches);
  }

  private static boolean matchesLike(Arguments row, boolean ignoresCase) {
    LikePattern pattern =
        row.getParsed(
            1, 2, text -> new LikePattern(text, row.getString(2, DEFAULT_ESCAPE), ignoresCase));
    ByteStringVector text = (ByteStringVector) row.getVector(0);
    return pattern.matches(text.data(), text.getStart(row.getRow()), text.getEnd(row.getRow()));
  }

  /** Matches the second argument against the first. The flags argument is optional. */
  private static Matcher createMatcher(Arguments row, int flagsIndex) {
    return row.getParsed(
            1,
            flagsIndex,
            pattern -> RegularExpressions.compile(pattern, row.getString(flagsIndex, "")))
        .matcher(row.getString(0));
  }

  private static long countMatches(Arguments row) {
    Matcher matcher = createMatcher(row, 2);
    String text = row.getString(0);
    long count = 0;
    while (findNext(matcher, text)) {
      count++;
    }
    return count;
  }

  /** After an empty match RE2/J advances one UTF-16 unit, which may split a character. */
  private static boolean findNext(Matcher matcher, String text) {
    while (matcher.find()) {
      if (matcher.start() == text.length()
          || !Character.isLowSurrogate(text.charAt(matcher.start()))) {
        return true;
      }
    }
    return false;
  }

  /** Returns a group of the first match, or the whole match if the pattern has no such group. */
  private static @Nullable String findGroup(Arguments row, int group) {
    Matcher matcher = createMatcher(row, 2);
    return matcher.find() ? matcher.group(Math.min(group, matcher.groupCount())) : null;
  }

  private static String replaceMatches(Arguments row) {
    String text = row.getString(0);
    String replacement = row.getString(2);
    boolean replacesAll = row.getString(3, "").contains("g");
    Matcher matcher = createMatcher(row, 3);
    StringBuilder result = new StringBuilder();
    int copied = 0;
    for (boolean found = matcher.find(); found; found = replacesAll && findNext(matcher, text)) {
      appendReplacement(result.append(text, copied, matcher.start()), replacement, matcher);
      Strings.checkLength(result.length());
      copied = matcher.end();
    }
    return result.append(text, copied, text.length()).toString();
  }

  /** Expands {@code \1} to {@code \9}, {@code \&} and {@code \\}. */
  private static void appendReplacement(StringBuilder result, String replacement, Matcher matcher) {
    int index = 0;
    while (index < replacement.length()) {
      char character = replacement.charAt(index++);
      int group =
          character == '\\' && index < replacement.length()
              ? "&123456789\\".indexOf(replacement.charAt(index))
              : -1;
      index += group < 0 ? 0 : 1;
      if (group < 0 || group > 9) {
        result.append(character);
      } else if (group <= matcher.groupCount()) {
        result.append(Objects.requireNonNullElse(matcher.group(group), ""));
      }
    }
  }
}
