package dev.trivet.expression.datetime;

import static dev.trivet.columnar.DataType.INTERVAL;
import static dev.trivet.columnar.Interval.MICROSECONDS_PER_DAY;

import dev.trivet.columnar.Interval;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.value.Errors;
import dev.trivet.expression.value.SqlWhitespace;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Text input and output of intervals, in PostgreSQL's default style. */
public final class IntervalText {
  private static final String NUMBER = "[+-]? *(?:[0-9]{1,19}(?:\\.[0-9]{0,30})?|\\.[0-9]{1,30})";
  private static final Pattern FIELD =
      Pattern.compile(
          " *(?:(?<sign>[+-]?)(?:(?<hours>[0-9]{1,12}):(?<minutes>[0-9]{1,2})"
              + "(?::(?<seconds>[0-9]{1,2}(?:\\.[0-9]{0,30})?)|(?<fraction>\\.[0-9]{0,30}))?"
              + "|(?<years>[0-9]{1,9})-(?<months>[0-9]{1,9})(?<dateSeparator>[-./])?)"
              + "|(?<amount>"
              + NUMBER
              + ") *(?<unit>[a-z]*))");
  private static final Pattern PUNCTUATION = Pattern.compile("[\\p{Punct}\\s&&[^-+./:_]]");
  private static final Pattern LONE_POINT = Pattern.compile("(?<![^ ])\\.(?![^ ])");
  private static final Pattern ISO =
      Pattern.compile(
          "p(?=.)(?:(#)y)?(?:(#)m)?(?:(#)w)?(?:(#)d)?(?:t(?:(#)h)?(?:(#)m)?(?:(#)s)?)?"
              .replace("#", NUMBER));
  private static final List<DateField> ISO_FIELDS =
      List.of(
          DateField.YEAR,
          DateField.MONTH,
          DateField.WEEK,
          DateField.DAY,
          DateField.HOUR,
          DateField.MINUTE,
          DateField.SECOND);
  private static final Interval ZERO = new Interval(0, 0, 0);

  private final String text;
  private final IntervalQualifier qualifier;
  private final Set<DateField> seenFields = EnumSet.noneOf(DateField.class);
  private Interval total = ZERO;

  /** A number without a unit counts days only if hours follow it. */
  private boolean expectsHours;

  private IntervalText(String text, IntervalQualifier qualifier) {
    this.text = text;
    this.qualifier = qualifier;
  }

  public static Interval parse(String text) {
    return parse(text, IntervalQualifier.NONE);
  }

  static Interval parse(String text, IntervalQualifier qualifier) {
    try {
      return new IntervalText(text, qualifier).parseFields();
    } catch (ArithmeticException _) {
      throw new TrivetException(
          SqlState.INTERVAL_FIELD_OVERFLOW, "interval field value out of range: \"" + text + "\"");
    }
  }

  public static String format(Interval value) {
    StringJoiner parts = new StringJoiner(" ");
    int[] amounts = {value.months() / 12, value.months() % 12, value.days()};
    String[] units = {" year", " mon", " day"};
    // A positive field shows its sign if it follows a negative one.
    String positiveSign = "";
    for (int index = 0; index < amounts.length; index++) {
      int amount = amounts[index];
      if (amount != 0) {
        parts.add(
            (amount > 0 ? positiveSign : "") + amount + units[index] + (amount == 1 ? "" : "s"));
        positiveSign = amount < 0 ? "+" : "";
      }
    }
    if (value.microseconds() != 0 || parts.length() == 0) {
      StringBuilder time = new StringBuilder(value.microseconds() < 0 ? "-" : positiveSign);
      DateTimePrinter.appendTime(time, value.microseconds());
      parts.add(time);
    }
    return parts.toString();
  }

