package dev.trivet.coordinator.maintenance;

import java.time.Duration;
import java.util.Set;
import java.util.HashSet;
import dev.trivet.io.Clock;
import java.util.List;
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
  private long nextRefreshNanos;

  UnaffectedRowChanges(
      List<Long> knownIds, Supplier<OpenRowChanges> fetchChanges, List<Long> sourceIds, Clock clock) {
    this.fetchChanges = fetchChanges;
    this.sourceIds = sourceIds;
    this.clock = clock;
    deletionLoadIds = new HashSet<>(knownIds);
    nextRefreshNanos = clock.getNanoTime();
  }

  /** For an unknown {@code deletionLoadId}, asks the coordinators at most once per interval. */
  boolean isUnaffected(long deletionLoadId) {
    if (!deletionLoadIds.contains(deletionLoadId) && clock.getNanoTime() - nextRefreshNanos >= 0) {
      deletionLoadIds.addAll(fetchChanges.get().selectUnaffectedIds(sourceIds));
      nextRefreshNanos = clock.getNanoTime() + REFRESH_INTERVAL.toNanos();
    }
    return deletionLoadIds.contains(deletionLoadId);
  }

  List<Long> getDeletionLoadIds() {
    return List.copyOf(deletionLoadIds);
  }
}
