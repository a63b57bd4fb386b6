package dev.trivet.session.result;

import dev.trivet.columnar.DataType;
import dev.trivet.pgcatalog.PgType;
import dev.trivet.sql.binder.ArrayType;
import org.jspecify.annotations.Nullable;

/**
 * One column of a result, with the type of its vectors and the type that the client sees.
 *
 * @param elementType null unless the values are the text of arrays, as in a query of the catalog
 */
public record ResultColumn(
    String name, DataType type, PgType pgType, int typeModifier, @Nullable PgType elementType) {
  public static ResultColumn of(String name, DataType type) {
    return of(name, type, type, null);
  }

  public static ResultColumn of(
      String name, DataType type, DataType declaredType, @Nullable ArrayType array) {
    if (array == null) {
      return new ResultColumn(name, type, PgType.of(type), PgType.getModifier(declaredType), null);
    }
    return new ResultColumn(
        name,
        type,
        array.isVector() ? PgType.INT2VECTOR : PgType.of(type),
        -1,
        PgType.of(array.elementType()));
  }

  public boolean isVector() {
    return pgType == PgType.INT2VECTOR;
  }

  public int getTypeOid() {
    return elementType == null || isVector() ? pgType.getOid() : elementType.getArrayOid();
  }
}
