package dev.trivet.expression.function;

import static dev.trivet.columnar.DataType.DATE;
import static dev.trivet.columnar.DataType.TIMESTAMP;
import static dev.trivet.expression.datetime.DateTimes.MICROSECONDS_PER_SECOND;

import dev.trivet.columnar.DataType.Kind;
import dev.trivet.columnar.Interval;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.datetime.DateField;
import dev.trivet.expression.datetime.DateTimePrinter;
import dev.trivet.expression.datetime.DateTimes;
import dev.trivet.expression.datetime.ZoneAbbreviations;
import dev.trivet.expression.text.DateTemplate;
import dev.trivet.expression.text.NumberTemplatePrinter;
import dev.trivet.expression.value.Errors;
import dev.trivet.expression.value.NumericMath;
import dev.trivet.expression.value.Strings;
import dev.trivet.expression.value.TypeRanges;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Formats a timestamp or an interval for {@code to_char}. */
final class DateTemplatePrinter {
  private static final int NAME_WIDTH = 9;
  private static final Set<String> CALENDAR_KEYWORDS =
      Set.of("Q", "J", "RM", "Y,YYY", "TZ", "TZH", "TZM", "OF");

  private final Arguments row;
  private final @Nullable Interval interval;
  private final long local;

  private DateTemplatePrinter(Arguments row) {
    this.row = row;
    interval = row.getType(0).kind() == Kind.INTERVAL ? row.getInterval(0) : null;
    local = interval == null ? DateTimeFunctions.getLocal(row, 0) : 0;
  }

  /** Formats the first argument of a zoned call. */
  static String format(DateTemplate template, Arguments row) {
    DateTemplatePrinter printer = new DateTemplatePrinter(row);
    StringBuilder result = new StringBuilder();
    for (DateTemplate.Item item : template.items()) {
      result.append(printer.formatItem(item));
    }
    return result.toString();
  }

  private String formatItem(DateTemplate.Item item) {
    String keyword = item.keyword();
    if (interval != null && CALENDAR_KEYWORDS.contains(keyword)) {
      throw Errors.createUnsupported("the template field \"" + keyword + "\" for an interval");
    }
    return switch (keyword) {
      case "" -> item.text();
      case "AM", "PM" -> formatName(item, getField(DateField.HOUR) % 24 < 12 ? "AM" : "PM", 0);
      case "A.M.", "P.M." ->
          formatName(item, getField(DateField.HOUR) % 24 < 12 ? "A.M." : "P.M.", 0);
      case "BC", "AD" -> formatName(item, getDate().getYear() > 0 ? "AD" : "BC", 0);
      case "B.C.", "A.D." -> formatName(item, getDate().getYear() > 0 ? "A.D." : "B.C.", 0);
      case "FX" -> "";
      case "MONTH" -> formatName(item, getDate().getMonth().name(), NAME_WIDTH);
      case "MON" -> formatName(item, getDate().getMonth().name().substring(0, 3), 0);
      case "DAY" -> formatName(item, getDate().getDayOfWeek().name(), NAME_WIDTH);
      case "DY" -> formatName(item, getDate().getDayOfWeek().name().substring(0, 3), 0);
      case "RM" ->
          formatName(item, DateTemplate.ROMAN_MONTHS.get(getDate().getMonthValue() - 1), 4);
      case "TZ" -> formatName(item, getZoneName(), 0);
      case "OF" -> {
        String offset = DateTimePrinter.formatOffset(getOffsetSeconds() / 60 * 60);
        yield item.compact() && offset.charAt(1) == '0'
            ? offset.charAt(0) + offset.substring(2)
            : offset;
      }
      case "TZH" -> DateTimePrinter.formatOffset(getOffsetSeconds()).substring(0, 3);
      case "TZM" -> Strings.padWithZeros(Math.abs(getOffsetSeconds()) / 60 % 60, 2);
      case "Y,YYY" ->
          appendOrdinal(
              item,
              getYear(DateField.YEAR) / 1000
                  + ","
                  + Strings.padWithZeros(getYear(DateField.YEAR) % 1000, 3));
      case "MS" -> appendOrdinal(item, formatFraction(3));
      case "US" -> appendOrdinal(item, formatFraction(6));
      case "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" ->
          appendOrdinal(item, formatFraction(keyword.charAt(2) - '0'));
      case "HH", "HH12" -> {
        // PostgreSQL leaves room for the sign of a negative hour, even if that prints as 12.
        long hour = getNumber(keyword);
        boolean padsSign = hour > 0 && getField(DateField.HOUR) < 0 && !item.compact();
        yield (padsSign ? "0" : "") + formatNumber(item, hour);
      }
      default -> formatNumber(item, getNumber(keyword));
    };
  }

