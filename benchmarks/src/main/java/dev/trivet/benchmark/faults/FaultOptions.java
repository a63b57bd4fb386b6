package dev.trivet.benchmark.faults;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What a run checks besides loads, row changes and uncached queries.
 *
 * @param usesResultCache whether further clients repeat queries with the result cache on
 * @param retention {@code trivet.retention} during the faults, under which further clients check
 *     {@code AS OF}, {@code UNDROP} and restores; null for the default and no such checks
 */
public record FaultOptions(boolean usesResultCache, @Nullable Duration retention) {
  public static final FaultOptions NONE = new FaultOptions(false, null);
}
