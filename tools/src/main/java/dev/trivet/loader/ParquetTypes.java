package dev.trivet.loader;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;

/** Maps a Parquet column to the narrowest type that holds all its values. */
final class ParquetTypes {
  private static final int UNSIGNED_LONG_DIGITS = 20;

  private ParquetTypes() {}

  static DataType getType(ParquetColumn source) {
    ColumnSchema column = source.schema();
    if (column.maxRepetitionLevel() > 0 || column.fieldPath().elements().size() > 1) {
      throw createUnsupported(column, "a nested type");
    }
    if (source.isPeriod()) {
      throw createUnsupported(column, "pandas periods");
    }
    if (source.durationUnit() != null) {
      return DataType.INTERVAL;
    }
    LogicalType logicalType = source.logicalType();
    if (logicalType == null) {
      if (source.annotated()) {
        throw createUnsupported(column, "an unknown logical type");
      }
      return getPhysicalType(source);
    }
    String typeName = logicalType.getClass().getSimpleName();
    if (!isDecodable(logicalType, column)) {
      throw createUnsupported(column, typeName + " stored as " + column.type());
    }
    return switch (logicalType) {
      case LogicalType.IntType(int bitWidth, boolean signed) -> getIntegerType(bitWidth, signed);
      case LogicalType.DecimalType decimal ->
          decimal.precision() > DataType.MAX_PRECISION
              ? DataType.NUMERIC
              : DataType.decimal(decimal.precision(), decimal.scale());
      case LogicalType.DateType _ -> DataType.DATE;
      case LogicalType.TimeType _ -> DataType.TIME;
      case LogicalType.TimestampType timestamp ->
          timestamp.isAdjustedToUTC() ? DataType.TIMESTAMPTZ : DataType.TIMESTAMP;
      case LogicalType.IntervalType _ -> DataType.INTERVAL;
      case LogicalType.UuidType _ -> DataType.UUID;
      case LogicalType.Float16Type _ -> DataType.REAL;
      case LogicalType.StringType _,
          LogicalType.EnumType _,
          LogicalType.JsonType _,
          LogicalType.NullType _ ->
          DataType.TEXT;
      default -> throw createUnsupported(column, typeName);
    };
  }

  /** Returns whether {@link ParquetDecoder} knows this physical form of {@code logicalType}. */
  private static boolean isDecodable(LogicalType logicalType, ColumnSchema column) {
    PhysicalType type = column.type();
    boolean isBinary = type == PhysicalType.BYTE_ARRAY || type == PhysicalType.FIXED_LEN_BYTE_ARRAY;
    return switch (logicalType) {
      case LogicalType.IntType integer ->
          type == (integer.bitWidth() == Long.SIZE ? PhysicalType.INT64 : PhysicalType.INT32);
      case LogicalType.DecimalType _ ->
          isBinary || type == PhysicalType.INT32 || type == PhysicalType.INT64;
      case LogicalType.DateType _ -> type == PhysicalType.INT32;
      case LogicalType.TimeType time ->
          type
              == (time.unit() == LogicalType.TimeUnit.MILLIS
                  ? PhysicalType.INT32
                  : PhysicalType.INT64);
      case LogicalType.TimestampType _ -> type == PhysicalType.INT64;
      case LogicalType.IntervalType _ -> hasFixedLength(column, 3 * Integer.BYTES);
      case LogicalType.Float16Type _ -> hasFixedLength(column, Short.BYTES);
      case LogicalType.UuidType _ -> hasFixedLength(column, DataType.UUID_BYTES);
      case LogicalType.StringType _, LogicalType.EnumType _, LogicalType.JsonType _ -> isBinary;
      default -> true;
    };
  }

  private static boolean hasFixedLength(ColumnSchema column, int lengthBytes) {
    return column.type() == PhysicalType.FIXED_LEN_BYTE_ARRAY && column.typeLength() == lengthBytes;
  }

  private static DataType getPhysicalType(ParquetColumn source) {
    return switch (source.schema().type()) {
      case BOOLEAN -> DataType.BOOLEAN;
      case INT32 -> DataType.INTEGER;
      case INT64 -> DataType.BIGINT;
      case INT96 -> source.timeZone() == null ? DataType.TIMESTAMP : DataType.TIMESTAMPTZ;
      case FLOAT -> DataType.REAL;
      case DOUBLE -> DataType.DOUBLE;
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> DataType.TEXT;
    };
  }

  private static DataType getIntegerType(int bitWidth, boolean signed) {
    int signedBits = signed ? bitWidth : bitWidth + 1;
    if (signedBits > Long.SIZE) {
      return DataType.decimal(UNSIGNED_LONG_DIGITS, 0);
    }
    if (signedBits > Integer.SIZE) {
      return DataType.BIGINT;
    }
    return signedBits > Short.SIZE ? DataType.INTEGER : DataType.SMALLINT;
  }

  private static TrivetException createUnsupported(ColumnSchema column, String typeName) {
    return new TrivetException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "column \"%s\" has %s, which is not supported".formatted(column.fieldPath(), typeName));
  }
}
