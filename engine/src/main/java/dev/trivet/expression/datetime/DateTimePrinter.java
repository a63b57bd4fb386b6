package dev.trivet.expression.datetime;

import static dev.trivet.expression.datetime.DateTimes.MICROSECONDS_PER_SECOND;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.expression.value.Strings;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;

/** Text output of dates, times and timestamps in the ISO style. */
public final class DateTimePrinter {
  private DateTimePrinter() {}

  public static String format(DataType type, long value, ZoneId zone) {
    boolean hasZone = type.kind() == Kind.TIMESTAMPTZ;
    long local = hasZone ? TimeZones.convertToLocal(value, zone) : value;
    LocalDate date =
        type.kind() == Kind.DATE ? LocalDate.ofEpochDay(value) : DateTimes.getDate(local);
    StringBuilder text = new StringBuilder(32);
    text.append(Strings.padWithZeros(Math.abs(DateTimes.getCivilYear(date.getYear())), 4));
    appendTwoDigits(text.append('-'), date.getMonthValue());
    appendTwoDigits(text.append('-'), date.getDayOfMonth());
    if (type.kind() != Kind.DATE) {
      appendTime(text.append(' '), DateTimes.getTimeOfDay(local));
    }
    if (hasZone) {
      text.append(formatOffset(TimeZones.getOffsetSeconds(value, zone)));
    }
    return text.append(date.getYear() > 0 ? "" : " BC").toString();
  }

  public static String formatTime(long microseconds) {
    StringBuilder text = new StringBuilder();
    appendTime(text, microseconds);
    return text.toString();
  }

  /** Appends the magnitude of a time, with a fraction only if it has one. */
  static void appendTime(StringBuilder text, long microseconds) {
    long seconds = Math.abs(microseconds / MICROSECONDS_PER_SECOND);
    appendTwoDigits(text, seconds / 3600);
    appendTwoDigits(text.append(':'), seconds / 60 % 60);
    appendTwoDigits(text.append(':'), seconds % 60);
    long fraction = Math.abs(microseconds % MICROSECONDS_PER_SECOND);
    if (fraction != 0) {
      text.append('.').append(Strings.trim(Strings.padWithZeros(fraction, 6), "0", false, true));
    }
  }

  /** Returns {@code +HH}, followed by the minutes and seconds that are needed. */
  public static String formatOffset(int offsetSeconds) {
    String id = offsetSeconds == 0 ? "+00" : ZoneOffset.ofTotalSeconds(offsetSeconds).getId();
    return id.endsWith(":00") ? id.substring(0, id.length() - ":00".length()) : id;
  }

  private static void appendTwoDigits(StringBuilder text, long value) {
    text.append(value < 10 ? "0" : "").append(value);
  }
}
