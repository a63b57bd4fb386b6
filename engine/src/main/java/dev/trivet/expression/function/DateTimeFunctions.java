package dev.trivet.expression.function;

import static dev.trivet.columnar.DataType.DATE;
import static dev.trivet.columnar.DataType.DOUBLE;
import static dev.trivet.columnar.DataType.INTEGER;
import static dev.trivet.columnar.DataType.INTERVAL;
import static dev.trivet.columnar.DataType.NUMERIC;
import static dev.trivet.columnar.DataType.TEXT;
import static dev.trivet.columnar.DataType.TIME;
import static dev.trivet.columnar.DataType.TIMESTAMP;
import static dev.trivet.columnar.DataType.TIMESTAMPTZ;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.columnar.Interval;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.expression.datetime.DateField;
import dev.trivet.expression.datetime.DateTimeParser;
import dev.trivet.expression.datetime.DateTimes;
import dev.trivet.expression.datetime.IntervalQualifier;
import dev.trivet.expression.datetime.Intervals;
import dev.trivet.expression.datetime.TimeZones;
import dev.trivet.expression.value.Errors;
import dev.trivet.expression.value.NumericMath;
import dev.trivet.expression.value.TypeRanges;
import dev.trivet.expression.value.WideDecimals;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Date, timestamp and interval operators and functions. */
final class DateTimeFunctions {
  private static final long YEAR_2000_SECONDS = 946_684_800;
  private static final double POSTGRESQL_END_SECONDS = 9_224_318_016_000.0;
  private static final Overload.Trait ZONED = Overload.Trait.ZONED;

  private DateTimeFunctions() {}

  static void register(FunctionRegistry registry) {
    registerTimestampOperators(registry);
    registerIntervalOperators(registry);
    registerFields(registry);
    registerConstructors(registry);
  }

  private static void registerTimestampOperators(FunctionRegistry registry) {
    registry
        .define("+", TIMESTAMP, TIMESTAMP, INTERVAL)
        .computeLong(row -> DateTimes.add(row.getLong(0), row.getInterval(1)));
    registry
        .define("-", TIMESTAMP, TIMESTAMP, INTERVAL)
        .computeLong(row -> DateTimes.add(row.getLong(0), Intervals.negate(row.getInterval(1))));
    registry
        .define("+", TIMESTAMPTZ, TIMESTAMPTZ, INTERVAL)
        .withTraits(ZONED)
        .computeLong(row -> DateTimes.add(row.getLong(0), row.getInterval(1), row.getZone()));
    registry
        .define("-", TIMESTAMPTZ, TIMESTAMPTZ, INTERVAL)
        .withTraits(ZONED)
        .computeLong(
            row ->
                DateTimes.add(row.getLong(0), Intervals.negate(row.getInterval(1)), row.getZone()));
    for (DataType type : List.of(TIMESTAMP, TIMESTAMPTZ)) {
      registry
          .define("-", INTERVAL, type, type)
          .computeObject(
              row ->
                  Intervals.justifyHours(
                      new Interval(0, 0, Math.subtractExact(row.getLong(0), row.getLong(1)))));
      registry
          .define("age", INTERVAL, type, type)
          .withTraits(ZONED)
          .computeObject(row -> DateTimes.computeAge(getLocal(row, 0), getLocal(row, 1)));
      registry
          .define("date_bin", type, INTERVAL, type, type)
          .computeLong(DateTimeFunctions::findBin);
    }
    for (DataType zoneType : List.of(TEXT, INTERVAL)) {
      registry
          .define("timezone", TIMESTAMP, zoneType, TIMESTAMPTZ)
          .computeLong(row -> TimeZones.convertToLocal(row.getLong(1), getZoneArgument(row)));
      registry
          .define("timezone", TIMESTAMPTZ, zoneType, TIMESTAMP)
          .computeLong(row -> TimeZones.convertToInstant(row.getLong(1), getZoneArgument(row)));
    }
  }

  private static ZoneId getZoneArgument(Arguments row) {
    return row.getType(0).kind() == Kind.INTERVAL
        ? TimeZones.convertToOffset(row.getInterval(0))
        : row.getParsed(0, TimeZones::parse);
  }

  private static void registerIntervalOperators(FunctionRegistry registry) {
    registry
        .define("+", INTERVAL, INTERVAL, INTERVAL)
        .computeObject(row -> Intervals.add(row.getInterval(0), row.getInterval(1)));
    registry
        .define("-", INTERVAL, INTERVAL, INTERVAL)
        .computeObject(
            row -> Intervals.add(row.getInterval(0), Intervals.negate(row.getInterval(1))));
    registry
        .define("*", INTERVAL, INTERVAL, DOUBLE)
        .computeObject(
            row -> Intervals.scale(row.getInterval(0), field -> field * row.getDouble(1)));
    registry
        .define("*", INTERVAL, DOUBLE, INTERVAL)
        .computeObject(
            row -> Intervals.scale(row.getInterval(1), field -> field * row.getDouble(0)));
    registry
        .define("/", INTERVAL, INTERVAL, DOUBLE)
        .computeObject(
            row ->
                Intervals.scale(
                    row.getInterval(0), field -> FloatFunctions.divide(field, row.getDouble(1))));
    registry
        .define(IntervalQualifier.FUNCTION, INTERVAL, INTERVAL, TEXT, INTEGER)
        .computeObject(
            row ->
                new IntervalQualifier(row.getString(1), row.getInt(2))
                    .restrictValue(row.getInterval(0)));
    Map.<String, UnaryOperator<Interval>>of(
            "-", Intervals::negate,
            "justify_hours", Intervals::justifyHours,
            "justify_days", Intervals::justifyDays,
            "justify_interval", Intervals::justify)
        .forEach(
            (name, function) ->
                registry
                    .define(name, INTERVAL, INTERVAL)
                    .computeObject(row -> function.apply(row.getInterval(0))));
  }