  private long getNumber(String keyword) {
    return switch (keyword) {
      case "HH24" -> getField(DateField.HOUR);
      case "HH", "HH12" -> getField(DateField.HOUR) % 12 == 0 ? 12 : getField(DateField.HOUR) % 12;
      case "MI" -> getField(DateField.MINUTE);
      case "SS" -> getField(DateField.SECOND) / MICROSECONDS_PER_SECOND;
      case "SSSS", "SSSSS" ->
          getField(DateField.HOUR) * 3600 + getNumber("MI") * 60 + getNumber("SS");
      case "YYYY" -> getYear(DateField.YEAR);
      case "YYY", "YY", "Y" ->
          getYear(DateField.YEAR) % NumericMath.getPowerOfTen(keyword.length());
      case "IYYY" -> getYear(DateField.ISOYEAR);
      case "IYY", "IY", "I" ->
          getYear(DateField.ISOYEAR) % NumericMath.getPowerOfTen(keyword.length());
      case "MM" -> getField(DateField.MONTH);
      case "DD" -> getField(DateField.DAY);
      case "DDD" -> getField(DateField.DOY);
      case "IDDD" -> (getField(DateField.WEEK) - 1) * 7 + getField(DateField.ISODOW);
      case "D" -> getField(DateField.DOW) + 1;
      case "ID" -> getField(DateField.ISODOW);
      case "W" -> (getField(DateField.DAY) - 1) / 7 + 1;
      case "WW" -> (getField(DateField.DOY) - 1) / 7 + 1;
      case "IW" -> getField(DateField.WEEK);
      case "CC" -> getField(DateField.CENTURY);
      case "Q" -> getField(DateField.QUARTER);
      case "J" -> getDate().toEpochDay() - TypeRanges.getMinimum(DATE);
      default -> throw new IllegalArgumentException("unknown template keyword " + keyword);
    };
  }

  private static String formatNumber(DateTemplate.Item item, long value) {
    int width =
        switch (item.keyword()) {
          case "HH24", "HH12" -> 2;
          case "SSSS", "SSSSS", "ID" -> 1;
          case "IDDD" -> 3;
          // Only DD counts a minus sign toward its width.
          case "DD" -> value < 0 ? 1 : 2;
          default -> item.keyword().length();
        };
    return appendOrdinal(item, Strings.padWithZeros(value, item.compact() ? 1 : width));
  }

  private static String appendOrdinal(DateTemplate.Item item, String digits) {
    return item.ordinal().isEmpty()
        ? digits
        : digits + NumberTemplatePrinter.getOrdinalSuffix(digits, item.ordinal().equals("TH"));
  }

  /** Gives an upper-case name the case of its keyword. */
  private static String formatName(DateTemplate.Item item, String name, int width) {
    int upperCount = Character.isLowerCase(item.text().charAt(0)) ? 0 : 1;
    String cased =
        item.text().equals(item.keyword())
            ? name
            : name.substring(0, upperCount) + name.substring(upperCount).toLowerCase(Locale.ROOT);
    return item.compact() ? cased : cased + " ".repeat(Math.max(0, width - name.length()));
  }

  private String formatFraction(int digitCount) {
    long microseconds = getField(DateField.SECOND) % MICROSECONDS_PER_SECOND;
    long fraction = microseconds / NumericMath.getPowerOfTen(6 - digitCount);
    return Strings.padWithZeros(fraction, fraction < 0 ? digitCount - 1 : digitCount);
  }

  private long getField(DateField field) {
    return interval == null
        ? field.extract(TIMESTAMP, local, ZoneOffset.UTC)
        : field.extract(interval);
  }

  private long getYear(DateField field) {
    return interval == null ? Math.abs(getField(field)) : getField(field);
  }

  private LocalDate getDate() {
    if (interval != null) {
      throw new TrivetException(
          SqlState.INVALID_DATETIME_FORMAT, "invalid format specification for an interval value");
    }
    return DateTimes.getDate(local);
  }

  private int getOffsetSeconds() {
    return interval == null ? (int) ((local - row.getLong(0)) / MICROSECONDS_PER_SECOND) : 0;
  }

  private String getZoneName() {
    return row.getType(0).kind() == Kind.TIMESTAMPTZ
        ? ZoneAbbreviations.getAbbreviation(row.getZone(), row.getLong(0))
        : "";
  }
}
