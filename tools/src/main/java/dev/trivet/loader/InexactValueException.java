package dev.trivet.loader;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;

/** A value that its column's type would round or truncate. */
final class InexactValueException extends TrivetException {
  InexactValueException(DataType type) {
    super(
        SqlState.INVALID_PARAMETER_VALUE,
        "type %s would change the value; --allow-rounding accepts that".formatted(type));
  }
}
