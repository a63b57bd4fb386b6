package dev.trivet.expression;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A parsed template of {@code to_char}, {@code to_date} or {@code to_timestamp}. */
record DateTemplate(List<Item> items) {
  private static final String KEYWORDS =
      "HH24|HH12|HH|MI|SSSSS?|SS|MS|US|FF[1-6]|[AP]M|[AP]\\.M\\.|Y,YYY|YYYY|YYY|YY|Y|IYYY|IYY|IY"
          + "|IW|IDDD|ID|I|BC|AD|MONTH|MON|MM|DAY|DY|DDD|DD|D|WW|W|CC|J|Q|RM|TZH|TZM|TZ|OF";
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?<fill>FM|fm)?(?:TM|tm)?(?<keyword>Month|Mon|Day|Dy|%s|%s)(?<ordinal>TH|th)?"
                  .formatted(KEYWORDS, KEYWORDS.toLowerCase(Locale.ROOT))
              + "|FX|fx|\"(?<quoted>[^\"]*)\"?|\\\\(?<quote>\")|(?<literal>.)",
          Pattern.DOTALL);

  /**
   * A keyword or literal text.
   *
   * @param keyword in upper case, or empty for literal text
   * @param text the literal text, or the keyword as written, whose case the output follows
   * @param compact whether the prefix FM suppresses padding
   * @param ordinal the suffix TH as written, or empty
   */
  record Item(String keyword, String text, boolean compact, String ordinal) {}

  static DateTemplate parse(String template) {
    List<Item> items = new ArrayList<>();
    Matcher token = TOKEN.matcher(template);
    while (token.find()) {
      String keyword = token.group("keyword");
      if (keyword != null) {
        String ordinal = Objects.requireNonNullElse(token.group("ordinal"), "");
        items.add(
            new Item(
                keyword.toUpperCase(Locale.ROOT), keyword, token.group("fill") != null, ordinal));
      } else {
        Stream.of("quoted", "quote", "literal")
            .map(token::group)
            .filter(Objects::nonNull)
            .forEach(text -> items.add(new Item("", text, false, "")));
      }
    }
    return new DateTemplate(List.copyOf(items));
  }
}
