package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.reader.ColumnReader;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.Keys;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.columnar.encoding.LongRange;
import dev.trivet.copy.FieldParser;
import dev.trivet.copy.ValueErrors;
import dev.trivet.expression.Casts;
import dev.trivet.expression.ExpressionCompiler;
import dev.trivet.expression.datetime.DateTimes;
import dev.trivet.expression.kernel.CompiledExpression;
import dev.trivet.expression.text.TextFormat;
import dev.trivet.expression.value.Strings;
import dev.trivet.expression.value.TypeRanges;
import dev.trivet.plan.Column;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Converts one Parquet column to a table's column. A string is parsed as a CSV field is. */
final class ColumnConverter {
  private static final LocalDate FIRST_GREGORIAN_DATE = LocalDate.of(1582, 10, 15);

  /** Before it, writers with the Julian calendar also used other time zone offsets. */
  private static final LocalDate FIRST_STANDARD_TIME_DATE = LocalDate.of(1900, 1, 1);

  private final ColumnLayout column;
  private final FieldParsers parsers;
  private final boolean julianCalendar;
  private final ParquetDecoder decoder;
  private final Function<Batch, Vector> cast;

  ColumnConverter(ParquetColumn source, ColumnLayout column, FieldParsers parsers) {
    this.parsers = parsers;
    julianCalendar = source.julianCalendar();
    this.column = column;
    decoder = new ParquetDecoder(source);
    cast =
        switch (decoder.getType().kind()) {
          case TEXT -> createParser(column.type());
          case UUID -> createUuidConversion();
          default -> createCast(source.timeZone());
        };
  }

