package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Placement;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.WorkerStatus;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Refuses further removals while the retained loads are too many for the workers' memory or for a
 * maintenance round. Loads that only add rows continue.
 */
final class RetentionLimit {
  /** Every round compares each load with the inventories. This is a day of one every 3 s. */
  private static final int MAX_LOAD_COUNT = 1 << 15;

  /** Keeps the indexes of retained sections, about 1 KB each, within a quarter of the memory. */
  private static final long MEMORY_BYTES_PER_SECTION = 4 << 10;

  private RetentionLimit() {}

  /**
   * Throws DISK_FULL if {@code committed} is at a limit, and the commit retains more loads.
   *
   * @param workers the last status of each known worker, whether or not it is up
   */
  static void checkRemoval(
      CatalogState committed, Supplier<CatalogState> getStagedState, List<WorkerStatus> workers) {
    IntSummaryStatistics sections = countSections(committed);
    long maxSectionCount =
        computeMaxSectionCount(Objects.requireNonNull(committed.placement()), workers);
    if ((sections.getCount() >= MAX_LOAD_COUNT || sections.getSum() >= maxSectionCount)
        && countSections(getStagedState.get()).getCount() > sections.getCount()) {
      throw new TrivetException(
          SqlState.DISK_FULL,
          "cannot retain more removed rows: %s"
              .formatted(
                  sections.getCount() >= MAX_LOAD_COUNT
                      ? "%d loads are retained, and the limit is %d"
                          .formatted(sections.getCount(), MAX_LOAD_COUNT)
                      : "%d sections are retained, and the workers' memory allows %d"
                          .formatted(sections.getSum(), maxSectionCount)));
    }
  }

  private static IntSummaryStatistics countSections(CatalogState state) {
    return state
        .retention()
        .streamStoredLoads()
        .mapToInt(load -> load.buckets().size())
        .summaryStatistics();
  }

  /** A member that this coordinator has not seen counts with the mean memory of the others. */
  static long computeMaxSectionCount(Placement placement, List<WorkerStatus> workers) {
    double meanMemoryBytes =
        workers.stream()
            .filter(worker -> placement.isMember(worker.getNodeId()))
            .mapToLong(WorkerStatus::memoryBytes)
            .average()
            .orElse(Double.POSITIVE_INFINITY);
    return (long)
        (meanMemoryBytes
            * placement.nodes().size()
            / MEMORY_BYTES_PER_SECTION
            / placement.getReplicaCount());
  }
}
