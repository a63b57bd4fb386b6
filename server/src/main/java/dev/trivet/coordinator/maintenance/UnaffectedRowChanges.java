package dev.trivet.coordinator.maintenance;

import dev.trivet.io.Clock;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The finished row changes that mark no row of one merge's sources. An open transaction adds to
 * them while the merge runs.
 */
final class UnaffectedRowChanges {
  private static final Duration REFRESH_INTERVAL = Duration.ofMillis(50);

  private final Supplier<OpenRowChanges> fetchChanges;
  private final List<Long> sourceIds;
  private final Clock clock;
  private final Set<Long> deletionLoadIds;
  private final boolean hasLongTransaction;
  private boolean hasAffectedChange;
  private long nextRefreshNanos;

  UnaffectedRowChanges(
      List<Long> knownIds,
      Supplier<OpenRowChanges> fetchChanges,
      List<Long> sourceIds,
      Clock clock) {
    this.fetchChanges = fetchChanges;
    this.sourceIds = sourceIds;
    this.clock = clock;
    deletionLoadIds = new HashSet<>(knownIds);
    hasLongTransaction = !knownIds.isEmpty();
    nextRefreshNanos = clock.getNanoTime();
  }

  /** For an unknown {@code deletionLoadId}, asks the coordinators at most once per interval. */
  boolean isUnaffected(long deletionLoadId) {
    if (!deletionLoadIds.contains(deletionLoadId) && clock.getNanoTime() - nextRefreshNanos >= 0) {
      OpenRowChanges changes = fetchChanges.get();
      deletionLoadIds.addAll(changes.selectUnaffectedIds(sourceIds));
      hasAffectedChange |= !deletionLoadIds.containsAll(changes.getDeletionLoadIds());
      nextRefreshNanos = clock.getNanoTime() + REFRESH_INTERVAL.toNanos();
    }
    return deletionLoadIds.contains(deletionLoadId);
  }

  /**
   * Returns whether the merge began beside a long transaction, and no row change is known to mark
   * its sources. A running statement is then likely to be unaffected too.
   */
  boolean areAllUnaffected() {
    return hasLongTransaction && !hasAffectedChange;
  }

  List<Long> getDeletionLoadIds() {
    return List.copyOf(deletionLoadIds);
  }
}