  /** Converts the reader's rows from {@code start}, which is row {@code firstRow} of the file. */
  Vector convert(ColumnReader reader, int start, int rowCount, long firstRow) {
    Batch decoded = new Batch(rowCount, decoder.decode(reader, start, rowCount));
    int truncatedRow = decoder.getTruncatedRow();
    if (truncatedRow >= 0 && !parsers.options().allowRounding()) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s, column \"%s\": the %s has nanoseconds; --allow-rounding truncates them"
              .formatted(
                  getLocation(firstRow + truncatedRow),
                  column.name(),
                  switch (decoder.getType().kind()) {
                    case INTERVAL -> "duration";
                    case TIME -> "time";
                    default -> "timestamp";
                  }));
    }
    Vector vector;
    try {
      vector = cast.apply(decoded);
    } catch (TrivetException error) {
      locateError(decoded, firstRow);
      throw error;
    }
    for (int row = 0; column.notNull() && vector.nulls() != null && row < rowCount; row++) {
      if (vector.isNull(row)) {
        throw ValueErrors.createNullViolation(getLocation(firstRow + row), column.name());
      }
    }
    return vector;
  }

  /** Converts the rows one at a time, and throws the error of the first that fails. */
  private void locateError(Batch decoded, long firstRow) {
    BatchGatherer gatherer = new BatchGatherer(1);
    for (int row = 0; row < decoded.rowCount(); row++) {
      try {
        var _ = cast.apply(gatherer.gather(decoded, new int[] {row}, 1));
      } catch (TrivetException error) {
        throw ValueErrors.createInvalidValue(
            getLocation(firstRow + row),
            column.name(),
            formatValue(decoded.getColumn(0), row),
            error);
      }
    }
  }

  private String formatValue(Vector vector, int row) {
    DataType type = decoder.getType();
    return vector instanceof LongVector longs
            && type.isOrderedLong()
            && !TypeRanges.contains(type, longs.values()[row])
        ? Long.toString(longs.values()[row])
        : new TextFormat(type, ZoneOffset.UTC).format(vector, row);
  }

  /** A UUID is converted as its text is, which {@code --null} may name. */
  private Function<Batch, Vector> createUuidConversion() {
    if (column.type().equals(DataType.UUID) && parsers.options().nullText().isEmpty()) {
      return batch -> batch.getColumn(0);
    }
    CompiledExpression formatter = compileCast(DataType.UUID, DataType.TEXT);
    return createParser(column.type())
        .compose(batch -> new Batch(batch.rowCount(), formatter.evaluate(batch)));
  }

  private Function<Batch, Vector> createCast(@Nullable String timeZone) {
    DataType source = decoder.getType();
    if (DateTimes.isTimestamp(source)
        && column.type().equals(DataType.TIME)
        && !parsers.options().allowRounding()) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "column \"%s\": type %s would lose the date; --allow-rounding accepts that"
              .formatted(column.name(), column.type()));
    }
    CompiledExpression expression = compileCast(source, column.type());
    CompiledExpression inverse =
        needsRoundTrip(source, column.type()) ? compileCast(column.type(), source) : null;
    ZoneId droppedZone =
        timeZone != null && dropsOffsets() ? ZoneId.of(timeZone, ZoneId.SHORT_IDS) : null;
    return batch -> {
      // A writer may store a value beyond the precision that it declares, or an infinite date.
      if (batch.getColumn(0) instanceof LongVector longs && source.isOrderedLong()) {
        checkRange(source, longs, batch.rowCount());
        checkCalendar(source, longs, batch.rowCount());
        if (droppedZone != null) {
          checkOffsets(droppedZone, longs, batch.rowCount());
        }
      }
      Vector result = expression.evaluate(batch);
      if (inverse != null) {
        checkEqual(batch, inverse.evaluate(new Batch(batch.rowCount(), result)));
      }
      return result;
    };
  }

  private CompiledExpression compileCast(DataType source, DataType target) {
    Column input = new Column(0, column.name(), source);
    return ExpressionCompiler.compile(
        Casts.castForAssignment(input, target, column.name(), ZoneOffset.UTC), List.of(input));
  }

  /** Returns whether the cast may round, and must not. A declared float asks for rounding. */
  private boolean needsRoundTrip(DataType source, DataType target) {
    if (parsers.options().allowRounding() || source.equals(target) || target.isString()) {
      return false;
    }
    if (target.isFloatingPoint()) {
      return parsers.inferredTypes();
    }
    return CommonType.isFixedPoint(source)
        ? CommonType.isFixedPoint(target) && target.scale() < source.scale()
        : source.isFloatingPoint()
            || source.equals(DataType.NUMERIC)
            || target.equals(DataType.DATE)
            || target.equals(DataType.TIME);
  }

  /** Returns whether the cast keeps no offset from UTC, and must not lose one. */
  private boolean dropsOffsets() {
    return !parsers.options().allowRounding()
        && Set.of(Kind.TIMESTAMP, Kind.TIMESTAMPTZ).contains(decoder.getType().kind())
        && Set.of(Kind.DATE, Kind.TIMESTAMP).contains(column.type().kind());
  }

  private void checkOffsets(ZoneId zone, LongVector instants, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      Instant instant = Instant.EPOCH.plus(instants.values()[row], ChronoUnit.MICROS);
      if (!instants.isNull(row) && !zone.getRules().getOffset(instant).equals(ZoneOffset.UTC)) {
        throw new TrivetException(
            SqlState.INVALID_PARAMETER_VALUE,
            "type %s would lose the offset of the time zone %s; use timestamptz, or --allow-rounding to store the value in UTC"
                .formatted(column.type(), zone));
      }
    }
  }

  private void checkEqual(Batch original, Vector restored) {
    Vector vector = original.getColumn(0);
    for (int row = 0; row < original.rowCount(); row++) {
      if (!vector.isNull(row) && !isEqual(decoder.getType(), vector, restored, row)) {
        throw new InexactValueException(column.type());
      }
    }
  }

  private static boolean isEqual(DataType type, Vector left, Vector right, int row) {
    if (!type.isLong()) {
      return Keys.compare(type, left, row, right, row) == 0;
    }
    long leftBits = ((LongVector) left).values()[row];
    long rightBits = ((LongVector) right).values()[row];
    return leftBits == rightBits
        || (type.isFloatingPoint()
            && Double.longBitsToDouble(leftBits) == Double.longBitsToDouble(rightBits));
  }

  private void checkCalendar(DataType type, LongVector vector, int rowCount) {
    long minimum =
        switch (type.kind()) {
          case DATE -> FIRST_GREGORIAN_DATE.toEpochDay();
          case TIMESTAMP, TIMESTAMPTZ ->
              TimeUnit.DAYS.toMicros(FIRST_STANDARD_TIME_DATE.toEpochDay());
          default -> Long.MIN_VALUE;
        };
    for (int row = 0; julianCalendar && row < rowCount; row++) {
      if (vector.values()[row] < minimum && !vector.isNull(row)) {
        throw new TrivetException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "the file uses the legacy Julian calendar, which shifts dates before %s and timestamps before %s; write it with Spark's rebase mode CORRECTED"
                .formatted(FIRST_GREGORIAN_DATE, FIRST_STANDARD_TIME_DATE));
      }
    }
  }

  private static void checkRange(DataType type, LongVector vector, int rowCount) {
    long minimum = TypeRanges.getMinimum(type);
    long maximum = TypeRanges.getMaximum(type);
    long[] values = vector.values();
    LongRange range = LongRange.compute(values, null, 0, rowCount);
    boolean hasOutlier = range.minimum() < minimum || range.maximum() > maximum;
    for (int row = 0; hasOutlier && row < rowCount; row++) {
      if ((values[row] < minimum || values[row] > maximum) && !vector.isNull(row)) {
        throw new TrivetException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, type + " out of range");
      }
    }
  }

  private Function<Batch, Vector> createParser(DataType type) {
    FieldParser parser =
        type.isString() ? new TextFormat(type, ZoneOffset.UTC)::parse : parsers.create(column);
    byte[] nullText = parsers.options().nullText().getBytes(UTF_8);
    VectorBuilder builder = VectorBuilder.create(type);
    return batch -> {
      ByteStringVector strings = (ByteStringVector) batch.getColumn(0);
      if (nullText.length == 0 && isStoredUnchanged(type, strings, batch.rowCount())) {
        return strings;
      }
      builder.clear();
      for (int row = 0; row < batch.rowCount(); row++) {
        if (strings.isNull(row)
            || (nullText.length > 0
                && Arrays.equals(
                    strings.data(),
                    strings.getStart(row),
                    strings.getEnd(row),
                    nullText,
                    0,
                    nullText.length))
            || parser.isNull(strings.data(), strings.getStart(row), strings.getEnd(row))) {
          builder.appendNull();
        } else {
          parser.parse(strings.data(), strings.getStart(row), strings.getEnd(row), builder);
        }
      }
      return builder.build();
    };
  }

  /** Tests all strings at once, which suffices for ASCII text within the length of its type. */
  private static boolean isStoredUnchanged(DataType type, ByteStringVector strings, int rowCount) {
    if (type.kind() != Kind.VARCHAR && type.kind() != Kind.TEXT) {
      return false;
    }
    return switch (strings) {
      case DictionaryVector coded ->
          isStoredUnchanged(type, coded.dictionary().entries(), coded.dictionary().size());
      case BytesVector flat ->
          Strings.isAsciiWithoutZero(flat.data(), flat.offsets()[0], flat.offsets()[rowCount])
              && (type.precision() <= 0 || flat.findMaxLength(rowCount) <= type.precision());
    };
  }

  private static String getLocation(long rowIndex) {
    return "row " + (rowIndex + 1);
  }
}
