package dev.trivet.loader;

import dev.hardwood.Validity;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.BinaryDictionary;
import dev.hardwood.reader.BinaryValues;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.schema.ColumnSchema;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Dictionary;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.Interval;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.expression.value.Constants;
import dev.trivet.plan.Expression.Constant;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Turns a batch of one Parquet column into a vector of the type that {@link ParquetTypes} gives it.
 * Common types take one loop over primitive arrays; rare ones take a constant per value.
 */
final class ParquetDecoder {
  private static final long JULIAN_DAY_OF_1970 = 2_440_588;

  /** Each batch checks all entries of its dictionary, so a larger one would save nothing. */
  private static final int MAX_DICTIONARY_SIZE = 1024;

  private static final int MAX_DICTIONARY_BYTES = 32 << 10;

  private final ColumnSchema schema;
  private final @Nullable LogicalType logicalType;
  private final @Nullable TimeUnit durationUnit;
  private final DataType type;
  private final boolean isBinary;
  private final VectorBuilder builder;
  private final BytesVectorBuilder strings = new BytesVectorBuilder();
  private long[] values = new long[0];
  private boolean[] nullFlags = new boolean[0];
  private int truncatedRow;
  private @Nullable BinaryDictionary sourceDictionary;
  private @Nullable Dictionary dictionary;

  ParquetDecoder(ParquetColumn column) {
    schema = column.schema();
    isBinary = column.isBinary();
    logicalType = column.logicalType();
    durationUnit = column.durationUnit();
    type = ParquetTypes.getType(column);
    builder = VectorBuilder.create(type);
  }

  DataType getType() {
    return type;
  }

  /** Returns the first row of the last batch that lost nanoseconds, or -1. */
  int getTruncatedRow() {
    return truncatedRow;
  }

  /**
   * Returns {@code rowCount} rows of the reader's batch, from {@code start}. The result is valid
   * until the next call.
   */
  Vector decode(ColumnReader reader, int start, int rowCount) {
    if (values.length < rowCount) {
      values = new long[rowCount];
      nullFlags = new boolean[rowCount];
    }
    truncatedRow = -1;
    boolean[] nulls = decodeNulls(reader.getLeafValidity(), start, rowCount);
    if (logicalType instanceof LogicalType.NullType) {
      return buildVector(
          rowCount,
          nulls,
          _ -> {
            throw createCorruption("a value, but its type allows only NULL");
          });
    }
    if (isBinary) {
      DictionaryVector coded = tryDecodeCodes(reader, nulls, start, rowCount);
      return coded != null ? coded : decodeBinary(reader.getBinaryValues(), nulls, start, rowCount);
    }
    copyPrimitives(reader, start, rowCount);
    TimeUnit unit = durationUnit;
    if (unit != null) {
      return buildVector(rowCount, nulls, row -> decodeDuration(unit, row));
    }
    if (logicalType instanceof LogicalType.TimestampType timestamp) {
      convertToMicroseconds(timestamp.unit(), nulls, rowCount);
    } else if (logicalType instanceof LogicalType.TimeType time) {
      convertToMicroseconds(time.unit(), nulls, rowCount);
    }
    return type.isLong()
        ? new LongVector(values, nulls)
        : buildVector(rowCount, nulls, row -> Constants.ofDecimal(type, widenLong(values[row])));
  }

  private boolean @Nullable [] decodeNulls(Validity validity, int start, int rowCount) {
    if (!validity.hasNulls()) {
      return null;
    }
    for (int row = 0; row < rowCount; row++) {
      nullFlags[row] = validity.isNull(start + row);
    }
    return nullFlags;
  }

  private void copyPrimitives(ColumnReader reader, int start, int rowCount) {
    switch (schema.type()) {
      case INT32 -> {
        int[] input = reader.getInts();
        long mask = isUnsigned() ? 0xFFFF_FFFFL : -1L;
        for (int row = 0; row < rowCount; row++) {
          values[row] = input[start + row] & mask;
        }
      }
      case FLOAT, FIXED_LEN_BYTE_ARRAY -> {
        float[] input = reader.getFloats();
        for (int row = 0; row < rowCount; row++) {
          values[row] = Double.doubleToLongBits(input[start + row]);
        }
      }
      case DOUBLE -> {
        double[] input = reader.getDoubles();
        for (int row = 0; row < rowCount; row++) {
          values[row] = Double.doubleToLongBits(input[start + row]);
        }
      }
      case BOOLEAN -> {
        boolean[] input = reader.getBooleans();
        for (int row = 0; row < rowCount; row++) {
          values[row] = input[start + row] ? 1 : 0;
        }
      }
      default -> System.arraycopy(reader.getLongs(), start, values, 0, rowCount);
    }
  }

