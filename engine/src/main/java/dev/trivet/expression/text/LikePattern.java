package dev.trivet.expression.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.value.CharacterType;
import dev.trivet.expression.value.Strings;
import dev.trivet.expression.value.Utf8;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A LIKE pattern, matched on UTF-8 bytes in at most text length times pattern length steps. */
public final class LikePattern {
  private static final int ANY_CHARACTER = -1;
  private static final int ANY_SEQUENCE = -2;
  private static final int END_OF_PATTERN = -3;

  /** Code points and wildcards. */
  private final int[] tokens;

  private final @Nullable CharacterType caseFolding;
  private final boolean endsWithEscape;
  private final @Nullable LiteralSequence literals;

  /** With a {@code caseFolding}, the pattern and the text are compared in its lower case. */
  public LikePattern(String pattern, String escape, @Nullable CharacterType caseFolding) {
    this.caseFolding = caseFolding;
    int escapeCharacter = parseEscape(escape);
    IntStream.Builder builder = IntStream.builder();
    boolean escaped = false;
    for (int character : pattern.codePoints().toArray()) {
      if (!escaped && character == escapeCharacter) {
        escaped = true;
        continue;
      }
      if (!escaped && (character == '%' || character == '_')) {
        builder.add(character == '%' ? ANY_SEQUENCE : ANY_CHARACTER);
      } else {
        builder.add(foldCase(character));
      }
      escaped = false;
    }
    endsWithEscape = escaped;
    if (escaped) {
      // As in PostgreSQL, it is an error only for a text whose match reaches the escape.
      int start = pattern.length() - escape.length();
      while (start > 0 && "%_".indexOf(pattern.charAt(start - 1)) >= 0) {
        start--;
      }
      if (pattern.indexOf("%_", start) < 0) {
        builder.add(ANY_CHARACTER);
      }
      builder.add(ANY_SEQUENCE);
    }
    tokens = builder.build().toArray();
    literals = caseFolding != null ? null : findLiterals(tokens);
  }

  /** Returns null if {@code tokens} has the wildcard for one character. */
  private static @Nullable LiteralSequence findLiterals(int[] tokens) {
    List<byte[]> literals = new ArrayList<>();
    ByteArrayOutputStream literal = new ByteArrayOutputStream();
    for (int token : tokens) {
      if (token == ANY_CHARACTER) {
        return null;
      } else if (token != ANY_SEQUENCE) {
        literal.writeBytes(Character.toString(token).getBytes(UTF_8));
      } else if (literals.isEmpty() || literal.size() > 0) {
        literals.add(literal.toByteArray());
        literal.reset();
      }
    }
    literals.add(literal.toByteArray());
    return new LiteralSequence(literals);
  }

  /** Returns the escape character, or -1 for none. */
  static int parseEscape(String escape) {
    if (Strings.getLength(escape) > 1) {
      throw new TrivetException(
          SqlState.INVALID_ESCAPE_SEQUENCE,
          "invalid escape string \"" + escape + "\": it must be empty or one character");
    }
    return escape.isEmpty() ? -1 : escape.codePointAt(0);
  }

  public boolean matches(byte[] data, int start, int end) {
    boolean isMatch =
        literals == null ? matchesTokens(data, start, end) : literals.matches(data, start, end);
    if (isMatch && endsWithEscape) {
      throw new TrivetException(
          SqlState.INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character");
    }
    return isMatch;
  }

  /** On a mismatch, only the latest {@code %} needs to absorb one more character. */
  private boolean matchesTokens(byte[] data, int start, int end) {
    int offset = start;
    int index = 0;
    int retryIndex = -1;
    int retryOffset = start;
    while (offset < end || index < tokens.length) {
      int token = index < tokens.length ? tokens[index] : END_OF_PATTERN;
      if (token == ANY_SEQUENCE) {
        if (++index == tokens.length) {
          return true;
        }
        retryIndex = index;
        retryOffset = offset;
      } else if (offset == end) {
        return false;
      } else if (token == ANY_CHARACTER || token == foldCase(Utf8.readCharacter(data, offset))) {
        offset = data[offset] >= 0 ? offset + 1 : Strings.skipCharacters(data, offset, end, 1);
        index++;
      } else if (retryIndex < 0) {
        return false;
      } else {
        Strings.chargeLongOperation(tokens.length);
        retryOffset = findCandidate(data, retryOffset, end, tokens[retryIndex]);
        offset = retryOffset;
        index = retryIndex;
      }
    }
    return true;
  }

  /** Returns the next character's offset after {@code offset} at which {@code token} may match. */
  private int findCandidate(byte[] data, int offset, int end, int token) {
    int candidate = data[offset] >= 0 ? offset + 1 : Strings.skipCharacters(data, offset, end, 1);
    if (token == ANY_CHARACTER) {
      return candidate;
    }
    // Setting this bit maps an upper-case ASCII letter, and no other byte, to the lower-case one.
    int caseBit = caseFolding != null && token >= 'a' && token <= 'z' ? 'a' - 'A' : 0;
    while (candidate < end && data[candidate] >= 0 && (data[candidate] | caseBit) != token) {
      candidate++;
    }
    return candidate;
  }

  private int foldCase(int codePoint) {
    if (caseFolding == null) {
      return codePoint;
    }
    if (codePoint < 0x80) {
      return codePoint >= 'A' && codePoint <= 'Z' ? codePoint + ('a' - 'A') : codePoint;
    }
    return caseFolding.changeCase(codePoint, false);
  }
}
