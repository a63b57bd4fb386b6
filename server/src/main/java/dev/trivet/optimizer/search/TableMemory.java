package dev.trivet.optimizer.search;

import dev.trivet.execution.SpillFile;
import dev.trivet.plan.PlanNode.Join;

/**
 * The memory that a plan gives one join's hash tables on the busiest worker.
 *
 * @param residentFraction the part of the build rows that is not spilled
 * @param heldBytes the most that the join holds until its probe ends
 * @param maxTableBytes the value of {@link Join#maxResidentBytes}
 */
record TableMemory(double residentFraction, double heldBytes, long maxTableBytes) {
  /** A join evicts its table in this many equal parts, each with a file and its buffer. */
  private static final int PARTITION_COUNT = 8;

  private static final double SPILL_BUFFER_BYTES =
      PARTITION_COUNT * (double) SpillFile.BUFFER_BYTES;

  /**
   * Divides {@code freeBytes} among tables of {@code tableBytes} each and {@code workerBytes} in
   * all. A spilling table may exceed its resident partitions by half of one, so that a slightly low
   * estimate does not cost it another.
   */
  static TableMemory allot(double freeBytes, double workerBytes, double tableBytes) {
    if (workerBytes <= freeBytes) {
      return new TableMemory(1, workerBytes, Join.NO_MEMORY_LIMIT);
    }
    double bufferBytes = Math.min(SPILL_BUFFER_BYTES, workerBytes);
    double freeFraction = Math.max(0, freeBytes - bufferBytes) / workerBytes;
    double residentFraction = Math.floor(PARTITION_COUNT * freeFraction) / PARTITION_COUNT;
    double maxFraction = Math.min(freeFraction, residentFraction + 0.5 / PARTITION_COUNT);
    return new TableMemory(
        residentFraction,
        maxFraction * workerBytes + bufferBytes,
        (long) Math.max(SpillFile.BUFFER_BYTES, maxFraction * tableBytes));
  }

  boolean spills() {
    return residentFraction < 1;
  }
}
