package dev.trivet.expression.text;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.datetime.DateTimeParser;
import dev.trivet.expression.text.DateTemplate.Item;
import dev.trivet.expression.value.Errors;
import dev.trivet.expression.value.NumericMath;
import java.time.DayOfWeek;
import java.time.Month;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the fields of one text for {@code to_date} and {@code to_timestamp}. */
public final class DateTemplateParser {
  private static final Pattern NON_NUMERIC_KEYWORD =
      Pattern.compile("MON(TH)?|DA?Y|RM|[ABP].*|FX|TZH?|OF");
  private static final Pattern INTEGER = Pattern.compile("[+-]?[0-9]+");
  private static final Pattern GROUPED_YEAR = Pattern.compile("([0-9]{1,6}),([0-9]{1,3})");

  private final String text;
  private final DateTemplateFields fields;
  private int offset;
  private boolean isExact;

  /** The separators consumed since the last field, less those in the template. */
  private int surplusCount;

  private DateTemplateParser(String text) {
    this.text = text;
    fields = new DateTemplateFields(text);
  }

  public static DateTemplateFields parseFields(String text, DateTemplate template) {
    DateTemplateParser parser = new DateTemplateParser(text);
    parser.readItems(template.items());
    return parser.fields;
  }

  private void readItems(List<Item> items) {
    for (int index = 0; index < items.size() && offset < text.length(); index++) {
      Item item = items.get(index);
      isExact |= item.keyword().equals("FX");
      if (index == 0 || !item.keyword().isEmpty()) {
        skipOptionalSpaces();
      }
      if (item.keyword().isEmpty()) {
        skipLiteral(item);
        continue;
      }
      boolean precedesNumber = index + 1 < items.size() && isNumeric(items.get(index + 1));
      fields.checkCalendar(item.keyword());
      readField(item.keyword(), precedesNumber && !item.compact() && item.ordinal().isEmpty());
      if (isNumeric(item) && !item.keyword().equals("TZM")) {
        offset = Math.min(text.length(), offset + item.ordinal().length());
      }
      surplusCount = 0;
      skipOptionalSpaces();
    }
  }

  private static boolean isNumeric(Item item) {
    return item.keyword().isEmpty()
        ? item.text().charAt(0) >= '0' && item.text().charAt(0) <= '9'
        : !NON_NUMERIC_KEYWORD.matcher(item.keyword()).matches();
  }

  private void skipOptionalSpaces() {
    surplusCount += isExact ? 0 : skipSpaces();
  }

  private int skipSpaces() {
    int start = offset;
    while (offset < text.length() && " \t\n\013\f\r".indexOf(text.charAt(offset)) >= 0) {
      offset++;
    }
    return offset - start;
  }

  /** A separator in the template matches any separator or nothing; other text matches anything. */
  private void skipLiteral(Item item) {
    if (offset == text.length()) {
      return;
    }
    int character = text.codePointAt(offset);
    if (isExact || (item.separator() ? DateTemplate.isSeparator(character) : surplusCount <= 0)) {
      offset += Character.charCount(character);
    } else {
      surplusCount--;
    }
  }