  private void convertToMicroseconds(
      LogicalType.TimeUnit unit, boolean @Nullable [] nulls, int rowCount) {
    for (int row = 0; unit != LogicalType.TimeUnit.MICROS && row < rowCount; row++) {
      if (nulls == null || !nulls[row]) {
        values[row] =
            unit == LogicalType.TimeUnit.MILLIS
                ? TimeUnit.MILLISECONDS.toMicros(values[row])
                : truncateNanoseconds(values[row], row);
      }
    }
  }

  private Constant decodeDuration(TimeUnit unit, int row) {
    long microseconds =
        unit == TimeUnit.NANOSECONDS
            ? truncateNanoseconds(values[row], row)
            : unit.toMicros(values[row]);
    // The conversion saturates.
    if (microseconds == Long.MIN_VALUE || microseconds == Long.MAX_VALUE) {
      throw createCorruption(
          "a duration of %d %s, which is out of range".formatted(values[row], unit));
    }
    return Constants.ofInterval(new Interval(0, 0, microseconds));
  }

  private long truncateNanoseconds(long nanoseconds, int row) {
    long microseconds = Math.floorDiv(nanoseconds, 1000);
    if (microseconds * 1000 != nanoseconds && truncatedRow < 0) {
      truncatedRow = row;
    }
    return microseconds;
  }

  private TrivetException createCorruption(String problem) {
    return new TrivetException(
        SqlState.DATA_CORRUPTED, "column \"%s\" has %s".formatted(schema.fieldPath(), problem));
  }

  /** Returns null unless the rows are text from a small dictionary. */
  @SuppressWarnings("ReferenceEquality") // Hardwood gives each dictionary one instance.
  private @Nullable DictionaryVector tryDecodeCodes(
      ColumnReader reader, boolean @Nullable [] nulls, int start, int rowCount) {
    BinaryDictionary source = type.isString() ? reader.getBinaryDictionary() : null;
    if (source == null || source.size() == 0 || source.size() > MAX_DICTIONARY_SIZE) {
      return null;
    }
    if (source != sourceDictionary) {
      sourceDictionary = source;
      dictionary = tryCopyDictionary(source);
    }
    if (dictionary == null) {
      return null;
    }
    int[] ids = reader.getDictionaryIds();
    for (int row = 0; row < rowCount; row++) {
      values[row] = Math.max(0, ids[start + row]); // The id of NULL is -1.
    }
    return new DictionaryVector(values, dictionary, nulls);
  }

  private static @Nullable Dictionary tryCopyDictionary(BinaryDictionary source) {
    BytesVectorBuilder entries = new BytesVectorBuilder();
    for (int id = 0; id < source.size(); id++) {
      byte[] entry = source.getBinary(id);
      if (entry.length > MAX_DICTIONARY_BYTES - entries.getStringBytes()) {
        return null;
      }
      entries.append(entry);
    }
    return new Dictionary(entries.build(), source.size());
  }

  private Vector decodeBinary(
      BinaryValues input, boolean @Nullable [] nulls, int start, int rowCount) {
    if (!type.isString() && !type.equals(DataType.UUID)) {
      return buildVector(rowCount, nulls, row -> decodeValue(input.getBinary(start + row), row));
    }
    strings.clear();
    for (int row = start; row < start + rowCount; row++) {
      if (nulls != null && nulls[row - start]) {
        strings.appendNull();
      } else {
        strings.append(input.buffer(row), input.start(row), input.end(row));
      }
    }
    return strings.build();
  }

  private Constant decodeValue(byte[] value, int row) {
    ByteBuffer bytes = ByteBuffer.wrap(value);
    if (logicalType instanceof LogicalType.DecimalType decimal) {

      return Constants.ofDecimal(type, new BigDecimal(new BigInteger(value), decimal.scale()));
    }
    bytes.order(ByteOrder.LITTLE_ENDIAN);
    if (schema.type() == PhysicalType.INT96) {
      long timeMicros = truncateNanoseconds(bytes.getLong(), row);
      return Constant.ofLong(
          type, TimeUnit.DAYS.toMicros(bytes.getInt() - JULIAN_DAY_OF_1970) + timeMicros);
    }

    if (bytes.getInt(0) < 0 || bytes.getInt(Integer.BYTES) < 0) {
      throw createCorruption("an interval of 2^31 or more months or days");
    }
    return Constants.ofInterval(
        new Interval(
            bytes.getInt(), bytes.getInt(), Integer.toUnsignedLong(bytes.getInt()) * 1000));
  }

  private Vector buildVector(
      int rowCount, boolean @Nullable [] nulls, IntFunction<Constant> valueAtRow) {
    builder.clear();
    for (int row = 0; row < rowCount; row++) {
      if (nulls != null && nulls[row]) {
        builder.appendNull();
      } else {
        Constants.append(valueAtRow.apply(row), builder);
      }
    }
    return builder.build();
  }

  private BigDecimal widenLong(long value) {
    return isUnsigned()
        ? new BigDecimal(Long.toUnsignedString(value))
        : BigDecimal.valueOf(value, type.scale());
  }

  private boolean isUnsigned() {
    return logicalType instanceof LogicalType.IntType integer && !integer.isSigned();
  }
}
