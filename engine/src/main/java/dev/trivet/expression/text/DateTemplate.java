package dev.trivet.expression.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** A parsed template of {@code to_char}, {@code to_date} or {@code to_timestamp}. */
public record DateTemplate(List<Item> items) {
  private static final String KEYWORDS =
      "HH24|HH12|HH|MI|SSSSS?|SS|MS|US|FF[1-6]|[AP]M|[AP]\\.M\\.|Y,YYY|YYYY|YYY|YY|Y|IYYY|IYY|IY"
          + "|IW|IDDD|ID|I|BC|AD|B\\.C\\.|A\\.D\\.|MONTH|MON|MM|DAY|DY|DDD|DD|D|WW|W|CC|J|Q|RM"
          + "|TZH|TZM|TZ|OF|FX";
  private static final Pattern TOKEN =
      Pattern.compile(
          "(FM|fm|TM|tm)?(Month|Mon|Day|Dy|%s|%s)(?:(TH|th)|SP)?"
                  .formatted(KEYWORDS, KEYWORDS.toLowerCase(Locale.ROOT))
              + "|FM|fm|TM|tm");
  public static final List<String> ROMAN_MONTHS =
      List.of("I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII");

  /**
   * A keyword or one literal character.
   *
   * @param keyword in upper case, or empty for literal text
   * @param text the literal text, or the keyword as written, whose case the output follows
   * @param compact whether the prefix FM suppresses padding
   * @param ordinal the suffix TH as written, or empty
   * @param separator whether it is an unquoted space or punctuation character
   */
  public record Item(
      String keyword, String text, boolean compact, String ordinal, boolean separator) {}

  public static DateTemplate parse(String template) {
    List<Item> items = new ArrayList<>();
    TemplateScanner.scanTemplate(
        template,
        TOKEN,
        token -> addKeyword(token, items),
        (text, isQuoted) ->
            items.add(new Item("", text, false, "", !isQuoted && isSeparator(text.charAt(0)))));
    return new DateTemplate(List.copyOf(items));
  }

  static boolean isSeparator(int character) {
    return character < 0x7f && !Character.isLetterOrDigit(character);
  }

  /** Ignores a prefix without a keyword. The prefix TM suppresses only the padding of names. */
  private static void addKeyword(MatchResult token, List<Item> items) {
    String text = token.group(2);
    if (text != null) {
      String keyword = text.toUpperCase(Locale.ROOT);
      String prefix = token.group(1);
      boolean compact =
          prefix != null
              && (prefix.equalsIgnoreCase("FM")
                  || keyword.equals("MONTH")
                  || keyword.equals("DAY"));
      items.add(
          new Item(keyword, text, compact, Objects.requireNonNullElse(token.group(3), ""), false));
    }
  }
}
