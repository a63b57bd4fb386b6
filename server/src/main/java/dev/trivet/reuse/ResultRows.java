package dev.trivet.reuse;

import dev.trivet.columnar.BatchReader;
import dev.trivet.coordinator.query.QueryResult;

/** A complete result, computed or stored. The caller closes {@code reader}. */
public record ResultRows(BatchReader reader, long rowCount, long readerBytes) {
  public static ResultRows of(QueryResult result) {
    result.releasePlan();
    return new ResultRows(result, result.getRowCount(), result.getReaderBytes());
  }
}
