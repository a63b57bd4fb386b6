package dev.trivet.expression.regex;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.cpu.TimeSlice;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A cursor over a pattern that reads characters, escapes and bracket expressions. */
final class RegexScanner {
  static final int END = -1;
  private static final String INVALID_ESCAPE = "invalid escape \\ sequence";
  private static final String UNBALANCED_BRACKETS = "brackets [] not balanced";
  private static final String INVALID_RANGE = "invalid character range";

  /** A character class contains either all code points from this one upward, or none. */
  private static final int CLASS_LIMIT = 0x100;

  private final String pattern;
  private int offset;

  RegexScanner(String pattern) {
    this.pattern = pattern;
  }

  static TrivetException createSyntaxError(String cause) {
    return new TrivetException(
        SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + cause);
  }

  static TrivetException createUnsupported(String feature) {
    return new TrivetException(
        SqlState.FEATURE_NOT_SUPPORTED, feature + " in a regular expression is not supported");
  }

  int peekCharacter(int distance) {
    return offset + distance < pattern.length() ? pattern.codePointAt(offset + distance) : END;
  }

  int readCharacter() {
    int code = peekCharacter(0);
    offset += Character.charCount(code);
    return code;
  }

  void skipCharacters(int count) {
    offset += count;
  }

  boolean skipPrefix(String prefix) {
    boolean isPresent = pattern.startsWith(prefix, offset);
    offset += isPresent ? prefix.length() : 0;
    return isPresent;
  }

  /** Reads a plain character, or an escape that stands for one. */
  int readLiteral() {
    if (!skipPrefix("\\")) {
      return readCharacter();
    }
    int escaped = readCharacter();
    if (escaped >= '1' && escaped <= '9') {
      throw createUnsupported("a back reference");
    }
    int code =
        switch (escaped) {
          case 'a' -> 0x07;
          case 'b' -> '\b';
          case 'B' -> '\\';
          case 'c' -> peekCharacter(0) == END ? END : readCharacter() & 0x1f;
          case 'e' -> 0x1b;
          case 'f' -> '\f';
          case 'n' -> '\n';
          case 'r' -> '\r';
          case 't' -> '\t';
          case 'v' -> 0x0b;
          case 'u' -> readCodePoint(16, 4, 4);
          case 'U' -> readCodePoint(16, 8, 8);
          case 'x' -> readCodePoint(16, 1, 255);
          case '0' -> readCodePoint(8, 0, 2);
          default -> CharacterClasses.isAlphanumeric(escaped) ? END : escaped;
        };
    if (code == END) {
      throw createSyntaxError(INVALID_ESCAPE);
    }
    return code;
  }

  /** Reads an escape such as {@code \d}, or returns null if none follows. */
  @Nullable IntPredicate readClassEscape() {
    int index = peekCharacter(0) == '\\' ? "dswDSW".indexOf(peekCharacter(1)) : -1;
    if (index < 0) {
      return null;
    }
    offset += 2;
    IntPredicate members =
        CharacterClasses.getByName(new String[] {"digit", "space", "word"}[index % 3]);
    return index < 3 ? members : members.negate();
  }

  /** Reads the members of a bracket expression, and its closing bracket. */
  IntPredicate readBracketMembers() {
    BitSet members = new BitSet();
    boolean includesUpperRange = false;
    int firstOffset = offset;
    while (offset == firstOffset || !skipPrefix("]")) {
      if (offset > firstOffset && isAtRangeOperator()) {
        throw createSyntaxError(INVALID_RANGE);
      }
      IntPredicate characterClass = skipPrefix("[:") ? readNamedClass() : readClassEscape();
      if (characterClass != null) {
        IntStream.range(0, CLASS_LIMIT).filter(characterClass).forEach(members::set);
        includesUpperRange |= characterClass.test(CLASS_LIMIT);
        continue;
      }
      int first = readRangeEndpoint();
      int last = isAtRangeOperator() && skipPrefix("-") ? readRangeEndpoint() : first;
      if (last < first) {
        throw createSyntaxError(INVALID_RANGE);
      }
      TimeSlice.checkpoint();
      members.set(first, last + 1);
    }
    return includesUpperRange ? code -> code >= CLASS_LIMIT || members.get(code) : members::get;
  }

  private boolean isAtRangeOperator() {
    return peekCharacter(0) == '-' && peekCharacter(1) != ']';
  }

  private int readRangeEndpoint() {
    if (peekCharacter(0) == END) {
      throw createSyntaxError(UNBALANCED_BRACKETS);
    }
    if (skipPrefix("[.") || skipPrefix("[=")) {
      throw createUnsupported("a collating element or equivalence class");
    }
    if (skipPrefix("[:") || readClassEscape() != null) {
      throw createSyntaxError(INVALID_RANGE);
    }
    return readLiteral();
  }

  private IntPredicate readNamedClass() {
    int end = pattern.indexOf(":]", offset);
    if (end < 0) {
      throw createSyntaxError(UNBALANCED_BRACKETS);
    }
    String name = pattern.substring(offset, end);
    offset = end + 2;
    return CharacterClasses.getByName(name);
  }

  private int readCodePoint(int radix, int minDigitCount, int maxDigitCount) {
    int code = 0;
    int digitCount = 0;
    while (digitCount < maxDigitCount
        && code <= Character.MAX_CODE_POINT
        && peekCharacter(0) < 0x80
        && Character.digit(peekCharacter(0), radix) >= 0) {
      code = code * radix + Character.digit(readCharacter(), radix);
      digitCount++;
    }
    if (digitCount < minDigitCount || code > Character.MAX_CODE_POINT) {
      throw createSyntaxError(INVALID_ESCAPE);
    }
    return code;
  }
}
