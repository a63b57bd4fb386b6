package dev.trivet.execution.pipeline;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.join.BuildSide;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps from attempt to attempt the output rows and hash tables of {@link
 * dev.trivet.plan.ProbeRanges}.
 */
public interface Checkpoints {
  /** Returns a sink for each lane. Finishing all declares that they have all of the task's rows. */
  List<BatchSink> openRange(int task, int rangeIndex);

  /** Returns a task's parts of the committed ranges, each with a reader for each lane. */
  List<List<BatchReader>> openCommittedRanges(int task);

  /** Offers a task's partitioned hash table to the next attempt, in case this one fails. */
  void offerTable(int joinId, int task, BuildSide table);

  /** Returns, in {@code memory}, the table that the previous attempt offered, or null. */
  @Nullable BuildSide takeTable(int joinId, int task, MemoryReservation memory);
}
