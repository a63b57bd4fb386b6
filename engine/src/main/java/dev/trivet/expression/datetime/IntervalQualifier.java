package dev.trivet.expression.datetime;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Interval;
import dev.trivet.expression.value.Errors;

/**
 * The restriction in a type such as {@code INTERVAL DAY TO SECOND (3)}.
 *
 * @param fields in lower case, such as {@code "day"} or {@code "day to second"}
 * @param precision the number of fractional digits of the seconds
 */
public record IntervalQualifier(String fields, int precision) {
  /** The function that applies a qualifier. It takes an interval, the fields and the precision. */
  public static final String FUNCTION = "restrict_interval";

  public static final int MAX_PRECISION = 6;
  static final IntervalQualifier NONE = new IntervalQualifier("second", MAX_PRECISION);

  /** Returns the text that has, without a qualifier, the value that {@code text} has with it. */
  public String normalizeLiteral(String text) {
    Interval value = IntervalText.parse(text, this);
    try {
      return IntervalText.format(restrictValue(value));
    } catch (ArithmeticException _) {
      throw Errors.createOutOfRange(DataType.INTERVAL);
    }
  }

  public boolean canChangeValue() {
    return getLastField() != DateField.SECOND || precision < MAX_PRECISION || isMinuteToSecond();
  }

  boolean isMinuteToSecond() {
    return fields.equals("minute to second");
  }

  DateField getLastField() {
    return DateField.parse(fields.substring(fields.lastIndexOf(' ') + 1), DataType.INTERVAL);
  }

  /** Drops the fields after the last one, and rounds the seconds half away from zero. */
  public Interval restrictValue(Interval value) {
    Interval truncated =
        getLastField() == DateField.SECOND ? value : getLastField().truncate(value);
    long rounded = DateTimes.roundSeconds(truncated.microseconds(), precision);
    return new Interval(truncated.months(), truncated.days(), rounded);
  }
}
