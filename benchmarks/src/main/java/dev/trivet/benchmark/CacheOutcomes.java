package dev.trivet.benchmark;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * What the result cache contributed to two consecutive runs of a query, as {@code system.queries}
 * reports it.
 */
public record CacheOutcomes(String first, String second) {
  public static final String HIT = "hit";
  public static final String INCREMENTAL = "incremental";

  /** The query bypassed the cache. */
  public static final String BYPASS = "bypass";

  /** {@code system.queries} has only the last 200 statements of all sessions. */
  public static final CacheOutcomes UNKNOWN = new CacheOutcomes("unknown", "unknown");

  /** Returns the outcomes of the last two queries of {@code session}. */
  public static CacheOutcomes read(Connection session) throws SQLException {
    List<String> outcomes =
        Jdbc.queryStrings(
            session,
            """
            SELECT coalesce(result_cache, '%s') FROM system.queries
            WHERE pid = pg_backend_pid() AND query NOT LIKE '%%system.queries%%'
            ORDER BY query_id DESC LIMIT 2"""
                .formatted(BYPASS));
    return outcomes.size() < 2 ? UNKNOWN : new CacheOutcomes(outcomes.get(1), outcomes.get(0));
  }

  /** Returns whether the second run is known to have read its tables or a state. */
  public boolean lacksHit() {
    return !equals(UNKNOWN) && !second.equals(HIT);
  }
}
