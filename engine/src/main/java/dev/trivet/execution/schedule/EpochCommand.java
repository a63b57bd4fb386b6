package dev.trivet.execution.schedule;

import java.util.BitSet;
import java.util.List;
import java.util.Map;

/** What an {@link EpochArbiter} tells all live workers. Each worker gets the commands in order. */
public sealed interface EpochCommand {
  /** The worker that folds a hash partition's rows, and the one that has a copy of them. */
  record Placement(int owner, int mirror) {}

  /**
   * Replaces each worker's splits, and drops all earlier epochs that are not committed.
   *
   * @param firstEpoch also fences steals, which are valid only between workers of one start
   */
  record Start(
      int firstEpoch,
      BitSet committedEpochs,
      Map<Integer, List<Integer>> splitsByWorker,
      List<Placement> placements)
      implements EpochCommand {}

  /** Each worker reports {@code epoch} after its current split, and continues in the next epoch. */
  record Close(int epoch) implements EpochCommand {}

  /** Each owner waits for its partitions' blocks, copies them to their mirrors, and reports. */
  record Seal(int epoch, int[] blockCounts) implements EpochCommand {}

  record Commit(int epoch) implements EpochCommand {}

  /** Every split is in one committed epoch. */
  record Finish() implements EpochCommand {}

  /** Both copies of a partition are lost, so the fragment must start again. */
  record Abort() implements EpochCommand {}
}
