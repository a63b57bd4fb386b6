package dev.trivet.loader;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.datetime.DateTimeParser;
import java.util.regex.Pattern;

/** Refuses the text of a TIME that has a date, an offset from UTC or nanoseconds. */
record TimeChecker(boolean allowRounding) {
  private static final int MAX_PLAIN_LENGTH = "10:00:00.123456".length();
  private static final Pattern EXACT_TIME =
      Pattern.compile("(?i)t?[\\d:]+(\\.\\d{0,6}0*)? *([ap]m)? *(z|utc|gmt|[+-][0:]+)?|allballs");

  /** Returns whether the text is {@code HH:MM:SS} with at most six fraction digits. */
  static boolean isPlain(byte[] data, int start, int end) {
    boolean isPlain = end - start <= MAX_PLAIN_LENGTH;
    for (int index = 0; isPlain && index < end - start; index++) {
      byte character = data[start + index];
      isPlain =
          switch (index) {
            case 2, 5 -> character == ':';
            case 8 -> character == '.';
            default -> character >= '0' && character <= '9';
          };
    }
    return isPlain;
  }

  String checkText(String text) {
    if (!allowRounding && !EXACT_TIME.matcher(text).matches()) {
      long _ = DateTimeParser.parseTimeOfDay(text); // Throws if the text is no time at all.
      throw new InexactValueException(DataType.TIME);
    }
    return text;
  }
}
