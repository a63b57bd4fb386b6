package dev.trivet.expression.text;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.value.Errors;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A parsed template of {@code to_char} or {@code to_number} for numbers, in the C locale. */
public final class NumberTemplate {
  private static final String KEYWORDS = "EEEE|FM|MI|PL|PR|RN|SG|SP|TH|[,.09BCDGLSV]";
  private static final Pattern KEYWORD =
      Pattern.compile(KEYWORDS + "|" + KEYWORDS.toLowerCase(Locale.ROOT));

  /** {@code keyword} is {@code text} in upper case, or empty if that is a literal character. */
  record Token(String keyword, String text) {}

  private final List<Token> tokens = new ArrayList<>();
  private final Set<String> keywords = new HashSet<>();
  private int integerCount;
  private int fractionCount;
  private int zeroStart = Integer.MAX_VALUE;
  private int zeroEnd;

  /** The number of digit positions before an S that precedes the decimal point, or -1. */
  private int signIndex = -1;

  public NumberTemplate(String template) {
    TemplateScanner.scanTemplate(
        template,
        KEYWORD,
        keyword -> addKeyword(keyword.group()),
        (literal, _) -> tokens.add(new Token("", literal)));
    // An invalid template is a syntax error even if it has an unsupported field.
    for (String keyword : List.of("EEEE", "RN", "V")) {
      if (keywords.contains(keyword)) {
        throw Errors.createUnsupported("the number template field \"" + keyword + "\"");
      }
    }
  }

  List<Token> getTokens() {
    return tokens;
  }

  boolean hasKeyword(String keyword) {
    return keywords.contains(keyword);
  }

  /** Returns whether a keyword puts a sign at a fixed position. */
  boolean hasFixedSign() {
    return hasKeyword("MI") || hasKeyword("PL") || hasKeyword("SG");
  }

  int getIntegerCount() {
    return integerCount;
  }

  int getFractionCount() {
    return fractionCount;
  }

  /** Returns the index of the first integer position that is a 0, or {@code Integer.MAX_VALUE}. */
  int getZeroStart() {
    return zeroStart;
  }

  /** Returns the number of digit positions up to and including the last 0. */
  int getZeroEnd() {
    return zeroEnd;
  }

  int getSignIndex() {
    return signIndex;
  }

  private void addKeyword(String text) {
    String keyword = text.toUpperCase(Locale.ROOT).replace('D', '.');
    rejectConflict(hasKeyword("EEEE"), "\"EEEE\" must be the last pattern used");
    switch (keyword) {
      case "EEEE" ->
          rejectConflict(
              hasFixedSign()
                  || Stream.of("B", "FM", "PR", "RN", "S", "V").anyMatch(this::hasKeyword),
              "\"EEEE\" is incompatible with other formats");
      case "9", "0" -> {
        rejectConflict(hasKeyword("PR"), "\"" + keyword + "\" must be ahead of \"PR\"");
        addDigitPosition(keyword.equals("0"));
      }
      case "." -> rejectConflict(hasKeyword("."), "multiple decimal points");
      case "S" -> {
        rejectConflict(hasKeyword("S"), "cannot use \"S\" twice");
        rejectConflict(
            hasFixedSign() || hasKeyword("PR"),
            "cannot use \"S\" and \"PL\"/\"MI\"/\"SG\"/\"PR\" together");
        signIndex = hasKeyword(".") ? -1 : integerCount;
      }
      case "MI", "PL", "SG" ->
          rejectConflict(hasKeyword("S"), "cannot use \"S\" and \"" + keyword + "\" together");
      case "PR" ->
          rejectConflict(
              hasFixedSign() || hasKeyword("S"),
              "cannot use \"PR\" and \"S\"/\"PL\"/\"MI\"/\"SG\" together");
      default -> {}
    }
    keywords.add(keyword);
    rejectConflict(
        hasKeyword("V") && hasKeyword("."), "cannot use \"V\" and decimal point together");
    tokens.add(new Token(keyword, text));
  }

  private void addDigitPosition(boolean isZero) {
    if (hasKeyword(".")) {
      fractionCount++;
    } else {
      zeroStart = isZero ? Math.min(zeroStart, integerCount) : zeroStart;
      integerCount++;
    }
    zeroEnd = isZero ? integerCount + fractionCount : zeroEnd;
  }

  private static void rejectConflict(boolean hasConflict, String message) {
    if (hasConflict) {
      throw new TrivetException(SqlState.SYNTAX_ERROR, message);
    }
  }
}
