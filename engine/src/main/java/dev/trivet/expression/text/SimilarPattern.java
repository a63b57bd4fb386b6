package dev.trivet.expression.text;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.regex.RegexMatcher;
import dev.trivet.expression.value.CharacterType;
import java.util.Iterator;
import java.util.List;

/** Translates the pattern of SIMILAR TO into a regular expression that matches the whole text. */
public final class SimilarPattern {
  /** Two escaped double quotes enclose the group that {@code substring} returns. */
  private final Iterator<String> separators = List.of("){1,1}?(", "){1,1}(?:").iterator();

  private final StringBuilder expression = new StringBuilder("^(?:");
  private int bracketDepth;

  /** The offset in {@code expression} at which a closing bracket is an ordinary member. */
  private int firstMemberOffset;

  private SimilarPattern() {}

  public static RegexMatcher compile(String pattern, String escape, CharacterType characterType) {
    int escapeCharacter = LikePattern.parseEscape(escape);
    SimilarPattern translator = new SimilarPattern();
    boolean escaped = false;
    for (int codePoint : pattern.codePoints().toArray()) {
      if (escaped) {
        translator.appendEscaped(codePoint);
      } else if (codePoint != escapeCharacter) {
        translator.appendUnescaped(codePoint);
      }
      escaped = !escaped && codePoint == escapeCharacter;
    }
    return new RegexMatcher(translator.expression + ")$", "", characterType);
  }

  private void appendEscaped(int codePoint) {
    if (codePoint != '"' || bracketDepth > 0) {
      expression.append('\\').appendCodePoint(codePoint);
    } else if (separators.hasNext()) {
      expression.append(separators.next());
    } else {
      throw new TrivetException(
          SqlState.INVALID_USE_OF_ESCAPE_CHARACTER,
          "SQL regular expression may not contain more than two escape-double-quote separators");
    }
  }

  private void appendUnescaped(int codePoint) {
    String character = Character.toString(codePoint);
    int offset = expression.length();
    expression.append(
        bracketDepth > 0 && codePoint != '\\' ? character : translateCharacter(character));
    if (codePoint == '[' && bracketDepth++ == 0) {
      firstMemberOffset = offset + 1;
    } else if (codePoint == '^'
        && offset == firstMemberOffset
        && expression.charAt(offset - 1) == '[') {
      firstMemberOffset++;
    } else if (codePoint == ']' && bracketDepth > 0 && offset > firstMemberOffset) {
      bracketDepth--;
    }
  }

  private static String translateCharacter(String character) {
    return switch (character) {
      case "%" -> ".*";
      case "_" -> ".";
      case "(" -> "(?:";
      case ".", "^", "$", "\\" -> "\\" + character;
      default -> character;
    };
  }
}
