package dev.trivet.plan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/**
 * A part of a scan's rows that one worker reads. A split names no node and no file offset of a
 * replica, so it has the same rows on every worker of its query, and may be sent to any of them.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public sealed interface Split {
  /**
   * Part {@code partIndex} of {@code partCount} of the stored order of a table's {@code buckets}.
   * Each section, the rows of one load in one bucket, is divided by itself, at row groups.
   */
  record TableSplit(int[] buckets, int partIndex, int partCount) implements Split {
    public TableSplit {
      if (partIndex < 0 || partIndex >= partCount) {
        throw new IllegalArgumentException(
            "partIndex %d is out of range for partCount %d".formatted(partIndex, partCount));
      }
    }

    /** Creates a split with all rows of {@code buckets}. */
    public TableSplit(int[] buckets) {
      this(buckets, 0, 1);
    }

    /**
     * Returns whether a row group of a section of load {@code loadId} is in this part. Boundaries
     * are offset by the load, so that the sections of many small loads spread over all parts.
     */
    public boolean containsRowGroup(long loadId, int rowGroupNumber, int rowGroupCount) {
      long position = (long) rowGroupNumber * partCount + Math.floorMod(loadId, partCount);
      return position / rowGroupCount == partIndex;
    }
  }
}
