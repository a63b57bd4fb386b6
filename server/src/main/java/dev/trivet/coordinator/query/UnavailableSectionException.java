package dev.trivet.coordinator.query;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;

/** A query needs a section from a replica that it cannot reach. */
public final class UnavailableSectionException extends TrivetException {
  UnavailableSectionException(String message) {
    super(SqlState.SYSTEM_ERROR, message);
  }
}
