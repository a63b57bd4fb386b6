package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.Precondition;
import dev.trivet.catalog.Retention;
import dev.trivet.catalog.SystemSetting;
import dev.trivet.catalog.TableHistory;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Releases the retained data that has expired, and no other. The next round deletes the files. */
record HistoryReleaser(Catalog catalog) {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryReleaser.class);

  /** The expiry of each commit would otherwise be an entry, and cause a round. */
  private static final double EXPIRY_SLACK_FRACTION = 0.01;

  /**
   * Returns whether another round should follow: it has released something, or {@code state} was
   * outdated.
   */
  boolean releaseExpiredHistory(CatalogState state) {
    if (state.retention().histories().isEmpty()) {
      return false;
    }
    Duration period = Duration.ofMillis(SystemSetting.RETENTION.getValue(state));
    List<Change> changes =
        planRelease(state, catalog.getClock().getRetentionMicros(period, state.retention()));
    if (changes.isEmpty()) {
      return false;
    }
    try {
      catalog.commitChanges(changes);
    } catch (TrivetException e) {
      if (e.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
        throw e;
      }
      LOG.debug("the release will be planned again: {}", e.getMessage());
    }
    return true;
  }

  /** Returns no changes if nothing has expired at {@code nowMicros}. */
  static List<Change> planRelease(CatalogState state, long nowMicros) {
    Retention retention = state.retention();
    long expiryMicros = Retention.computeExpiryMicros(state, nowMicros);
    long slackMicros = (long) (EXPIRY_SLACK_FRACTION * (nowMicros - expiryMicros));
    boolean hasExpired =
        retention.findOldestMicros().orElse(Long.MAX_VALUE) <= expiryMicros - slackMicros
            || retention.histories().values().stream()
                .flatMapToLong(TableHistory::streamRemovalMicros)
                .anyMatch(micros -> micros <= expiryMicros);
    return hasExpired
        ? List.of(
            new Change.Require(List.of(Precondition.SameRetention.of(state, List.of()))),
            new Change.ReleaseHistory(expiryMicros, Map.of()))
        : List.of();
  }
}
