package dev.trivet.expression.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.ByteRanges;

/** Case conversion of text. Each character maps to one, whose UTF-8 length can differ. */
public final class LetterCase {
  private static final long ONES = 0x0101_0101_0101_0101L;
  private static final long HIGH_BITS = ONES << 7;

  private LetterCase() {}

  public static String convert(String text, boolean upper, CharacterType characterType) {
    Strings.chargeLongOperation(text.length());
    StringBuilder result = new StringBuilder(text.length());
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      result.appendCodePoint(characterType.changeCase(codePoint, upper));
      index += Character.charCount(codePoint);
    }
    return result.toString();
  }

  /** Converts UTF-8 {@code text}, which it overwrites and may return. */
  public static byte[] convertBytes(byte[] text, boolean upper, CharacterType characterType) {
    // A character that is already converted maps to itself.
    return tryConvertInPlace(text, text.length, upper, characterType)
        ? text
        : convert(new String(text, UTF_8), upper, characterType).getBytes(UTF_8);
  }

  /**
   * Computes {@code initcap} of UTF-8 {@code text}, which it overwrites and may return. A word is a
   * run of letters and digits.
   */
  public static byte[] capitalizeWords(byte[] text, CharacterType characterType) {
    Strings.chargeLongOperation(text.length);
    if (!convertAsciiLetters(text, text.length, false)) {
      return capitalizeCharacters(new String(text, UTF_8), characterType).getBytes(UTF_8);
    }
    boolean startsWord = true;
    for (int offset = 0; offset < text.length; offset++) {
      boolean isLetter = text[offset] >= 'a' && text[offset] <= 'z';
      if (startsWord && isLetter) {
        text[offset] = (byte) (text[offset] - ('a' - 'A'));
      }
      startsWord = !isLetter && !CharacterType.isDigit(text[offset]);
    }
    return text;
  }

  private static String capitalizeCharacters(String text, CharacterType characterType) {
    StringBuilder result = new StringBuilder(text.length());
    boolean startsWord = true;
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      result.appendCodePoint(characterType.changeCase(codePoint, startsWord));
      startsWord = !characterType.isAlphanumeric(codePoint);
      index += Character.charCount(codePoint);
    }
    return result.toString();
  }

  /**
   * Converts the first {@code length} bytes of UTF-8 {@code text} in place.
   *
   * @return false if a character would change its length, in which case only some are converted
   */
  public static boolean tryConvertInPlace(
      byte[] text, int length, boolean upper, CharacterType characterType) {
    if (convertAsciiLetters(text, length, upper)) {
      return true;
    }
    int offset = 0;
    while (offset < length) {
      if (offset <= length - Long.BYTES && (ByteRanges.readWord(text, offset) & HIGH_BITS) == 0) {
        offset += Long.BYTES;
      } else if (text[offset] >= 0) {
        offset++;
      } else {
        int codePoint = Utf8.readCharacter(text, offset);
        int result = characterType.changeCase(codePoint, upper);
        if (Utf8.getLength(result) != Utf8.getLength(codePoint)) {
          return false;
        }
        Utf8.replaceCharacter(text, offset, result);
        offset += Utf8.getLength(result);
      }
    }
    return true;
  }

  /** Converts eight bytes at a time, and returns whether all are ASCII. */
  private static boolean convertAsciiLetters(byte[] text, int length, boolean upper) {
    int first = upper ? 'a' : 'A';
    int last = upper ? 'z' : 'Z';
    long seenBits = 0;
    int offset = 0;
    for (; offset <= length - Long.BYTES; offset += Long.BYTES) {
      long word = ByteRanges.readWord(text, offset);
      long ascii = word & ~HIGH_BITS;
      // The high bit of each byte that is a letter of the other case.
      long letters =
          (ascii + (0x80 - first) * ONES) & ~(ascii + (0x7F - last) * ONES) & ~word & HIGH_BITS;
      ByteRanges.writeWord(text, offset, word ^ (letters >>> 2));
      seenBits |= word;
    }
    for (; offset < length; offset++) {
      seenBits |= text[offset];
      if (text[offset] >= first && text[offset] <= last) {
        text[offset] = (byte) (text[offset] ^ ('a' - 'A'));
      }
    }
    return (seenBits & HIGH_BITS) == 0;
  }
}