  private static void registerFields(FunctionRegistry registry) {
    for (DataType type : List.of(DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL)) {
      Function<String, DateField> parser = name -> DateField.parse(name, type);
      registry
          .define("extract", NUMERIC, TEXT, type)
          .withTraits(ZONED)
          .withResultType(DateTimeFunctions::getExtractType)
          .computeRow(
              (row, resultType, output) ->
                  appendField(row, row.getParsed(0, parser), resultType, output));
      registry
          .define("date_part", DOUBLE, TEXT, type)
          .withTraits(ZONED)
          .computeDouble(
              row -> {
                DateField field = row.getParsed(0, parser);
                if (field == DateField.EPOCH && type.equals(INTERVAL)) {
                  return computeEpochSeconds(row.getInterval(1));
                }
                long unscaled =
                    type.kind() == Kind.DATE && field.isTimeOfDay() ? 0 : extractField(row, field);
                double divisor = (double) NumericMath.getPowerOfTen(field.getScale(type));
                // PostgreSQL rounds the fraction of a second before it adds the whole seconds.
                long fraction =
                    field == DateField.SECOND || field == DateField.MILLISECOND
                        ? unscaled % 1_000_000
                        : 0;
                return (double) (unscaled - fraction) / divisor + (double) fraction / divisor;
              });
    }
    registry
        .define("date_trunc", TIMESTAMP, TEXT, TIMESTAMP)
        .computeLong(row -> getField(row).truncate(TIMESTAMP, row.getLong(1)));
    registry
        .define("date_trunc", TIMESTAMPTZ, TEXT, TIMESTAMPTZ)
        .withTraits(ZONED)
        .computeLong(DateTimeFunctions::truncateInZone);
    registry
        .define("date_trunc", TIMESTAMPTZ, TEXT, TIMESTAMPTZ, TEXT)
        .computeLong(DateTimeFunctions::truncateInZone);
    registry
        .define("date_trunc", INTERVAL, TEXT, INTERVAL)
        .computeObject(row -> getField(row).truncate(row.getInterval(1)));
  }

  /** PostgreSQL's date_part rounds after each of these additions, unlike its extract. */
  private static double computeEpochSeconds(Interval value) {
    int yearCount = value.months() / 12;
    return value.microseconds() / 1e6
        + 365.25 * 86_400 * yearCount
        + 30.0 * 86_400 * (value.months() % 12)
        + 86_400.0 * value.days();
  }

