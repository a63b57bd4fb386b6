package dev.trivet.columnar;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A SQL type, which may have other types as parameters. It alone decides its {@link PhysicalType}.
 *
 * @param precision the digit count of a DECIMAL, the maximum length of a CHAR or VARCHAR (0 for
 *     unlimited), and otherwise 0
 * @param scale the fraction digit count of a DECIMAL, and otherwise 0
 * @param parameters the element type of an ARRAY, and otherwise none. An empty list is not
 *     serialized, so stored catalogs and plan fingerprints have the same bytes in every release.
 */
public record DataType(
    Kind kind,
    int precision,
    int scale,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<DataType> parameters) {
  public static final int MAX_LONG_PRECISION = 18;
  public static final int MAX_PRECISION = 38;
  public static final int UUID_BYTES = 16;

  public static final DataType BOOLEAN = of(Kind.BOOLEAN);
  public static final DataType SMALLINT = of(Kind.SMALLINT);
  public static final DataType INTEGER = of(Kind.INTEGER);
  public static final DataType BIGINT = of(Kind.BIGINT);
  public static final DataType NUMERIC = of(Kind.NUMERIC);
  public static final DataType REAL = of(Kind.REAL);
  public static final DataType DOUBLE = of(Kind.DOUBLE);
  public static final DataType VARCHAR = of(Kind.VARCHAR);
  public static final DataType TEXT = of(Kind.TEXT);
  public static final DataType DATE = of(Kind.DATE);
  public static final DataType TIME = of(Kind.TIME);
  public static final DataType TIMESTAMP = of(Kind.TIMESTAMP);
  public static final DataType TIMESTAMPTZ = of(Kind.TIMESTAMPTZ);
  public static final DataType INTERVAL = of(Kind.INTERVAL);
  public static final DataType UUID = of(Kind.UUID);
  public static final DataType UNKNOWN = of(Kind.UNKNOWN);

  /** The type families, each with its physical form. */
  public enum Kind {
    /** A long: 0 or 1. */
    BOOLEAN,
    /** A long. */
    SMALLINT,
    /** A long. */
    INTEGER,
    /** A long. */
    BIGINT,
    /**
     * The unscaled value at the type's scale: a long up to 18 digits of precision, and above that
     * the bytes of {@code BigInteger.toByteArray()}, which are unique for each value.
     */
    DECIMAL,
    /**
     * A decimal whose scale varies by value. Bytes: the scale as one unsigned byte, then the
     * unscaled value as for a wide DECIMAL.
     */
    NUMERIC,
    /** A long: the bits of the value widened to a double. */
    REAL,
    /** A long: the bits of the double. */
    DOUBLE,
    /** UTF-8 bytes. Unless {@link DataType#storesPadding}, only output adds trailing spaces. */
    CHAR,
    /** UTF-8 bytes. */
    VARCHAR,
    /** UTF-8 bytes. */
    TEXT,
    /** A long: days since 1970-01-01. */
    DATE,
    /** A long: microseconds since midnight, up to and including 24:00. */
    TIME,
    /** A long: microseconds since 1970-01-01 00:00. */
    TIMESTAMP,
    /** A long: microseconds since 1970-01-01 00:00 UTC. */
    TIMESTAMPTZ,
    /** 16 big-endian bytes: months (4), days (4), microseconds (8). */
    INTERVAL,
    /** 16 bytes, in the order of their hexadecimal text. */
    UUID,
    /** A quoted literal, NULL or parameter that has no type yet. UTF-8 bytes; never in a plan. */
    UNKNOWN,
    /** The bytes of the {@link ArrayEncoding}. */
    ARRAY
  }

  public DataType(Kind kind, int precision, int scale, @Nullable List<DataType> parameters) {
    this.kind = kind;
    this.precision = precision;
    this.scale = scale;
    this.parameters = parameters == null ? List.of() : List.copyOf(parameters);
    if (this.parameters.size() != (kind == Kind.ARRAY ? 1 : 0)) {
      throw new IllegalArgumentException(kind + " cannot have the type parameters " + parameters);
    }
  }

  /** Creates a type without type parameters. */
  public DataType(Kind kind, int precision, int scale) {
    this(kind, precision, scale, List.of());
  }

  /** Returns the type of one-dimensional arrays of {@code elementType}. */
  public static DataType arrayOf(DataType elementType) {
    if (elementType.isArray()) {
      throw new TrivetException(
          SqlState.FEATURE_NOT_SUPPORTED, "a multidimensional array is not supported");
    }
    return new DataType(Kind.ARRAY, 0, 0, List.of(elementType));
  }

  public static DataType of(Kind kind) {
    return new DataType(kind, 0, 0);
  }

  public static DataType decimal(int precision, int scale) {
    if (precision < 1 || precision > MAX_PRECISION || scale < 0 || scale > precision) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "numeric(%d,%d) needs a precision from 1 to %d and a scale from 0 to the precision"
              .formatted(precision, scale, MAX_PRECISION));
    }
    return new DataType(Kind.DECIMAL, precision, scale);
  }

  /** Returns the type of this family that has no length, precision or scale at any depth. */
  public DataType withoutModifiers() {
    return switch (kind) {
      case DECIMAL -> NUMERIC;
      case ARRAY -> arrayOf(getElementType().withoutModifiers());
      default -> of(kind);
    };
  }

  /** Returns whether the type or one of its parameters has a length or a precision. */
  public boolean hasModifiers() {
    return isArray() ? getElementType().hasModifiers() : precision > 0;
  }

  public PhysicalType getPhysicalType() {
    return switch (kind) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, DATE, TIME, TIMESTAMP, TIMESTAMPTZ ->
          PhysicalType.LONG;
      case DECIMAL -> precision <= MAX_LONG_PRECISION ? PhysicalType.LONG : PhysicalType.BYTES;
      case NUMERIC, CHAR, VARCHAR, TEXT, INTERVAL, UUID, UNKNOWN, ARRAY -> PhysicalType.BYTES;
    };
  }

  /** Returns whether values are held in a {@link LongVector}. */
  public boolean isLong() {
    return getPhysicalType() == PhysicalType.LONG;
  }

  public boolean isArray() {
    return kind == Kind.ARRAY;
  }

  /** Returns the parameter of an ARRAY. */
  public DataType getElementType() {
    return parameters.getFirst();
  }

  public boolean isInteger() {
    return kind == Kind.SMALLINT || kind == Kind.INTEGER || kind == Kind.BIGINT;
  }

  public boolean isFloatingPoint() {
    return kind == Kind.REAL || kind == Kind.DOUBLE;
  }

  public boolean isString() {
    return kind == Kind.CHAR || kind == Kind.VARCHAR || kind == Kind.TEXT;
  }

  /** Returns whether this is CHAR without a length, whose values each have their own padding. */
  public boolean storesPadding() {
    return kind == Kind.CHAR && precision == 0;
  }

  /** Returns whether values are longs whose signed order is the SQL order. */
  public boolean isOrderedLong() {
    return isLong() && !isFloatingPoint();
  }

  /** Returns whether equal values always have the same physical form; 0.0 and -0.0 do not. */
  public boolean isCanonical() {
    return switch (kind) {
      case REAL, DOUBLE, NUMERIC, INTERVAL -> false;
      case ARRAY -> getElementType().isCanonical();
      default -> !storesPadding();
    };
  }

  /** Returns whether both types give equal values the same key, so a join needs no cast. */
  public boolean isKeyCompatible(DataType other) {
    if (kind == Kind.DECIMAL && other.kind == Kind.DECIMAL) {
      return scale == other.scale && isLong() == other.isLong();
    }
    if (isArray() && other.isArray()) {
      return getElementType().isKeyCompatible(other.getElementType());
    }
    if (storesPadding() != other.storesPadding()) {
      return false;
    }
    return kind == other.kind
        || (isInteger() && other.isInteger())
        || (isString() && other.isString())
        || (isFloatingPoint() && other.isFloatingPoint());
  }

  /** Returns PostgreSQL's name for the type. */
  @Override
  public String toString() {
    String length = precision == 0 ? "" : "(" + precision + ")";
    return switch (kind) {
      case DECIMAL -> "numeric(" + precision + "," + scale + ")";
      case ARRAY -> getElementType() + "[]";
      case DOUBLE -> "double precision";
      case CHAR -> "character" + length;
      case VARCHAR -> "character varying" + length;
      case TIME -> "time without time zone";
      case TIMESTAMP -> "timestamp without time zone";
      case TIMESTAMPTZ -> "timestamp with time zone";
      default -> kind.name().toLowerCase(Locale.ROOT);
    };
  }
}