  private Interval parseFields() {
    String input = SqlWhitespace.stripText(text).toLowerCase(Locale.ROOT);
    Matcher iso = ISO.matcher(input);
    if (iso.matches()) {
      for (int index = 0; index < ISO_FIELDS.size(); index++) {
        addField(ISO_FIELDS.get(index), iso.group(index + 1));
      }
      return total;
    }
    input =
        SqlWhitespace.stripText(
            LONE_POINT.matcher(PUNCTUATION.matcher(input).replaceAll(" ")).replaceAll("0"));
    boolean isNegated = input.endsWith(" ago");
    int end = input.replaceFirst("(?<! ) ++ago$", "").length();
    int offset = 0;
    Matcher matcher = FIELD.matcher(input);
    do {
      if (!matcher.region(offset, end).lookingAt()) {
        throw Errors.createInvalidText(INTERVAL, text);
      }
      offset = matcher.end();
      addMatch(matcher, offset == end);
    } while (offset < end);
    return isNegated ? Intervals.negate(total) : total;
  }

  private void addMatch(Matcher matcher, boolean isLast) {
    String sign = matcher.group("sign");
    if (matcher.group("hours") != null) {
      addTime(matcher, sign);
    } else if (matcher.group("years") != null) {
      if (Integer.parseInt(matcher.group("months")) > 11) {
        throw new ArithmeticException("months exceed their range");
      }
      if (matcher.group("dateSeparator") != null) {
        throw Errors.createInvalidText(INTERVAL, text);
      }
      addField(DateField.YEAR, sign + matcher.group("years"));
      addField(DateField.MONTH, sign + matcher.group("months"));
    } else if (matcher.group("unit").isEmpty()) {
      addField(isLast ? qualifier.getLastField() : DateField.DAY, matcher.group("amount"));
      expectsHours = !isLast;
    } else {
      addField(DateField.find(matcher.group("unit")), matcher.group("amount"));
    }
  }

  /**
   * Two numbers are hours and minutes, unless a fraction or the qualifier makes the last seconds.
   */
  private void addTime(Matcher matcher, String sign) {
    String first = matcher.group("hours");
    String second =
        matcher.group("minutes") + Objects.requireNonNullElse(matcher.group("fraction"), "");
    List<String> amounts =
        matcher.group("seconds") != null
            ? List.of(first, second, matcher.group("seconds"))
            : second.contains(".") || qualifier.isMinuteToSecond()
                ? List.of("0", first, second)
                : List.of(first, second, "0");
    if (Long.parseLong(amounts.get(1)) > 59 || Double.parseDouble(amounts.get(2)) >= 61) {
      throw new ArithmeticException("minutes or seconds exceed their range");
    }
    addField(DateField.HOUR, sign + amounts.get(0));
    addField(DateField.MINUTE, sign + amounts.get(1));
    // Only this form rounds half of a microsecond to even.
    BigDecimal seconds = new BigDecimal(amounts.get(2)).setScale(6, RoundingMode.HALF_EVEN);
    addField(DateField.SECOND, sign + seconds.toPlainString());
  }

  /** Adds an amount, whose fraction cascades to the smaller fields. */
  private void addField(@Nullable DateField field, @Nullable String amountText) {
    if (amountText == null) {
      return;
    }
    Interval unit = field == null || field == DateField.QUARTER ? null : field.getLength();
    if (field == null
        || unit == null
        || !seenFields.add(field)
        || (expectsHours && field != DateField.HOUR)) {
      throw Errors.createInvalidText(INTERVAL, text);
    }
    expectsHours = false;
    BigDecimal amount = new BigDecimal(amountText.replace(" ", ""));
    BigDecimal months = amount.multiply(BigDecimal.valueOf(unit.months()));
    if (unit.months() > 1) {
      months = months.setScale(0, RoundingMode.HALF_EVEN);
    }
    BigDecimal days = cascade(months, Intervals.DAYS_PER_MONTH, amount, unit.days());
    BigDecimal time = cascade(days, MICROSECONDS_PER_DAY, amount, unit.microseconds());
    Interval value =
        new Interval(
            months.toBigInteger().intValueExact(),
            days.toBigInteger().intValueExact(),
            time.setScale(0, RoundingMode.HALF_DOWN).longValueExact());
    total = Intervals.add(total, value);
  }

  private static BigDecimal cascade(BigDecimal larger, long ratio, BigDecimal amount, long unit) {
    return larger
        .remainder(BigDecimal.ONE)
        .multiply(BigDecimal.valueOf(ratio))
        .add(amount.multiply(BigDecimal.valueOf(unit)));
  }
}
