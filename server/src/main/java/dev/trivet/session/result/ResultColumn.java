package dev.trivet.session.result;

import dev.trivet.columnar.DataType;
import dev.trivet.pgcatalog.PgType;

/** One column of a result, with the type of its vectors and the type that the client sees. */
public record ResultColumn(String name, DataType type, PgType pgType, int typeModifier) {
  public static ResultColumn of(String name, DataType type) {
    return of(name, type, type);
  }

  public static ResultColumn of(String name, DataType type, DataType declaredType) {
    return new ResultColumn(name, type, PgType.of(type), PgType.getModifier(declaredType));
  }
}