  private void readField(String keyword, boolean fixedWidth) {
    int start = offset;
    switch (keyword) {
      case "FX" -> {}
      case "TZ", "OF" ->
          throw Errors.createUnsupported("reading the template field \"" + keyword + "\"");
      case "MONTH", "MON" -> fields.setField("MM", readName(keyword, List.of(Month.values())) + 1);
      case "RM" -> fields.setField("MM", readName(keyword, DateTemplate.ROMAN_MONTHS) + 1);
      case "DAY", "DY" ->
          fields.setField("D", (readName(keyword, List.of(DayOfWeek.values())) + 1) % 7 + 1);
      case "AM", "PM" -> fields.setField("PM", readName(keyword, List.of("AM", "PM")));
      case "A.M.", "P.M." -> fields.setField("PM", readName(keyword, List.of("A.M.", "P.M.")));
      case "BC", "AD" -> fields.setField("BC", readName(keyword, List.of("AD", "BC")));
      case "B.C.", "A.D." -> fields.setField("BC", readName(keyword, List.of("A.D.", "B.C.")));
      case "Y,YYY" -> {
        Matcher groups = readPattern(keyword, GROUPED_YEAR, text.length());
        int year = Integer.parseInt(groups.group(1)) * 1000 + Integer.parseInt(groups.group(2));
        fields.setField("YYYY", year);
        fields.replaceYear(year, 4);
      }
      case "YYYY", "YYY", "YY", "Y", "IYYY", "IYY", "IY", "I" -> {
        int year = readNumber(keyword, fixedWidth, keyword.length());
        boolean isPartial = keyword.length() < 4 && offset - start < 4;
        fields.setField("YYYY", year);
        fields.replaceYear(isPartial ? expandYear(year) : year, keyword.length());
      }
      case "HH", "HH12" -> fields.setClockHour(readNumber(keyword, fixedWidth, 2));
      case "HH24", "TZM" -> fields.setField(keyword, readNumber(keyword, fixedWidth, 2));
      case "SSSSS" -> fields.setField("SSSS", readNumber(keyword, fixedWidth, 5));
      case "IDDD" -> fields.setField("DDD", readNumber(keyword, fixedWidth, 3));
      case "IW" -> fields.setField("WW", readNumber(keyword, fixedWidth, 2));
      case "ID" -> fields.setField("D", Math.min(readNumber(keyword, fixedWidth, 1), 7) % 7 + 1);
      case "MS" -> fields.setField(keyword, readFraction(keyword, fixedWidth, 3, 3));
      case "US" -> fields.setField(keyword, readFraction(keyword, fixedWidth, 6, 6));
      case "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" -> {
        int precision = keyword.charAt(2) - '0';
        fields.setField("FF", precision);
        fields.setField("US", readFraction(keyword, fixedWidth, precision, 6));
      }
      case "TZH" -> {
        // A minus sign may have been consumed as a surplus separator.
        boolean hasSign = offset < text.length() && "+- ".indexOf(text.charAt(offset)) >= 0;
        offset += hasSign ? 1 : 0;
        fields.setField(
            "sign", (hasSign || surplusCount > 0) && text.startsWith("-", offset - 1) ? -1 : 1);
        fields.setField(keyword, readNumber(keyword, fixedWidth, 2));
      }
      default -> fields.setField(keyword, readNumber(keyword, fixedWidth, keyword.length()));
    }
  }

  /** Returns the year nearest to 2020 that ends in up to three given digits. */
  private static int expandYear(int digits) {
    return digits < 100 ? DateTimeParser.expandYear(digits) : digits + (digits < 520 ? 2000 : 1000);
  }

  /** Returns the index of the longest name that follows. */
  private int readName(String keyword, List<?> names) {
    boolean isAbbreviated = keyword.equals("MON") || keyword.equals("DY");
    int matchIndex = -1;
    int matchLength = 0;
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index).toString();
      int length = isAbbreviated ? 3 : name.length();
      if (length > matchLength && text.regionMatches(true, offset, name, 0, length)) {
        matchIndex = index;
        matchLength = length;
      }
    }
    if (matchIndex < 0) {
      throw createInvalidValue(keyword, offset);
    }
    offset += matchLength;
    return matchIndex;
  }

  private int readFraction(String keyword, boolean fixedWidth, int width, int scale) {
    int start = offset;
    int value = readNumber(keyword, fixedWidth, width);
    return value * (int) NumericMath.getPowerOfTen(Math.max(0, scale - (offset - start)));
  }

  private int readNumber(String keyword, boolean fixedWidth, int width) {
    skipSpaces();
    int start = offset;
    readPattern(
        keyword, INTEGER, fixedWidth ? Math.min(text.length(), start + width) : text.length());
    if (fixedWidth && offset < start + width) {
      throw createInvalidValue(keyword, start);
    }
    try {
      return Integer.parseInt(text, start, offset, 10);
    } catch (NumberFormatException _) {
      throw DateTimeParser.createFieldOverflow(text);
    }
  }

  private Matcher readPattern(String keyword, Pattern pattern, int limit) {
    Matcher matcher = pattern.matcher(text).region(offset, limit);
    if (!matcher.lookingAt()) {
      throw createInvalidValue(keyword, offset);
    }
    offset = matcher.end();
    return matcher;
  }

  private TrivetException createInvalidValue(String keyword, int start) {
    return new TrivetException(
        SqlState.INVALID_DATETIME_FORMAT,
        "invalid value \"" + text.substring(start) + "\" for \"" + keyword + "\"");
  }
}
