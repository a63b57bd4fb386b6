package dev.trivet.io.rpc;

import java.time.Duration;

/**
 * The calls whose timeouts are in proportion to the configured call timeout. A call that lasts as
 * long as its statement has no timeout: it ends when its peer is declared unreachable.
 */
public enum CallKind {
  /** The abort of an attempt, which delays the next attempt. */
  ABORT(500),
  /** A node's counters or state, which a system table can do without. */
  STATUS(1000),
  /** Listing or canceling the queries of another coordinator. */
  QUERY_LOG(2000),
  /** The quorum's confirmation of the login of a metrics scraper. */
  SCRAPE_LOGIN(4000),
  /** Short, because the coordinator repeats a failed calibration with the peers that remain. */
  CALIBRATION_START(5000),
  /** Whether the peer of a slow storage call still answers. */
  STORAGE_PROBE(8000),
  /** Whether a coordinator still runs a query. */
  QUERY_CHECK(15_000),
  CALIBRATION_TRANSFER(20_000),
  /** A measurement of a node's rates or footprint. */
  MEASUREMENT(60_000),
  /** A read from a replica or a write to it. */
  STORAGE(90_000);

  public static final Duration DEFAULT_CALL_TIMEOUT = Duration.ofSeconds(90);

  private final long defaultMillis;

  CallKind(long defaultMillis) {
    this.defaultMillis = defaultMillis;
  }

  Duration getTimeout(Duration callTimeout) {
    return callTimeout.multipliedBy(defaultMillis).dividedBy(DEFAULT_CALL_TIMEOUT.toMillis());
  }
}
