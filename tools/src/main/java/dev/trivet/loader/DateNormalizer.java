package dev.trivet.loader;

import dev.trivet.loader.FileOptions.DateOrder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Rewrites a numeric date that ends with its year, and any time after it, in ISO order. */
record DateNormalizer(@Nullable DateOrder order) {
  private static final Pattern YEAR_LAST =
      Pattern.compile("(\\d{1,2})[./-] ?(\\d{1,2})[./-] ?(\\d+)(.*)");
  private static final int YEAR_DIGITS = 4;
  private static final int MAX_MONTH = 12;

  static boolean startsWithYear(byte[] data, int start, int end) {
    return end - start > YEAR_DIGITS
        && data[start + YEAR_DIGITS] == '-'
        && Character.isDigit(data[start + 1])
        && Character.isDigit(data[start + 2]);
  }

  String normalize(String text) {
    Matcher matcher = YEAR_LAST.matcher(text);
    if (!matcher.matches()) {
      return text;
    }
    String year = matcher.group(3);
    if (year.length() != YEAR_DIGITS) {
      throw new AmbiguousValueException("the date is ambiguous: write its year with four digits");
    }
    int first = Integer.parseInt(matcher.group(1));
    int second = Integer.parseInt(matcher.group(2));
    if (order == null && first != second && Math.max(first, second) <= MAX_MONTH) {
      throw new AmbiguousValueException(
          "the order of day and month is ambiguous: use --date-order dmy or --date-order mdy");
    }
    boolean dayFirst = order == null ? first > MAX_MONTH : order == DateOrder.DMY;
    return "%s-%02d-%02d%s"
        .formatted(year, dayFirst ? second : first, dayFirst ? first : second, matcher.group(4));
  }
}
