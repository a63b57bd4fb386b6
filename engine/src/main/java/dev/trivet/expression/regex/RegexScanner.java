package dev.trivet.expression.regex;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.value.CharacterType;
import dev.trivet.io.cpu.TimeSlice;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A cursor over a pattern that reads characters, escapes and bracket expressions. */
final class RegexScanner {
  static final int END = -1;
  private static final String INVALID_ESCAPE = "invalid escape \\ sequence";
  private static final String UNBALANCED_BRACKETS = "brackets [] not balanced";
  private static final String INVALID_RANGE = "invalid character range";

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
          default -> CharacterType.ASCII.isAlphanumeric(escaped) ? END : escaped;
        };
    if (code == END) {
      throw createSyntaxError(INVALID_ESCAPE);
    }
    return code;
  }

  /** Reads an escape such as {@code \d}, or returns null if none follows. */
  @Nullable IntPredicate readClassEscape(CharacterClasses classes) {
    int index = peekCharacter(0) == '\\' ? "dswDSW".indexOf(peekCharacter(1)) : -1;
    if (index < 0) {
      return null;
    }
    offset += 2;
    IntPredicate members = classes.getByName(new String[] {"digit", "space", "word"}[index % 3]);
    return index < 3 ? members : members.negate();
  }

  /** Reads the members of a bracket expression, and its closing bracket. */
  IntPredicate readBracketMembers(CharacterClasses classes) {
    BitSet members = new BitSet();
    BitSet ranges = new BitSet();
    // Keyed by their text, so that the pattern's length does not bound the work for a character.
    Map<String, IntPredicate> namedClasses = new HashMap<>();
    int firstOffset = offset;
    while (offset == firstOffset || !skipPrefix("]")) {
      if (offset > firstOffset && isAtRangeOperator()) {
        throw createSyntaxError(INVALID_RANGE);
      }
      TimeSlice.checkpoint();
      int itemOffset = offset;
      IntPredicate namedClass =
          skipPrefix("[:") ? readNamedClass(classes) : readClassEscape(classes);
      if (namedClass != null) {
        namedClasses.put(pattern.substring(itemOffset, offset), namedClass);
        continue;
      }
      int first = readRangeEndpoint(classes);
      if (isAtRangeOperator() && skipPrefix("-")) {
        int last = readRangeEndpoint(classes);
        if (last < first) {
          throw createSyntaxError(INVALID_RANGE);
        }
        ranges.set(first, last + 1);
      } else {
        classes.addLiteral(first, members);
      }
    }
    classes.addRanges(ranges, members);

    IntPredicate anyClass = namedClasses.values().stream().reduce(_ -> false, IntPredicate::or);
    IntStream.range(0, 0x80).filter(anyClass).forEach(members::set);
    return code -> members.get(code) || (code >= 0x80 && anyClass.test(code));
  }

  private boolean isAtRangeOperator() {
    return peekCharacter(0) == '-' && peekCharacter(1) != ']';
  }

  private int readRangeEndpoint(CharacterClasses classes) {
    if (peekCharacter(0) == END) {
      throw createSyntaxError(UNBALANCED_BRACKETS);
    }
    if (skipPrefix("[.") || skipPrefix("[=")) {
      throw createUnsupported("a collating element or equivalence class");
    }
    if (skipPrefix("[:") || readClassEscape(classes) != null) {
      throw createSyntaxError(INVALID_RANGE);
    }
    return readLiteral();
  }

  private IntPredicate readNamedClass(CharacterClasses classes) {
    int end = pattern.indexOf(":]", offset);
    if (end < 0) {
      throw createSyntaxError(UNBALANCED_BRACKETS);
    }
    String name = pattern.substring(offset, end);
    offset = end + 2;
    return classes.getByName(name);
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
