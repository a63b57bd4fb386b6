package dev.trivet.expression.regex;

import dev.trivet.expression.value.CharacterType;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.function.IntPredicate;

/** The characters that a named class, a literal or a range matches, as in PostgreSQL. */
record CharacterClasses(CharacterType type, boolean ignoresCase) {
  IntPredicate getByName(String name) {
    return switch (name) {
      case "alnum" -> type::isAlphanumeric;
      case "alpha" -> type::isLetter;
      case "ascii" -> code -> code < 0x80;
      case "blank" -> code -> code == ' ' || code == '\t';
      case "cntrl" -> Character::isISOControl;
      case "digit" -> CharacterType::isDigit;
      case "graph" -> code -> type.isPrintable(code) && !type.isSpace(code);
      case "lower" -> ignoresCase ? type::isLetter : type::isLowerCase;
      case "print" -> type::isPrintable;
      case "punct" -> type::isPunctuation;
      case "space" -> type::isSpace;
      case "upper" -> ignoresCase ? type::isLetter : type::isUpperCase;
      case "word" -> type::isWord;
      case "xdigit" -> HexFormat::isHexDigit;
      default -> throw RegexScanner.createSyntaxError("invalid character class");
    };
  }

  /** A title-case letter matches its lower and upper case, and not itself. */
  IntPredicate getLiteral(int literal) {
    int lower = getVariant(literal, false);
    int upper = getVariant(literal, true);
    return code -> code == lower || code == upper;
  }

  /** Adds what {@link #getLiteral} matches to {@code members}. */
  void addLiteral(int literal, BitSet members) {
    members.set(getVariant(literal, false));
    members.set(getVariant(literal, true));
  }

  /** Adds what the code points of {@code ranges} match to {@code members}. */
  void addRanges(BitSet ranges, BitSet members) {
    members.or(ranges);
    if (ignoresCase) {
      ranges.stream().forEach(code -> addLiteral(code, members));
    }
  }

  private int getVariant(int literal, boolean upper) {
    return ignoresCase ? type.changeCase(literal, upper) : literal;
  }
}
