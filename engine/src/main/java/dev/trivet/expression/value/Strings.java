package dev.trivet.expression.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.ByteRanges;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.cpu.TimeSlice;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/** String operations that count code points, as PostgreSQL does. */
public final class Strings {
  /** The longest string that a function may build, in characters. */
  public static final int MAX_LENGTH = 4 << 20;

  private static final int MAX_NAME_BYTES = 63;

  /** Below this, the checkpoints between rows are frequent enough. */
  private static final int MIN_CHARGED_LENGTH = 128;

  private static final int MAX_COMPARISONS_PER_SEARCH = 1 << 20;

  private Strings() {}

  /** Charges one pass over {@code length} characters to the thread's {@link TimeSlice}. */
  public static void chargeLongOperation(long length) {
    if (length >= MIN_CHARGED_LENGTH) {
      TimeSlice.chargeWork(length);
    }
  }

  /** A preemptible {@link String#indexOf(String, int)}, whose worst case is quadratic. */
  public static int findSubstring(String text, String substring, int fromIndex) {
    int length = substring.length();
    int windowLength = 1 + MAX_COMPARISONS_PER_SEARCH / Math.max(1, length);
    int start = fromIndex;
    for (; start < text.length() - length - windowLength; start += windowLength) {
      int index = text.indexOf(substring, start, start + windowLength + length);
      chargeLongOperation((long) length * (index < 0 ? windowLength : index - start));
      if (index >= 0) {
        return index;
      }
    }
    return text.indexOf(substring, start);
  }

  public static int getLength(String text) {
    return text.codePointCount(0, text.length());
  }

  /** Returns the characters from the zero-based {@code start} up to {@code end}, both clamped. */
  public static String slice(String text, long start, long end) {
    int length = getLength(text);
    int first = Math.clamp(start, 0, length);
    int last = Math.clamp(end, first, length);
    return text.substring(text.offsetByCodePoints(0, first), text.offsetByCodePoints(0, last));
  }

  /** Removes the characters of {@code characters} from either end. */
  public static String trim(String text, String characters, boolean leading, boolean trailing) {
    int start = 0;
    int end = text.length();
    while (leading && start < end && containsCharacter(characters, text.codePointAt(start))) {
      start = text.offsetByCodePoints(start, 1);
    }
    while (trailing && start < end && containsCharacter(characters, text.codePointBefore(end))) {
      end = text.offsetByCodePoints(end, -1);
    }
    return text.substring(start, end);
  }

  private static boolean containsCharacter(String characters, int codePoint) {
    chargeLongOperation(characters.length());
    return characters.indexOf(codePoint) >= 0;
  }

  /** Returns the whole characters of {@code name} that fit in 63 bytes of UTF-8. */
  public static String truncateName(String name) {
    // A char takes at most three bytes.
    if (name.length() <= MAX_NAME_BYTES / 3) {
      return name;
    }
    CharBuffer characters = CharBuffer.wrap(name);
    StandardCharsets.UTF_8
        .newEncoder()
        .encode(characters, ByteBuffer.allocate(MAX_NAME_BYTES), true);
    return name.substring(0, characters.position());
  }

  /** Applies an explicit cast to a string type, which truncates silently. */
  public static String truncate(String text, DataType type) {
    if (type.precision() == 0) {
      return text;
    }
    String kept = slice(text, 0, type.precision());
    return type.kind() == Kind.CHAR ? trim(kept, " ", false, true) : kept;
  }

  /** Returns the end of the value that {@code type} stores. Only spaces may be cut off. */
  public static int fitLength(byte[] data, int start, int end, DataType type) {
    int trimmedEnd = end;
    while (trimmedEnd > start && data[trimmedEnd - 1] == ' ') {
      trimmedEnd--;
    }
    int limit = end;
    if (type.precision() > 0 && end - start > type.precision()) {
      limit = skipCharacters(data, start, end, type.precision());
      if (limit < trimmedEnd) {
        throw new TrivetException(
            SqlState.STRING_DATA_RIGHT_TRUNCATION, "value too long for type " + type);
      }
    }
    return type.kind() == Kind.CHAR && !type.storesPadding() ? trimmedEnd : limit;
  }

  /** Returns the offset after {@code count} UTF-8 characters, or {@code end} if there are fewer. */
  public static int skipCharacters(byte[] data, int start, int end, long count) {
    int offset = start;
    for (long skipped = 0; skipped < count && offset < end; skipped++) {
      do {
        offset++;
      } while (offset < end && (data[offset] & 0xC0) == 0x80);
    }
    return offset;
  }

  /** Returns whether all bytes are from 1 to 127. */
  public static boolean isAsciiWithoutZero(byte[] data, int start, int end) {
    long ones = 0x0101_0101_0101_0101L;
    long signs = 0;
    int index = start;
    for (; index <= end - Long.BYTES; index += Long.BYTES) {
      long word = ByteRanges.readWord(data, index);
      signs |= word | (word - ones);
    }
    // The last bytes are padded with ones.
    int halfShift = 4 * (end - index);
    long word =
        ByteRanges.readPrefix(data, index, end - index) | (ones >>> halfShift >>> halfShift);
    return ((signs | word | (word - ones)) & (ones << 7)) == 0;
  }

  /** Rejects malformed UTF-8 and the zero byte. */
  public static void checkEncoding(byte[] data, int start, int end) {
    if (isAsciiWithoutZero(data, start, end)) {
      return;
    }
    ByteBuffer input = ByteBuffer.wrap(data, start, end - start);
    UTF_8.newDecoder().decode(input, CharBuffer.allocate(end - start), true);
    int invalidIndex = start;
    while (invalidIndex < input.position() && data[invalidIndex] != 0) {
      invalidIndex++;
    }
    if (invalidIndex < end) {
      throw new TrivetException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "invalid byte sequence for encoding \"UTF8\": 0x"
              + HexFormat.of().toHexDigits(data[invalidIndex]));
    }
  }

  public static void checkLength(long length) {
    if (length > MAX_LENGTH) {
      throw new TrivetException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "requested length " + length + " exceeds the limit of " + MAX_LENGTH + " characters");
    }
  }

  /** Formats a value with at least {@code width} digits. */
  public static String padWithZeros(long value, int width) {
    String digits = Long.toString(Math.abs(value));
    return (value < 0 ? "-" : "") + "0".repeat(Math.max(0, width - digits.length())) + digits;
  }
}
