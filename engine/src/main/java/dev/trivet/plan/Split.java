package dev.trivet.plan;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * A part of a scan's rows that one worker reads. A split names no node and no file offset of a
 * replica, so it has the same rows on every worker of its query, and may be sent to any of them.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public sealed interface Split {
  /** Returns the buckets that have the split's rows. */
  int[] buckets();

  /** Returns false if an earlier split has rows of the same buckets. */
  boolean isFirstPart();

  /** Returns this split without the rows of buckets for which {@code filter} is false. */
  Split retainBuckets(IntPredicate filter);

  /**
   * Part {@code partIndex} of {@code partCount} of the stored order of a table's {@code buckets}:
   * load after load, and row group after row group within a load's section.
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

    @Override
    @JsonIgnore
    public boolean isFirstPart() {
      return partIndex == 0;
    }

    @Override
    public TableSplit retainBuckets(IntPredicate filter) {
      return new TableSplit(Arrays.stream(buckets).filter(filter).toArray(), partIndex, partCount);
    }

    /** Returns whether {@code position} is in this part of a stored order of {@code length}. */
    public boolean containsPosition(long position, long length) {
      return partCount == 1 || Math.multiplyExact(position, partCount) / length == partIndex;
    }
  }
}
