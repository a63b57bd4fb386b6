package dev.trivet.pgcatalog;

import dev.trivet.columnar.DataType;
import java.util.Locale;

/** The PostgreSQL types that clients can name, each with the Trivet type that holds its values. */
public enum PgType {
  BOOL(16, 1000, 1, 'B', DataType.BOOLEAN),
  NAME(19, 1003, 64, 'S', DataType.TEXT),
  INT8(20, 1016, 8, 'N', DataType.BIGINT),
  INT2(21, 1005, 2, 'N', DataType.SMALLINT),
  INT2VECTOR(22, 1006, -1, 'A', DataType.TEXT),
  INT4(23, 1007, 4, 'N', DataType.INTEGER),
  TEXT(25, 1009, -1, 'S', DataType.TEXT),
  OID(26, 1028, 4, 'N', DataType.INTEGER),
  JSON(114, 199, -1, 'U', DataType.TEXT),
  FLOAT4(700, 1021, 4, 'N', DataType.REAL),
  FLOAT8(701, 1022, 8, 'N', DataType.DOUBLE),
  UNKNOWN(705, 0, -2, 'X', DataType.UNKNOWN),
  BPCHAR(1042, 1014, -1, 'S', DataType.of(DataType.Kind.CHAR)),
  VARCHAR(1043, 1015, -1, 'S', DataType.VARCHAR),
  DATE(1082, 1182, 4, 'D', DataType.DATE),
  TIME(1083, 1183, 8, 'D', DataType.TIME),
  TIMESTAMP(1114, 1115, 8, 'D', DataType.TIMESTAMP),
  TIMESTAMPTZ(1184, 1185, 8, 'D', DataType.TIMESTAMPTZ),
  INTERVAL(1186, 1187, 16, 'T', DataType.INTERVAL),
  NUMERIC(1700, 1231, -1, 'N', DataType.NUMERIC),
  UUID(2950, 2951, 16, 'U', DataType.UUID);

  /** PostgreSQL adds the size of a length header to each type modifier. */
  private static final int MODIFIER_OFFSET = 4;

  private final int oid;
  private final int arrayOid;
  private final int length;
  private final char category;

  @SuppressWarnings("ImmutableEnumChecker") // DataType is an immutable record.
  private final DataType dataType;

  PgType(int oid, int arrayOid, int length, char category, DataType dataType) {
    this.oid = oid;
    this.arrayOid = arrayOid;
    this.length = length;
    this.category = category;
    this.dataType = dataType;
  }

  /** Returns the type by which clients know {@code type}, which must not be an array. */
  public static PgType of(DataType type) {
    return switch (type.kind()) {
      case BOOLEAN -> BOOL;
      case SMALLINT -> INT2;
      case INTEGER -> INT4;
      case BIGINT -> INT8;
      case DECIMAL, NUMERIC -> NUMERIC;
      case REAL -> FLOAT4;
      case DOUBLE -> FLOAT8;
      case CHAR -> BPCHAR;
      case VARCHAR -> VARCHAR;
      case TEXT, UNKNOWN -> TEXT;
      case DATE -> DATE;
      case TIME -> TIME;
      case TIMESTAMP -> TIMESTAMP;
      case TIMESTAMPTZ -> TIMESTAMPTZ;
      case INTERVAL -> INTERVAL;
      case UUID -> UUID;
      case ARRAY ->
          throw new IllegalArgumentException(type + " has only the PgType of its elements");
    };
  }

  public static int getOid(DataType type) {
    return type.isArray() ? of(type.getElementType()).arrayOid : of(type).oid;
  }

  /** Like {@link #getLength()}, for any type. */
  public static int getLength(DataType type) {
    return type.isArray() ? -1 : of(type).length;
  }

  /** Returns the {@code atttypmod} that encodes the length, or precision and scale, of a type. */
  public static int getModifier(DataType type) {
    if (type.isArray()) {
      return getModifier(type.getElementType());
    }
    if (type.kind() == DataType.Kind.DECIMAL) {
      return ((type.precision() << Short.SIZE) | type.scale()) + MODIFIER_OFFSET;
    }
    return type.precision() == 0 ? -1 : type.precision() + MODIFIER_OFFSET;
  }

  public int getOid() {
    return oid;
  }

  /** Returns the size of a value in bytes, or a negative number if it varies. */
  public int getLength() {
    return length;
  }

  public DataType getDataType() {
    return dataType;
  }

  public int getArrayOid() {
    return arrayOid;
  }

  char getCategory() {
    return category;
  }

  /** Returns the name in {@code pg_type}, such as {@code int4}. */
  String getInternalName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the start of the names of its input and output functions, such as {@code date_}. */
  String getFunctionPrefix() {
    return switch (this) {
      case JSON, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL, NUMERIC, UUID ->
          getInternalName() + "_";
      default -> getInternalName();
    };
  }

  /** Returns the name that {@code format_type} gives, such as {@code integer}. */
  String getSqlName() {
    return of(dataType) == this ? dataType.toString() : getInternalName();
  }
}
