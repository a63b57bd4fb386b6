package dev.trivet.export;

import dev.hardwood.Validity;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.LogicalType.TimeUnit;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.writer.ColumnBatch;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Decimals;
import dev.trivet.columnar.Interval;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.text.TextFormat;
import dev.trivet.expression.value.Errors;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** The Parquet form of a result's columns. No value is rounded. */
public final class ParquetColumns {
  /**
   * The type of a NUMERIC, whose values each have their own scale. It is Arrow's widest decimal.
   */
  private static final int NUMERIC_PRECISION = 76;

  private static final int NUMERIC_SCALE = 38;

  private final List<DataType> types;
  private final FileSchema schema;

  /** Throws if no Parquet file can have these columns. */
  public ParquetColumns(List<String> names, List<DataType> types) {
    this.types = types;
    if (names.isEmpty()) {
      throw new TrivetException(
          SqlState.FEATURE_NOT_SUPPORTED, "an export needs at least one column");
    }
    FileSchema.Builder builder = FileSchema.builder("trivet");
    Set<String> usedNames = new HashSet<>();
    for (int column = 0; column < names.size(); column++) {
      if (!usedNames.add(names.get(column))) {
        throw new TrivetException(
            SqlState.DUPLICATE_COLUMN,
            "column \"%s\" specified more than once".formatted(names.get(column)));
      }
      var _ = addColumn(builder, names.get(column), types.get(column));
    }
    schema = builder.build();
  }

  FileSchema getSchema() {
    return schema;
  }

  /** Returns the step that writes the rows of {@code batch}, which may be reused before it runs. */
  Consumer<ColumnBatch> copyRows(Batch batch) {
    List<Consumer<ColumnBatch>> setters = new ArrayList<>();
    for (int column = 0; column < types.size(); column++) {
      Vector vector = batch.getColumn(column);
      if (types.get(column).equals(DataType.TIME)) {
        checkTimes((LongVector) vector, batch.rowCount(), schema.getColumn(column).name());
      }
      boolean[] nulls = vector.nulls();
      Validity validity =
          nulls == null
              ? Validity.NO_NULLS
              : Validity.ofNulls(Arrays.copyOf(nulls, batch.rowCount()));
      setters.add(
          vector instanceof LongVector longs
              ? copyLongs(column, longs.values(), batch.rowCount(), validity)
              : copyByteStrings(column, (ByteStringVector) vector, batch.rowCount(), validity));
    }
    return target -> setters.forEach(setter -> setter.accept(target));
  }

  private static FileSchema.Builder addColumn(
      FileSchema.Builder builder, String name, DataType type) {
    RepetitionType nullable = RepetitionType.OPTIONAL;
    return switch (type.kind()) {
      case BOOLEAN -> builder.primitive(name, PhysicalType.BOOLEAN, nullable);
      case SMALLINT -> builder.primitive(name, LogicalType.intType(Short.SIZE, true), nullable);
      case INTEGER -> builder.primitive(name, PhysicalType.INT32, nullable);
      case BIGINT -> builder.primitive(name, PhysicalType.INT64, nullable);
      case REAL -> builder.primitive(name, PhysicalType.FLOAT, nullable);
      case DOUBLE -> builder.primitive(name, PhysicalType.DOUBLE, nullable);
      case DECIMAL ->
          builder.primitive(name, LogicalType.decimal(type.precision(), type.scale()), nullable);
      case NUMERIC ->
          builder.primitive(name, LogicalType.decimal(NUMERIC_PRECISION, NUMERIC_SCALE), nullable);
      case DATE -> builder.primitive(name, LogicalType.date(), nullable);
      case TIME -> builder.primitive(name, LogicalType.time(false, TimeUnit.MICROS), nullable);
      case UUID -> builder.primitive(name, LogicalType.uuid(), nullable);
      case TIMESTAMP ->
          builder.primitive(name, LogicalType.timestamp(false, TimeUnit.MICROS), nullable);
      case TIMESTAMPTZ ->
          builder.primitive(name, LogicalType.timestamp(true, TimeUnit.MICROS), nullable);
      case ARRAY ->
          throw Errors.createUnsupported(
              "a Parquet export of column \"%s\" of type %s".formatted(name, type));
      // Parquet's own interval has neither a sign nor microseconds.
      case CHAR, VARCHAR, TEXT, INTERVAL, UNKNOWN ->
          builder.primitive(name, LogicalType.string(), nullable);
    };
  }

