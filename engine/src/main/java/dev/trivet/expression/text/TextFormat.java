package dev.trivet.expression.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.columnar.Decimals;
import dev.trivet.columnar.Interval;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.LongVectorBuilder;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.expression.datetime.DateTimeParser;
import dev.trivet.expression.datetime.DateTimePrinter;
import dev.trivet.expression.datetime.IntervalText;
import dev.trivet.expression.value.Constants;
import dev.trivet.expression.value.Errors;
import dev.trivet.expression.value.NumericMath;
import dev.trivet.expression.value.SqlWhitespace;
import dev.trivet.expression.value.Strings;
import dev.trivet.expression.value.TypeRanges;
import dev.trivet.expression.value.WideDecimals;
import dev.trivet.plan.Expression.Constant;
import java.time.ZoneId;
import java.util.Locale;

/**
 * PostgreSQL's text input and output functions for one type, with the ISO date style. Thread-safe.
 * Loads parse through it, so the usual spellings are read without creating a String.
 */
public record TextFormat(DataType type, ZoneId zone) {
  /** Parses the UTF-8 text from {@code start} up to {@code end} and appends the value. */
  public void parse(byte[] data, int start, int end, VectorBuilder builder) {
    if (type.isString() || type.kind() == Kind.UNKNOWN) {
      Strings.checkEncoding(data, start, end);
      ((BytesVectorBuilder) builder).append(data, start, Strings.fitLength(data, start, end, type));
      return;
    }
    if (type.kind() == Kind.UUID) {
      ((BytesVectorBuilder) builder).append(UuidText.parse(data, start, end));
      return;
    }
    if (type.isArray()) {
      ArrayText.parseArray(type, zone, data, start, end, builder);
      return;
    }
    long value =
        switch (type.kind()) {
          case SMALLINT, INTEGER, BIGINT, DECIMAL ->
              AsciiParser.parseNumber(data, start, end, type);
          case BOOLEAN -> AsciiParser.parseBoolean(data, start, end);
          case DATE -> AsciiParser.parseDate(data, start, end);
          case TIME -> AsciiParser.parseTime(data, start, end);
          case TIMESTAMP -> AsciiParser.parseTimestamp(data, start, end);
          default -> AsciiParser.UNRECOGNIZED;
        };
    if (value == AsciiParser.UNRECOGNIZED) {
      parseString(new String(data, start, end - start, UTF_8), builder);
    } else {
      WideDecimals.append(value, builder);
    }
  }

  public Constant parse(String text) {
    byte[] data = text.getBytes(UTF_8);
    VectorBuilder builder = VectorBuilder.create(type);
    parse(data, 0, data.length, builder);
    return Constants.fromVector(type, builder.build(), 0);
  }

  /** Returns the text of a non-NULL row. */
  public String format(Vector vector, int row) {
    long value = vector instanceof LongVector longs ? longs.values()[row] : 0;
    return switch (type.kind()) {
      case BOOLEAN -> value == 0 ? "f" : "t";
      case SMALLINT, INTEGER, BIGINT -> Long.toString(value);
      case DECIMAL, NUMERIC -> Decimals.read(type, vector, row).toPlainString();
      case REAL, DOUBLE -> FloatText.format(type, Double.longBitsToDouble(value));
      case DATE, TIMESTAMP, TIMESTAMPTZ -> DateTimePrinter.format(type, value, zone);
      case TIME -> DateTimePrinter.formatTime(value);
      case UUID -> new String(formatBytes(vector, row), UTF_8);
      case INTERVAL -> IntervalText.format(Interval.read((ByteStringVector) vector, row));
      case ARRAY -> ArrayText.formatArray(type, zone, vector, row);
      case CHAR, VARCHAR, TEXT, UNKNOWN -> {
        String text = new String(((ByteStringVector) vector).copyValue(row), UTF_8);
        int padding = type.kind() == Kind.CHAR ? type.precision() - Strings.getLength(text) : 0;
        yield padding > 0 ? text + " ".repeat(padding) : text;
      }
    };
  }

  /** Returns the UTF-8 text of a non-NULL row. */
  public byte[] formatBytes(Vector vector, int row) {
    TextBuffer text = new TextBuffer();
    appendText(vector, row, text);
    return text.removeSuffix(0);
  }

  /** Appends the UTF-8 text of a non-NULL row to {@code output}. */
  public void appendText(Vector vector, int row, TextBuffer output) {
    if (type.kind() == Kind.VARCHAR || type.kind() == Kind.TEXT) {
      ByteStringVector strings = (ByteStringVector) vector;
      output.appendBytes(strings.data(), strings.getStart(row), strings.getEnd(row));
    } else if (type.kind() == Kind.UUID) {
      output.appendBytes(UuidText.format((ByteStringVector) vector, row));
    } else {
      boolean fitsLong =
          vector instanceof LongVector
              || (type.kind() == Kind.DECIMAL && WideDecimals.fitsLong(vector, row));
      if (!fitsLong || !AsciiPrinter.tryPrint(type, WideDecimals.readLong(vector, row), output)) {
        output.appendBytes(format(vector, row).getBytes(UTF_8));
      }
    }
  }

  private void parseString(String text, VectorBuilder builder) {
    switch (type.kind()) {
      case DECIMAL, NUMERIC -> NumericMath.append(type, NumericMath.parse(text), builder);
      case INTERVAL -> ((BytesVectorBuilder) builder).append(IntervalText.parse(text).encode());
      default -> ((LongVectorBuilder) builder).append(parseLong(text));
    }
  }

  private long parseLong(String text) {
    return switch (type.kind()) {
      case BOOLEAN -> parseBoolean(text);
      case REAL, DOUBLE -> Double.doubleToLongBits(FloatText.parse(type, text));
      case DATE, TIMESTAMP, TIMESTAMPTZ -> DateTimeParser.parse(type, text, zone);
      case TIME -> DateTimeParser.parseTimeOfDay(text);
      default -> parseInteger(text);
    };
  }

  private long parseBoolean(String text) {
    return switch (SqlWhitespace.stripText(text).toLowerCase(Locale.ROOT)) {
      case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> 1;
      case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> 0;
      default -> throw Errors.createInvalidText(type, text);
    };
  }

  private long parseInteger(String text) {
    String trimmed = SqlWhitespace.stripText(text);
    int firstDigit = trimmed.startsWith("-") || trimmed.startsWith("+") ? 1 : 0;
    int end = firstDigit;
    while (end < trimmed.length() && trimmed.charAt(end) >= '0' && trimmed.charAt(end) <= '9') {
      end++;
    }
    long value;
    try {
      // PostgreSQL reports an overflow of the digits before it looks at what follows them.
      value = end == firstDigit ? 0 : TypeRanges.check(type, Long.parseLong(trimmed, 0, end, 10));
    } catch (NumberFormatException | TrivetException _) {
      throw Errors.createNumericRangeError(
          "value \"" + text + "\" is out of range for type " + type);
    }
    if (end == firstDigit || end < trimmed.length()) {
      throw Errors.createInvalidText(type, text);
    }
    return value;
  }
}
