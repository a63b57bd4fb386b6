package dev.trivet.pgcatalog;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;

/** The type of a statement's parameter, as the client knows it. */
public record ParameterType(PgType element, boolean array) {
  /** Leaves the type to be inferred. */
  public static final ParameterType UNSPECIFIED = new ParameterType(PgType.UNKNOWN, false);

  public static ParameterType of(DataType type) {
    return new ParameterType(
        PgType.of(type.isArray() ? type.getElementType() : type), type.isArray());
  }

  public static ParameterType fromOid(int oid) {
    if (oid == 0) {
      return UNSPECIFIED;
    }
    for (PgType type : PgType.values()) {
      if (oid == type.getOid() || oid == type.getArrayOid()) {
        return new ParameterType(type, oid != type.getOid());
      }
    }
    throw new TrivetException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "parameters of the type with OID " + oid + " are not supported");
  }

  public int getOid() {
    return array ? element.getArrayOid() : element.getOid();
  }

  /** Returns the type of the value that the binder gets. */
  public DataType getDataType() {
    return array ? DataType.arrayOf(element.getDataType()) : element.getDataType();
  }
}
