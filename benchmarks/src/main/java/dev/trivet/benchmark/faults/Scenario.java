package dev.trivet.benchmark.faults;

import java.util.Locale;

/** A failure that lasts for a whole stream of queries. */
public enum Scenario {
  /** One worker is killed, and another one runs for a quarter of the time. */
  SLOW_CPU,
  /** The same, and the slow worker has the only remaining copy of some buckets. */
  SLOW_PARTNER,
  /** One worker is killed, and the disks of another one have a quarter of their rate. */
  SLOW_DISK,
  /** One worker is killed, and the link of another one has a quarter of its rate. */
  SLOW_LINK,
  /** All workers of one rack are killed. */
  LOST_RACK,
  /** One worker restarts with empty disks. */
  EMPTY_WORKER;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
