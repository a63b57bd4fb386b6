package dev.trivet.execution.join;

import java.util.ArrayList;
import java.util.List;

/**
 * The rows of all lanes, from which one table is built.
 *
 * @param chunks emptied by the build
 * @param codeRange the number of codes from {@code minimumCode} to the greatest that can match
 */
record BuildInput(
    List<RowChunk> chunks,
    int rowCount,
    long minimumCode,
    long codeRange,
    StringPages strings,
    int maxRecordBytes) {

  /** Moves the rows out of {@code laneRows}. */
  static BuildInput takeRows(JoinSpec spec, List<BuildRows> laneRows) {
    List<RowChunk> chunks = new ArrayList<>();
    long rowCount = 0;
    long minimum = spec.unmatchableCode;
    long maximum = -1;
    int maxRecordBytes = 0;
    for (BuildRows rows : laneRows) {
      chunks.addAll(rows.takeChunks());
      rowCount += rows.getRowCount();
      minimum = Math.min(minimum, rows.getMinimumCode());
      maximum = Math.max(maximum, rows.getMaximumCode());
      maxRecordBytes = Math.max(maxRecordBytes, rows.getMaxRecordBytes());
    }
    return new BuildInput(
        chunks,
        Math.toIntExact(rowCount),
        minimum,
        Math.max(0, maximum - minimum + 1),
        laneRows.getFirst().stringPages,
        maxRecordBytes);
  }
}
