package dev.trivet.catalog;

import dev.trivet.storage.table.StoredLoad;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The past of all tables, which UNDROP and FOR SYSTEM_TIME AS OF read.
 *
 * @param commitMicros the time of the last entry. It increases with every entry, whatever the
 *     coordinators' clocks do, and is 0 while all entries are of formats 1 to 5.
 * @param startMicros the times before it are released
 * @param histories by table id. A table without one has not changed since {@code startMicros}.
 */
public record Retention(
    long commitMicros,
    long startMicros,
    Map<Long, TableHistory> histories,
    ClockAnomalies anomalies) {
  public static final Retention NONE = new Retention(0, 0, Map.of(), ClockAnomalies.NONE);

  public Retention {
    histories = IndexedMap.copyOf(histories, Indexer.HISTORIES);
    // Snapshots of format 6 have none.
    anomalies = Objects.requireNonNullElse(anomalies, ClockAnomalies.NONE);
  }

  /** Returns whether changes of {@code table} are recorded. */
  public static boolean coversTable(Table table, Database database) {
    return database
            .findSchema(table.getSchemaId())
            .filter(schema -> !schema.isTemporary())
            .isPresent()
        && table.getKind() == ObjectKind.TABLE;
  }

  /**
   * Returns the time before which {@code trivet.retention} retains nothing at {@code nowMicros}.
   */
  public static long computeExpiryMicros(CatalogObjects objects, long nowMicros) {
    return nowMicros - TimeUnit.MILLISECONDS.toMicros(SystemSetting.RETENTION.getValue(objects));
  }

  public static Instant toInstant(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }

  /**
   * Returns {@code nowMicros} without the recent gaps in the commit times from before the last
   * {@code uptimeMicros}, so that a start with a wrong clock shortens no retention of {@code
   * periodMicros}.
   */
  public long removeUnobservedGaps(long nowMicros, long uptimeMicros, long periodMicros) {
    return commitMicros == RetentionEditor.NO_TIME
        ? nowMicros
        : nowMicros
            - anomalies.sumUnobservedGaps(
                commitMicros, nowMicros - uptimeMicros, nowMicros, periodMicros);
  }

  public TableHistory getHistory(long tableId) {
    return histories.getOrDefault(tableId, TableHistory.EMPTY);
  }

  /** Returns the earliest time of the table that is not released. */
  public long getStartMicros(long tableId) {
    return Math.max(startMicros, getHistory(tableId).startMicros());
  }

  public Stream<StoredLoad> streamStoredLoads() {
    return histories.values().stream().flatMap(TableHistory::streamStoredLoads);
  }

  /** Returns the size of one copy of the retained files. */
  public long sumRetainedBytes() {
    return streamStoredLoads().mapToLong(StoredLoad::storedBytes).sum();
  }

  /** Returns the text that an error for a lack of space ends with. */
  public String describeRelease() {
    return histories.values().stream()
            .allMatch(history -> history.streamRemovalMicros().findAny().isEmpty())
        ? "no removed rows are retained for undo"
        : ("%d bytes of removed rows are retained for undo on the workers (see system.retention),"
                + " which a superuser can release with"
                + " CALL trivet.release_retained_data(time [, 'table', ...])")
            .formatted(sumRetainedBytes());
  }

  /** Returns the dropped tables, the last one first. */
  public List<TableHistory.DroppedTable> listDroppedTables() {
    return histories.values().stream()
        .flatMap(history -> Stream.ofNullable(history.dropped()))
        .sorted(
            Comparator.comparingLong(TableHistory.DroppedTable::dropMicros)
                .thenComparingInt(TableHistory.DroppedTable::dropIndex)
                .thenComparingLong(dropped -> dropped.table().id())
                .reversed())
        .toList();
  }

  /** Returns the earliest time up to which a release shrinks the catalog. */
  public OptionalLong findOldestMicros() {
    return histories.values().stream()
        .flatMapToLong(history -> history.findOldestMicros().stream())
        .min();
  }

  /** Returns this with {@code mapper}, which keeps ids and rows, applied to every load. */
  public Retention mapStoredLoads(UnaryOperator<StoredLoad> mapper) {
    Map<Long, TableHistory> mapped = new HashMap<>(histories);
    mapped.replaceAll((_, history) -> history.mapStoredLoads(mapper));
    return new Retention(commitMicros, startMicros, mapped, anomalies);
  }
}
