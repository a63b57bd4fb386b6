package dev.trivet.loader;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;

/** A value that is valid for its type under two readings. */
final class AmbiguousValueException extends TrivetException {
  AmbiguousValueException(String message) {
    super(SqlState.INVALID_TEXT_REPRESENTATION, message);
  }
}
