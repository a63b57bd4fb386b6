package dev.trivet.expression.function;

import static dev.trivet.columnar.DataType.BOOLEAN;
import static dev.trivet.columnar.DataType.INTEGER;
import static dev.trivet.columnar.DataType.TEXT;

import dev.trivet.columnar.ByteStringVector;
import dev.trivet.expression.regex.RegexMatcher;
import dev.trivet.expression.text.LikePattern;
import dev.trivet.expression.text.SimilarPattern;
import dev.trivet.expression.value.CharacterType;
import dev.trivet.expression.value.Errors;
import dev.trivet.expression.value.Strings;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** LIKE, SIMILAR TO and the regular expression functions. */
final class PatternFunctions {
  private static final String DEFAULT_ESCAPE = "\\";

  private final CharacterType characterType;

  private PatternFunctions(CharacterType characterType) {
    this.characterType = characterType;
  }

  static void register(FunctionRegistry registry) {
    registry
        .define("like", BOOLEAN, TEXT, TEXT, TEXT)
        .withOptional(1)
        .computeBoolean(row -> matchesLike(row, null));
    for (CharacterType characterType : CharacterType.values()) {
      new PatternFunctions(characterType).registerVariants(registry);
    }
  }

  private void registerVariants(FunctionRegistry registry) {
    registry
        .define(characterType.qualifyFunction("ilike"), BOOLEAN, TEXT, TEXT, TEXT)
        .withOptional(1)
        .computeBoolean(row -> matchesLike(row, characterType));
    registry
        .define(characterType.qualifyFunction("similar_to"), BOOLEAN, TEXT, TEXT, TEXT)
        .withOptional(1)
        .computeBoolean(row -> containsMatch(getSimilarMatcher(row), row));
    registry
        .define(characterType.qualifyFunction("~"), BOOLEAN, TEXT, TEXT)
        .computeBoolean(row -> containsMatch(getMatcher(row, ""), row));
    registry
        .define(characterType.qualifyFunction("~*"), BOOLEAN, TEXT, TEXT)
        .computeBoolean(row -> containsMatch(getMatcher(row, "i"), row));
    registry
        .define(characterType.qualifyFunction("regexp_like"), BOOLEAN, TEXT, TEXT, TEXT)
        .withOptional(1)
        .computeBoolean(this::matchesWithFlags);
    registry
        .define(characterType.qualifyFunction("regexp_count"), INTEGER, TEXT, TEXT)
        .computeLong(row -> createMatcher(row, "").consumeText(PatternFunctions::countMatches));
    registry
        .define(characterType.qualifyFunction("regexp_substr"), TEXT, TEXT, TEXT)
        .computeObject(row -> findGroup(createMatcher(row, ""), 0));
    registry
        .define(characterType.qualifyFunction("substring"), TEXT, TEXT, TEXT)
        .computeObject(row -> findGroup(createMatcher(row, ""), 1));
    registry
        .define(characterType.qualifyFunction("substring"), TEXT, TEXT, TEXT, TEXT)
        .computeObject(row -> findGroup(getSimilarMatcher(row).resetText(row.getString(0)), 1));
    registry
        .define(characterType.qualifyFunction("regexp_replace"), TEXT, TEXT, TEXT, TEXT, TEXT)
        .withOptional(1)
        .computeObject(this::replaceMatches);
  }

  private static boolean matchesLike(Arguments row, @Nullable CharacterType caseFolding) {
    LikePattern pattern =
        row.getParsed(
            1, 2, text -> new LikePattern(text, row.getString(2, DEFAULT_ESCAPE), caseFolding));
    ByteStringVector text = (ByteStringVector) row.getVector(0);
    return pattern.matches(text.data(), text.getStart(row.getRow()), text.getEnd(row.getRow()));
  }

  private boolean matchesWithFlags(Arguments row) {
    String flags = row.getString(2, "");
    if (flags.contains("g")) {
      throw Errors.createInvalidParameter("regexp_like() does not support the \"global\" option");
    }
    return containsMatch(getMatcher(row, flags), row);
  }

  private static boolean containsMatch(RegexMatcher matcher, Arguments row) {
    ByteStringVector text = (ByteStringVector) row.getVector(0);
    return matcher.containsMatch(
        text.data(), text.getStart(row.getRow()), text.getEnd(row.getRow()));
  }

  /** Matches the second argument against the first. */
  private RegexMatcher createMatcher(Arguments row, String flags) {
    ByteStringVector text = (ByteStringVector) row.getVector(0);
    return getMatcher(row, flags)
        .resetText(text.data(), text.getStart(row.getRow()), text.getEnd(row.getRow()));
  }

  /** Only the last argument may determine {@code flags}. */
  private RegexMatcher getMatcher(Arguments row, String flags) {
    return row.getParsed(
        1, row.getCount() - 1, pattern -> new RegexMatcher(pattern, flags, characterType));
  }

  private RegexMatcher getSimilarMatcher(Arguments row) {
    return row.getParsed(
        1,
        2,
        pattern ->
            SimilarPattern.compile(pattern, row.getString(2, DEFAULT_ESCAPE), characterType));
  }

  private static long countMatches(RegexMatcher matcher) {
    long count = 0;
    while (matcher.findNext()) {
      count++;
    }
    return count;
  }

  /** Returns a group of the first match, or the whole match if the pattern has no such group. */
  private static @Nullable String findGroup(RegexMatcher matcher, int group) {
    int index = Math.min(group, matcher.getGroupCount());
    return matcher
        .consumeText(_ -> Optional.ofNullable(matcher.findNext() ? matcher.getGroup(index) : null))
        .orElse(null);
  }

  private String replaceMatches(Arguments row) {
    String flags = row.getString(3, "");
    return createMatcher(row, flags.replace("g", ""))
        .consumeText(
            matcher ->
                substituteMatches(
                    matcher, row.getString(0), row.getString(2), flags.contains("g")));
  }

  private static String substituteMatches(
      RegexMatcher matcher, String text, String replacement, boolean replacesAll) {
    StringBuilder result = new StringBuilder();
    int copied = 0;
    for (boolean found = matcher.findNext(); found; found = replacesAll && matcher.findNext()) {
      appendReplacement(result.append(text, copied, matcher.getStart()), replacement, matcher);
      Strings.checkLength(result.length());
      copied = matcher.getEnd();
    }
    return result.append(text, copied, text.length()).toString();
  }

  /** Expands {@code \1} to {@code \9}, {@code \&} and {@code \\}. */
  private static void appendReplacement(
      StringBuilder result, String replacement, RegexMatcher matcher) {
    Strings.chargeLongOperation(replacement.length());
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
      } else if (group <= matcher.getGroupCount()) {
        result.append(Objects.requireNonNullElse(matcher.getGroup(group), ""));
        Strings.checkLength(result.length());
      }
    }
  }
}
