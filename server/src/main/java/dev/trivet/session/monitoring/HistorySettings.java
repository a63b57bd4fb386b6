package dev.trivet.session.monitoring;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.SystemSetting;
import java.time.Duration;

/**
 * The cluster's settings for {@code system.query_history}.
 *
 * @param retention zero if there is no history
 * @param maxBytes the limit on the size of one replica
 * @param planThreshold the elapsed time from which a statement's plan is stored
 */
record HistorySettings(Duration retention, long maxBytes, Duration planThreshold) {
  static HistorySettings of(CatalogState state) {
    return new HistorySettings(
        Duration.ofMillis(SystemSetting.HISTORY_RETENTION.getValue(state)),
        SystemSetting.HISTORY_MAX_BYTES.getValue(state),
        Duration.ofMillis(SystemSetting.HISTORY_PLAN_THRESHOLD.getValue(state)));
  }
}
