package dev.trivet.expression;

import static dev.trivet.columnar.DataType.DATE;
import static dev.trivet.expression.DateTimes.MICROSECONDS_PER_SECOND;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Reads the fields of one text for {@code to_date} and {@code to_timestamp}. */
final class DateTemplateParser {
  private static final Set<String> NAME_KEYWORDS =
      Set.of("", "MONTH", "MON", "DAY", "DY", "AM", "PM", "BC", "AD");

  private final String text;
  private final Map<String, Integer> fields = new HashMap<>();
  private int offset;

  DateTemplateParser(String text, DateTemplate template) {
    this.text = text;
    List<DateTemplate.Item> items = template.items();
    for (int index = 0; index < items.size() && offset < text.length(); index++) {
      DateTemplate.Item item = items.get(index);
      if (item.keyword().isEmpty()) {
        skipLiteral(item.text());
      } else {
        boolean precedesNumber =
            index + 1 < items.size() && !NAME_KEYWORDS.contains(items.get(index + 1).keyword());
        readField(item.keyword(), precedesNumber && !item.compact() && item.ordinal().isEmpty());
        offset = Math.min(text.length(), offset + item.ordinal().length());
      }
    }
  }

  LocalDate getDate() {
    int civilYear = fields.getOrDefault("YYYY", 0);
    int year = fields.getOrDefault("BC", 0) == 1 ? 1 - civilYear : civilYear;
    if (fields.containsKey("J")) {
      return LocalDate.ofEpochDay(
          getField("J", 0, Integer.MAX_VALUE) + TypeRanges.getMinimum(DATE));
    }
    if (fields.containsKey("IW")) {
      LocalDate firstMonday = LocalDate.of(year, 1, 4).with(DayOfWeek.MONDAY);
      return firstMonday.plusWeeks(getField("IW", 1, 53) - 1L).plusDays(getField("ID", 1, 7) - 1L);
    }
    if (fields.containsKey("DDD")) {
      return LocalDate.ofYearDay(year, getField("DDD", 1, Year.of(year).length()));
    }
    YearMonth month = YearMonth.of(year, getField("MM", 1, 12));
    return month.atDay(getField("DD", 1, month.lengthOfMonth()));
  }

  long getInstant(ZoneId sessionZone) {
    int hour = getField("HH24", 0, 23);
    if (fields.containsKey("HH")) {
      hour = getField("HH", 1, 12) % 12 + 12 * fields.getOrDefault("PM", 0);
    }
    long microseconds =
        getField("SS", 0, 59) * MICROSECONDS_PER_SECOND + getField("US", 0, 999_999);
    long local =
        DateTimes.combine(
            getDate(), DateTimes.combineTime(hour, getField("MI", 0, 59), microseconds));
    if (!fields.containsKey("TZH")) {
      return TimeZones.convertToInstant(local, sessionZone);
    }
    long zoneOffset = DateTimes.combineTime(getField("TZH", 0, 15), getField("TZM", 0, 59), 0);
    return local - fields.getOrDefault("sign", 1) * zoneOffset;
  }

  /** Returns a field within its range; an absent field is {@code minimum}. */
  private int getField(String keyword, int minimum, int maximum) {
    int value = fields.getOrDefault(keyword, minimum);
    if (value < minimum || value > maximum) {
      throw DateTimeParser.createFieldOverflow(text);
    }
    return value;
  }

  /** A separator in the template matches any separator or nothing; a letter matches anything. */
  private void skipLiteral(String literal) {
    for (int index = 0; index < literal.length() && offset < text.length(); index++) {
      if (Character.isLetterOrDigit(literal.charAt(index))
          || !Character.isLetterOrDigit(text.charAt(offset))) {
        offset++;
      }
    }
  }

  private void readField(String keyword, boolean fixedWidth) {
    while (offset < text.length() && text.charAt(offset) == ' ') {
      offset++;
    }
    switch (keyword) {
      case "MONTH", "MON" -> fields.put("MM", readName(keyword, Month.values()) + 1);
      case "DAY", "DY" -> readName(keyword, DayOfWeek.values());
      case "AM", "PM" -> fields.put("PM", readName(keyword, new String[] {"AM", "PM"}));
      case "BC", "AD" -> fields.put("BC", readName(keyword, new String[] {"AD", "BC"}));
      case "YYYY", "IYYY" -> fields.put("YYYY", readNumber(keyword, fixedWidth, 4));
      case "YY" -> {
        int year = readNumber(keyword, fixedWidth, 2);
        fields.put("YYYY", year < 100 ? DateTimeParser.expandYear(year) : year);
      }
      case "HH", "HH12" -> fields.put("HH", readNumber(keyword, fixedWidth, 2));
      case "MM", "DD", "HH24", "MI", "SS", "IW", "TZM" ->
          fields.put(keyword, readNumber(keyword, fixedWidth, 2));
      case "DDD" -> fields.put(keyword, readNumber(keyword, fixedWidth, 3));
      case "J" -> fields.put(keyword, readNumber(keyword, fixedWidth, 7));
      case "ID", "D", "Q" -> fields.put(keyword, readNumber(keyword, fixedWidth, 1));
      case "MS", "US", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" -> {
        int start = offset;
        int value = readNumber(keyword, true, keyword.equals("MS") ? 3 : 6);
        fields.put("US", value * (int) NumericMath.getPowerOfTen(6 - (offset - start)));
      }
      case "TZH" -> {
        offset += text.startsWith("+", offset) || text.startsWith("-", offset) ? 1 : 0;
        fields.put("sign", text.startsWith("-", offset - 1) ? -1 : 1);
        fields.put(keyword, readNumber(keyword, fixedWidth, 2));
      }
      default -> throw Errors.createUnsupported("reading the template field \"" + keyword + "\"");
    }
  }

  private int readName(String keyword, Object[] names) {
    boolean isAbbreviated = keyword.equals("MON") || keyword.equals("DY");
    for (int index = 0; index < names.length; index++) {
      String name = names[index].toString();
      int length = isAbbreviated ? 3 : name.length();
      if (text.regionMatches(true, offset, name, 0, length)) {
        offset += length;
        return index;
      }
    }
    throw createInvalidValue(keyword);
  }

  private int readNumber(String keyword, boolean fixedWidth, int width) {
    int start = offset;
    int limit = Math.min(text.length(), start + (fixedWidth ? width : 9));
    while (offset < limit && text.charAt(offset) >= '0' && text.charAt(offset) <= '9') {
      offset++;
    }
    if (offset == start) {
      throw createInvalidValue(keyword);
    }
    return Integer.parseInt(text, start, offset, 10);
  }

  private TrivetException createInvalidValue(String keyword) {
    return new TrivetException(
        SqlState.INVALID_DATETIME_FORMAT,
        "invalid value \"" + text.substring(offset) + "\" for \"" + keyword + "\"");
  }
}
