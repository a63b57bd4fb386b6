package dev.trivet.expression.regex;

import java.util.HexFormat;
import java.util.function.IntPredicate;

/** The character classes of the C locale. */
final class CharacterClasses {
  private CharacterClasses() {}

  static IntPredicate getByName(String name) {
    return switch (name) {
      case "alnum" -> CharacterClasses::isAlphanumeric;
      case "alpha" -> CharacterClasses::isLetter;
      case "ascii" -> code -> code < 0x80;
      case "blank" -> code -> code == ' ' || code == '\t';
      case "cntrl" -> Character::isISOControl;
      case "digit" -> CharacterClasses::isDigit;
      case "graph" -> code -> code > ' ' && code <= '~';
      case "lower" -> code -> code >= 'a' && code <= 'z';
      case "print" -> code -> code >= ' ' && code <= '~';
      case "punct" -> getByName("graph").and(code -> !isAlphanumeric(code));
      case "space" -> CharacterClasses::isSpace;
      case "upper" -> code -> code >= 'A' && code <= 'Z';
      case "word" -> CharacterClasses::isWord;
      case "xdigit" -> HexFormat::isHexDigit;
      default -> throw RegexScanner.createSyntaxError("invalid character class");
    };
  }

  static IntPredicate ignoreCase(IntPredicate members) {
    return code -> members.test(code) || (isLetter(code) && members.test(code ^ 0x20));
  }

  static boolean isWord(int code) {
    return isAlphanumeric(code) || code == '_';
  }

  static boolean isAlphanumeric(int code) {
    return isLetter(code) || isDigit(code);
  }

  static boolean isDigit(int code) {
    return code >= '0' && code <= '9';
  }

  static boolean isSpace(int code) {
    return code == ' ' || (code >= '\t' && code <= '\r');
  }

  static boolean isLetter(int code) {
    return (code | 0x20) >= 'a' && (code | 0x20) <= 'z';
  }
}