  private static void registerConstructors(FunctionRegistry registry) {
    registry
        .define("clock_timestamp", TIMESTAMPTZ)
        .computeLong(_ -> ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
    registry
        .define("make_date", DATE, INTEGER, INTEGER, INTEGER)
        .computeLong(row -> makeDate(row).toEpochDay());
    registry
        .define("make_timestamp", TIMESTAMP, INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, DOUBLE)
        .computeLong(DateTimeFunctions::makeTimestamp);
    registry
        .define(
            "make_timestamptz", TIMESTAMPTZ, INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, DOUBLE)
        .withTraits(ZONED)
        .computeLong(DateTimeFunctions::makeInstant);
    registry
        .define(
            "make_timestamptz",
            TIMESTAMPTZ,
            INTEGER,
            INTEGER,
            INTEGER,
            INTEGER,
            INTEGER,
            DOUBLE,
            TEXT)
        .computeLong(DateTimeFunctions::makeInstant);
    registry
        .define(
            "make_interval", INTERVAL, INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, DOUBLE)
        .withOptional(7)
        .computeObject(DateTimeFunctions::makeInterval);
    registry
        .define("to_timestamp", TIMESTAMPTZ, DOUBLE)
        .computeLong(row -> convertUnixTime(row.getDouble(0)));
  }

  /** Returns the local time of a TIMESTAMP or TIMESTAMPTZ argument of a zoned call. */
  static long getLocal(Arguments row, int index) {
    return row.getType(index).kind() == Kind.TIMESTAMPTZ
        ? TimeZones.convertToLocal(row.getLong(index), row.getZone())
        : row.getLong(index);
  }

  /** A constant field has a fixed scale, so its values can be longs. */
  private static DataType getExtractType(List<Expression> arguments) {
    DataType source = arguments.get(1).type();
    if (!(arguments.getFirst() instanceof Constant name) || name.isNull()) {
      return NUMERIC;
    }
    DateField field;
    try {
      field = DateField.parse(String.valueOf(name.bytesValue()), source);
    } catch (TrivetException _) {
      // An unknown field is an error only for a row that evaluates it.
      return NUMERIC;
    }
    int precision =
        switch (field) {
          case EPOCH -> 19;
          case MICROSECOND, MILLISECOND, SECOND, YEAR, ISOYEAR, DECADE, CENTURY, MILLENNIUM -> 9;
          default -> source.kind() == Kind.INTERVAL ? 10 : 5;
        };
    return DataType.decimal(precision, field.getScale(source));
  }

  private static void appendField(
      Arguments row, DateField field, DataType type, VectorBuilder output) {
    long unscaled = extractField(row, field);
    if (type.kind() == Kind.NUMERIC) {
      NumericMath.append(
          type, BigDecimal.valueOf(unscaled, field.getScale(row.getType(1))), output);
    } else {
      WideDecimals.append(unscaled, output);
    }
  }

  private static long extractField(Arguments row, DateField field) {
    return row.getType(1).kind() == Kind.INTERVAL
        ? field.extract(row.getInterval(1))
        : field.extract(row.getType(1), row.getLong(1), row.getZone());
  }

  private static DateField getField(Arguments row) {
    return row.getParsed(0, name -> DateField.parse(name, row.getType(1)));
  }

  /** Truncation within a day keeps the offset, so a repeated hour stays distinct. */
  private static long truncateInZone(Arguments row) {
    DateField field = getField(row);
    long local = getLocal(row, 1);
    long truncated = field.truncate(TIMESTAMPTZ, local);
    return field.isTimeOfDay()
        ? row.getLong(1) + truncated - local
        : TimeZones.convertToInstant(truncated, row.getZone());
  }

  private static long findBin(Arguments row) {
    Interval stride = row.getInterval(0);
    if (stride.months() != 0) {
      throw new TrivetException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "timestamps cannot be binned into intervals containing months or years");
    }
    long length = DateTimes.add(0, stride);
    if (length <= 0) {
      throw new TrivetException(
          SqlState.DATETIME_FIELD_OVERFLOW, "stride must be greater than zero");
    }
    long offset = Math.floorMod(Math.subtractExact(row.getLong(1), row.getLong(2)), length);
    return Math.subtractExact(row.getLong(1), offset);
  }

  private static LocalDate makeDate(Arguments row) {
    int year = row.getInt(0) < 0 ? row.getInt(0) + 1 : row.getInt(0);
    if (row.getInt(0) == 0 || !DateTimes.isValidDate(year, row.getInt(1), row.getInt(2))) {
      throw DateTimeParser.createFieldOverflow(
          row.getInt(0) + "-" + row.getInt(1) + "-" + row.getInt(2));
    }
    return LocalDate.of(year, row.getInt(1), row.getInt(2));
  }

  private static long makeTimestamp(Arguments row) {
    return DateTimes.combine(makeDate(row), TimeFunctions.makeTime(row, 3));
  }

  private static long makeInstant(Arguments row) {
    return TimeZones.convertToInstant(
        makeTimestamp(row), row.getParsed(6, DateTimeFunctions::parseOffsetOrName));
  }

  /** In {@code make_timestamptz}, an offset needs a sign, and is positive east of Greenwich. */
  private static ZoneId parseOffsetOrName(String name) {
    if (!name.matches("[0-9+-].*")) {
      return TimeZones.parse(name);
    }
    ZoneId offset;
    try {
      offset = TimeZones.findIsoOffset(name, name);
    } catch (TrivetException _) {
      throw Errors.createInvalidParameter("numeric time zone \"" + name + "\" out of range");
    }
    if (offset == null) {
      throw Errors.createInvalidParameter(
          "invalid input syntax for type numeric time zone: \"" + name + "\"");
    }
    return offset;
  }

  /** Takes years, months, weeks, days, hours, minutes and seconds. */
  private static Interval makeInterval(Arguments row) {
    long[] fields = new long[6];
    Arrays.setAll(fields, index -> index < row.getCount() ? row.getLong(index) : 0);
    long microseconds = row.getCount() > fields.length ? toMicroseconds(row.getDouble(6)) : 0;
    return new Interval(
        Math.toIntExact(fields[0] * 12 + fields[1]),
        Math.toIntExact(fields[2] * 7 + fields[3]),
        DateTimes.combineTime(fields[4], fields[5], microseconds));
  }

  /** PostgreSQL rounds after it moves the origin to the year 2000. */
  private static long convertUnixTime(double seconds) {
    if (Double.isInfinite(seconds)
        || (seconds * 1e6 > TypeRanges.getMaximum(TIMESTAMPTZ)
            && seconds < POSTGRESQL_END_SECONDS)) {
      throw Errors.createUnsupported("a timestamp that is infinite or after the year 294246");
    }
    return toMicroseconds(seconds - YEAR_2000_SECONDS) + YEAR_2000_SECONDS * 1_000_000;
  }

  private static long toMicroseconds(double seconds) {
    return Intervals.truncate(Math.rint(seconds * 1e6));
  }
}
