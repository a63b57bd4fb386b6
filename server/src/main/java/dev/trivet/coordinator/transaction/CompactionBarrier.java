package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.LoadRecord;
import dev.trivet.catalog.Table;
import dev.trivet.io.Clock;
import dev.trivet.storage.table.StoredLoad;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Lets a table's compactions and {@link RowChange}s alternate. The catalog rejects a compaction
 * while a row change runs, so without these waits a stream of statements would starve compaction.
 * Only progress depends on them, and so on the coordinators' clocks.
 */
public final class CompactionBarrier {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
  private static final long MIN_PAUSE_MILLIS = 2000;
  private static final long PAUSE_MILLIS_PER_LOAD = 100;
  private static final long MAX_PAUSE_MILLIS = 30_000;

  private final Catalog catalog;
  private final Clock clock;
  private final long tableId;
  private final LongPredicate isIgnoredRowChange;

  /** How long after its start a compaction delays new row changes. It grows with the backlog. */
  private final long pauseMillis;

  CompactionBarrier(Catalog catalog, Clock clock, Table table, List<Long> ignoredLoadIds) {
    this(catalog, clock, table, (LongPredicate) ignoredLoadIds::contains);
  }

  /** {@code isIgnoredRowChange} takes the id of a running deletion load of {@code table}. */
  public CompactionBarrier(
      Catalog catalog, Clock clock, Table table, LongPredicate isIgnoredRowChange) {
    this.isIgnoredRowChange = isIgnoredRowChange;
    this.catalog = catalog;
    this.clock = clock;
    tableId = table.id();
    long tinyCount = table.streamStoredLoads().filter(StoredLoad::isTiny).count();
    pauseMillis = Math.min(MIN_PAUSE_MILLIS + PAUSE_MILLIS_PER_LOAD * tinyCount, MAX_PAUSE_MILLIS);
  }

  /** Returns whether a row change has run for so long that a pause is unlikely to outlast it. */
  public boolean hasLongRowChange() {
    return isRunning(load -> load.deletion() && isLongRunning(load));
  }

  /** Returns the ids of the deletion loads for which {@link #hasLongRowChange} holds. */
  public Set<Long> listLongRowChanges() {
    return streamRunning(load -> load.deletion() && isLongRunning(load))
        .map(LoadRecord::loadId)
        .collect(Collectors.toSet());
  }

  boolean isLongRunning(LoadRecord load) {
    return getAgeMillis(load) > pauseMillis / 2;
  }

  /** Waits for up to {@code timeout}, and returns whether no long row change remains. */
  public boolean awaitLongRowChanges(Duration timeout) {
    return waitWhile(this::hasLongRowChange, timeout);
  }

  public boolean hasRowChange() {
    return isRunning(LoadRecord::deletion);
  }

  /** Waits for up to half of the pause, and returns whether no row change remains. */
  public boolean awaitRowChanges() {
    return waitWhile(this::hasRowChange, Duration.ofMillis(pauseMillis / 2));
  }

  void awaitCompactions() {
    waitWhile(
        () -> isRunning(load -> load.compaction() && getAgeMillis(load) < pauseMillis),
        Duration.ofMillis(pauseMillis));
  }

  private boolean waitWhile(BooleanSupplier condition, Duration timeout) {
    long startNanos = clock.getNanoTime();
    while (condition.getAsBoolean()) {
      if (clock.getNanoTime() - startNanos >= timeout.toNanos()) {
        return false;
      }
      clock.sleep(POLL_INTERVAL);
    }
    return true;
  }

  private boolean isRunning(Predicate<LoadRecord> predicate) {
    return streamRunning(predicate).findAny().isPresent();
  }

  private Stream<LoadRecord> streamRunning(Predicate<LoadRecord> predicate) {
    return catalog.getLocalState().runningLoads().values().stream()
        .filter(load -> load.tableId() == tableId && predicate.test(load))
        .filter(load -> !load.deletion() || !isIgnoredRowChange.test(load.loadId()));
  }

  private long getAgeMillis(LoadRecord load) {
    return clock.getEpochMillis() - load.startMillis();
  }
}
