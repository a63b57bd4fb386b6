package dev.trivet.expression.value;

import java.util.BitSet;

/**
 * The letter case and the classes of characters, which PostgreSQL takes from a collation's {@code
 * LC_CTYPE}. Each function that depends on them is registered once for each constant.
 */
public enum CharacterType {
  /** The default, which is PostgreSQL 17's built-in {@code C.UTF-8}: Unicode 15.1, simple case. */
  UNICODE(""),

  /** The collation {@code C}, in which no character outside ASCII has a case or a class. */
  ASCII("_ascii");

  /** The code points that Java 25's Unicode 16.0 has added, which count as unassigned. */
  private static final BitSet NEWER_CHARACTERS =
      parseRanges(
          """
          897 1B4E-1B4F 1B7F 1C89-1C8A 2427-2429 31E4-31E5 A7CB-A7CD A7DA-A7DC 105C0-105F3
          10D40-10D65 10D69-10D85 10D8E-10D8F 10EC2-10EC4 10EFC 11380-11389 1138B 1138E 11390-113B5
          113B7-113C0 113C2 113C5 113C7-113CA 113CC-113D5 113D7-113D8 113E1-113E2 116D0-116E3
          11BC0-11BE1 11BF0-11BF9 11F5A 13460-143FA 16100-16139 16D40-16D79 18CFF 1CC00-1CCF9
          1CD00-1CEB3 1E5D0-1E5FA 1E5FF 1F8B2-1F8BB 1F8C0-1F8C1 1FA89 1FA8F 1FABE 1FAC6 1FADC 1FADF
          1FAE9 1FBCB-1FBEF""");

  /** The combining characters that are alphabetic only since Unicode 16.0. */
  private static final BitSet NEWER_LETTERS = parseRanges("363-36F 1DD3-1DE6");

  private static final int NEXT_LINE = 0x85;

  private final String functionSuffix;

  CharacterType(String functionSuffix) {
    this.functionSuffix = functionSuffix;
  }

  /** Returns the name under which the variant of {@code function} for this type is registered. */
  public String qualifyFunction(String function) {
    return function + functionSuffix;
  }

  /** The inverse of {@link #qualifyFunction}. It leaves any other name as it is. */
  public static String getBaseFunction(String function) {
    return function.endsWith(ASCII.functionSuffix)
        ? function.substring(0, function.length() - ASCII.functionSuffix.length())
        : function;
  }

  public int changeCase(int codePoint, boolean upper) {
    int result = upper ? Character.toUpperCase(codePoint) : Character.toLowerCase(codePoint);
    return isCovered(codePoint) && isCovered(result) ? result : codePoint;
  }

  public boolean isLetter(int codePoint) {
    return isCovered(codePoint)
        && Character.isAlphabetic(codePoint)
        && !NEWER_LETTERS.get(codePoint);
  }

  /** The digits of other scripts do not count. */
  public static boolean isDigit(int codePoint) {
    return codePoint >= '0' && codePoint <= '9';
  }

  public boolean isAlphanumeric(int codePoint) {
    return isDigit(codePoint) || isLetter(codePoint);
  }

  public boolean isWord(int codePoint) {
    return codePoint == '_' || isAlphanumeric(codePoint);
  }

  public boolean isUpperCase(int codePoint) {
    return isCovered(codePoint) && Character.isUpperCase(codePoint);
  }

  public boolean isLowerCase(int codePoint) {
    return isCovered(codePoint) && Character.isLowerCase(codePoint);
  }

  public boolean isSpace(int codePoint) {
    return isCovered(codePoint)
        && (Character.isSpaceChar(codePoint)
            || (codePoint >= '\t' && codePoint <= '\r')
            || codePoint == NEXT_LINE);
  }

  public boolean isPrintable(int codePoint) {
    return switch (getCategory(codePoint)) {
      case Character.UNASSIGNED,
          Character.CONTROL,
          Character.SURROGATE,
          Character.LINE_SEPARATOR,
          Character.PARAGRAPH_SEPARATOR ->
          false;
      default -> true;
    };
  }

  /** Symbols count too, as in POSIX. */
  public boolean isPunctuation(int codePoint) {
    return switch (getCategory(codePoint)) {
      case Character.CONNECTOR_PUNCTUATION,
          Character.DASH_PUNCTUATION,
          Character.START_PUNCTUATION,
          Character.END_PUNCTUATION,
          Character.INITIAL_QUOTE_PUNCTUATION,
          Character.FINAL_QUOTE_PUNCTUATION,
          Character.OTHER_PUNCTUATION,
          Character.MATH_SYMBOL,
          Character.CURRENCY_SYMBOL,
          Character.MODIFIER_SYMBOL,
          Character.OTHER_SYMBOL ->
          !isLetter(codePoint);
      default -> false;
    };
  }

  private int getCategory(int codePoint) {
    return isCovered(codePoint) ? Character.getType(codePoint) : Character.UNASSIGNED;
  }

  /** Returns whether the properties of {@code codePoint} in {@link Character} apply. */
  private boolean isCovered(int codePoint) {
    return codePoint < 0x80 || (this == UNICODE && !NEWER_CHARACTERS.get(codePoint));
  }

  private static BitSet parseRanges(String ranges) {
    BitSet codePoints = new BitSet();
    for (String range : ranges.split("\\s", -1)) {
      String[] bounds = range.split("-", -1);
      codePoints.set(
          Integer.parseInt(bounds[0], 16), Integer.parseInt(bounds[bounds.length - 1], 16) + 1);
    }
    return codePoints;
  }
}
