package dev.trivet.session.result;

import dev.trivet.columnar.DataType;
import dev.trivet.pgcatalog.PgType;

/** One column of a result, with the type of its vectors and the type that the client sees. */
public record ResultColumn(String name, DataType type, int typeOid, int typeModifier) {
  public static ResultColumn of(String name, DataType type) {
    return of(name, type, type, false);
  }

  /** If {@code isVector}, the values are the text of an {@code int2vector}. */
  public static ResultColumn of(
      String name, DataType type, DataType declaredType, boolean isVector) {
    return new ResultColumn(
        name,
        type,
        isVector ? PgType.INT2VECTOR.getOid() : PgType.getOid(type),
        PgType.getModifier(declaredType));
  }

  public boolean isVector() {
    return typeOid == PgType.INT2VECTOR.getOid();
  }
}