  private Consumer<ColumnBatch> copyLongs(
      int column, long[] values, int rowCount, Validity validity) {
    return switch (schema.getColumn(column).type()) {
      case BOOLEAN -> {
        boolean[] booleans = new boolean[rowCount];
        for (int row = 0; row < rowCount; row++) {
          booleans[row] = values[row] != 0;
        }
        yield target -> target.booleans(column, booleans, validity);
      }
      case INT32 -> {
        int[] integers = new int[rowCount];
        for (int row = 0; row < rowCount; row++) {
          integers[row] = (int) values[row];
        }
        yield target -> target.ints(column, integers, validity);
      }
      case FLOAT -> {
        float[] floats = new float[rowCount];
        for (int row = 0; row < rowCount; row++) {
          floats[row] = (float) Double.longBitsToDouble(values[row]);
        }
        yield target -> target.floats(column, floats, validity);
      }
      case DOUBLE -> {
        double[] doubles = new double[rowCount];
        for (int row = 0; row < rowCount; row++) {
          doubles[row] = Double.longBitsToDouble(values[row]);
        }
        yield target -> target.doubles(column, doubles, validity);
      }
      default -> {
        long[] longs = Arrays.copyOf(values, rowCount);
        yield target -> target.longs(column, longs, validity);
      }
    };
  }

  private Consumer<ColumnBatch> copyByteStrings(
      int column, ByteStringVector vector, int rowCount, Validity validity) {
    DataType type = types.get(column);
    ColumnSchema leaf = schema.getColumn(column);
    TextFormat format = new TextFormat(type, ZoneOffset.UTC);
    byte[][] values = new byte[rowCount][];
    for (int row = 0; row < rowCount; row++) {
      if (!vector.isNull(row)) {
        values[row] =
            switch (type.kind()) {
              case DECIMAL -> extendSign(vector.copyValue(row), leaf.typeLength());
              case NUMERIC ->
                  extendSign(
                      rescaleNumeric(Decimals.read(type, vector, row), leaf.name()),
                      leaf.typeLength());
              case INTERVAL -> format.formatBytes(vector, row);
              default -> vector.copyValue(row);
            };
      }
    }
    return leaf.type() == PhysicalType.BYTE_ARRAY
        ? target -> target.bytes(column, values, validity)
        : target -> target.fixed(column, values, validity);
  }

  private static void checkTimes(LongVector times, int rowCount, String columnName) {
    for (int row = 0; row < rowCount; row++) {
      if (times.values()[row] == Interval.MICROSECONDS_PER_DAY && !times.isNull(row)) {
        throw new TrivetException(
            SqlState.DATETIME_FIELD_OVERFLOW,
            "column \"%s\" has the value 24:00:00, which Parquet's time cannot hold; cast it to text"
                .formatted(columnName));
      }
    }
  }

  private static byte[] rescaleNumeric(BigDecimal value, String columnName) {
    if (value.precision() - value.scale() > NUMERIC_PRECISION - NUMERIC_SCALE
        || (value.scale() > NUMERIC_SCALE && value.stripTrailingZeros().scale() > NUMERIC_SCALE)) {
      throw new TrivetException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "column \"%s\" has the value %s, which Parquet's decimal(%d,%d) cannot hold; round it, or cast it to text"
              .formatted(columnName, value.toPlainString(), NUMERIC_PRECISION, NUMERIC_SCALE));
    }
    return value.setScale(NUMERIC_SCALE).unscaledValue().toByteArray();
  }

  /** Widens a big-endian two's complement value to {@code length} bytes. */
  private static byte[] extendSign(byte[] value, int length) {
    byte[] wide = new byte[length];
    Arrays.fill(wide, 0, length - value.length, (byte) (value[0] >> 7));
    System.arraycopy(value, 0, wide, length - value.length, value.length);
    return wide;
  }
}
