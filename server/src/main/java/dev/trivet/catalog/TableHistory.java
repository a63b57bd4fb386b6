package dev.trivet.catalog;

import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.table.StoredLoad;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What {@link PastRows} needs besides a table's current loads. All times are microseconds since
 * 1970-01-01 UTC.
 *
 * @param startMicros the times before it are released, even if {@link Retention} has them
 * @param commitRanges by load id, the first and last commit among its origins; absent if all are
 *     released
 * @param deletionLoads those that only {@code loads} refer to
 * @param removedStatistics of the rows from before the table was last empty, which reset its
 *     domains
 * @param absences when the table did not exist: before its creation, and between a drop and UNDROP
 * @param layouts the earlier ones that {@code loads} have, oldest first
 */
public record TableHistory(
    long startMicros,
    CommitLog commits,
    Map<Long, TimeRange> commitRanges,
    List<RetainedLoad> loads,
    List<StoredLoad> deletionLoads,
    @Nullable TableStatistics removedStatistics,
    List<TimeRange> absences,
    List<PastLayout> layouts,
    @Nullable DroppedTable dropped) {
  static final TableHistory EMPTY =
      new TableHistory(
          0, CommitLog.EMPTY, Map.of(), List.of(), List.of(), null, List.of(), List.of(), null);

  public TableHistory {
    // Snapshots of format 6 have none.
    layouts = Objects.requireNonNullElse(layouts, List.of());
  }

  /** Includes both ends. */
  public record TimeRange(long firstMicros, long lastMicros) {
    static final TimeRange RELEASED = new TimeRange(0, 0);

    TimeRange union(TimeRange other) {
      return new TimeRange(
          Math.min(firstMicros, other.firstMicros), Math.max(lastMicros, other.lastMicros));
    }
  }

  /**
   * A load that has left its table.
   *
   * @param endMicros the last time at which rows of it were removed
   * @param isMerged whether compaction has copied its live rows, so that only the deleted ones
   *     count
   */
  public record RetainedLoad(StoredLoad load, long endMicros, boolean isMerged) {
    RetainedLoad mapLoad(UnaryOperator<StoredLoad> mapper) {
      return new RetainedLoad(mapper.apply(load), endMicros, isMerged);
    }
  }

  /**
   * A table as it was when it was dropped.
   *
   * @param dropIndex orders the drops of one entry; 0 in snapshots of format 6
   * @param withdrawnLabelIds the labels that were withdrawn since, whose rows UNDROP deletes
   */
  public record DroppedTable(
      Table table,
      String schemaName,
      long dropMicros,
      int dropIndex,
      List<Long> withdrawnLabelIds) {
    public DroppedTable {
      // Snapshots of format 6 have none.
      withdrawnLabelIds = Objects.requireNonNullElse(withdrawnLabelIds, List.of());
    }

    /** Returns the current name of the table's schema, or the last one if that is dropped too. */
    public String getSchemaName(Database database) {
      return database.findSchema(table.getSchemaId()).map(Schema::name).orElse(schemaName);
    }

    DroppedTable withTable(Table newTable) {
      return new DroppedTable(newTable, schemaName, dropMicros, dropIndex, withdrawnLabelIds);
    }

    DroppedTable withWithdrawal(long labelId) {
      List<Long> labelIds =
          Stream.concat(withdrawnLabelIds.stream(), Stream.of(labelId)).distinct().toList();
      return new DroppedTable(table, schemaName, dropMicros, dropIndex, labelIds);
    }
  }

  /** Returns the loads whose files exist only for this history. */
  public Stream<StoredLoad> streamStoredLoads() {
    return Stream.of(
            loads.stream().map(RetainedLoad::load),
            deletionLoads.stream(),
            Stream.ofNullable(dropped).flatMap(drop -> drop.table.streamStoredLoads()))
        .flatMap(Function.identity());
  }

  /** Returns the times up to which a release frees a load or the dropped table. */
  public LongStream streamRemovalMicros() {
    return LongStream.concat(
        loads.stream().mapToLong(RetainedLoad::endMicros),
        Stream.ofNullable(dropped).mapToLong(DroppedTable::dropMicros));
  }

  /** Returns the time of the first change of the table's rows or existence after {@code micros}. */
  public OptionalLong findNextChangeMicros(long micros) {
    return Stream.of(
            streamRemovalMicros(),
            IntStream.range(commits.countEntriesUntil(micros), commits.getEntryCount())
                .limit(1)
                .mapToLong(commits::getMicros),
            absences.stream()
                .flatMapToLong(range -> LongStream.of(range.firstMicros, range.lastMicros + 1)))
        .flatMapToLong(Function.identity())
        .filter(changeMicros -> changeMicros > micros)
        .min();
  }

  public boolean existedAt(long micros) {
    return (dropped == null || micros < dropped.dropMicros) && findExistingMicros(micros) == micros;
  }

  /** Returns {@code micros}, or the end of the absence that it lies in. */
  public long findExistingMicros(long micros) {
    return absences.stream()
        .filter(range -> range.firstMicros <= micros)
        .mapToLong(range -> range.lastMicros + 1)
        .reduce(micros, Math::max);
  }

  /** Returns the layout and the statistics of the rows that {@code table} had at {@code micros}. */
  PastLayout getLayout(Table table, long micros) {
    return layouts.stream()
        .filter(past -> past.endMicros() > micros)
        .findFirst()
        .orElseGet(
            () ->
                new PastLayout(
                    table.layout(), mergeStatistics(table, removedStatistics), Long.MAX_VALUE));
  }

  static TableStatistics mergeStatistics(Table table, @Nullable TableStatistics removed) {
    return removed == null ? table.statistics() : table.statistics().merge(removed);
  }

  TimeRange getCommitRange(long loadId) {
    return commitRanges.getOrDefault(loadId, TimeRange.RELEASED);
  }

  /** Returns this history with {@code mapper}, which keeps ids and rows, applied to every load. */
  TableHistory mapStoredLoads(UnaryOperator<StoredLoad> mapper) {
    return new TableHistory(
        startMicros,
        commits,
        commitRanges,
        loads.stream().map(retained -> retained.mapLoad(mapper)).toList(),
        deletionLoads.stream().map(mapper).toList(),
        removedStatistics,
        absences,
        layouts,
        dropped == null ? null : dropped.withTable(dropped.table.mapStoredLoads(mapper)));
  }

  List<TableStatistics> listStatistics() {
    return Stream.of(
            Stream.ofNullable(removedStatistics),
            layouts.stream().map(PastLayout::statistics),
            Stream.ofNullable(dropped).map(drop -> drop.table.statistics()))
        .flatMap(Function.identity())
        .toList();
  }

  /** Returns this history with {@code mapper} applied to each of {@link #listStatistics}. */
  TableHistory mapStatistics(UnaryOperator<TableStatistics> mapper) {
    return new TableHistory(
        startMicros,
        commits,
        commitRanges,
        loads,
        deletionLoads,
        removedStatistics == null ? null : mapper.apply(removedStatistics),
        absences,
        layouts.stream().map(past -> past.withStatistics(mapper.apply(past.statistics()))).toList(),
        dropped == null
            ? null
            : dropped.withTable(Indexer.TABLES.mapStatistics(dropped.table, mapper)));
  }

  /**
   * Returns what the times from {@code micros} on need: nothing if the table was dropped by then.
   */
  public Optional<TableHistory> releaseUntil(long micros) {
    if (dropped != null && dropped.dropMicros <= micros) {
      return Optional.empty();
    }
    List<RetainedLoad> keptLoads = loads.stream().filter(load -> load.endMicros > micros).toList();
    long oldestMicros =
        keptLoads.stream().mapToLong(RetainedLoad::endMicros).min().orElse(Long.MAX_VALUE);
    return Optional.of(
        new TableHistory(
            Math.max(startMicros, micros),
            commits.removeUntil(micros),
            commitRanges.entrySet().stream()
                .filter(range -> range.getValue().lastMicros > micros)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
            keptLoads,
            selectDeletionLoads(keptLoads, deletionLoads),
            keptLoads.isEmpty() ? null : removedStatistics,
            absences.stream().filter(range -> range.lastMicros >= micros).toList(),
            layouts.stream().filter(past -> past.endMicros() >= oldestMicros).toList(),
            dropped));
  }

  /** Returns the earliest time up to which a release shrinks this history. */
  OptionalLong findOldestMicros() {
    return Stream.of(
            streamRemovalMicros(),
            IntStream.range(0, commits.getEntryCount()).limit(1).mapToLong(commits::getMicros),
            absences.stream().mapToLong(range -> range.lastMicros + 1))
        .flatMapToLong(Function.identity())
        .min();
  }

  /** Returns those of {@code candidates} that {@code loads} refer to. */
  static List<StoredLoad> selectDeletionLoads(
      List<RetainedLoad> loads, Collection<StoredLoad> candidates) {
    Set<Long> usedIds =
        loads.stream()
            .flatMap(retained -> retained.load.deletions().loadIds().stream())
            .collect(Collectors.toSet());
    return candidates.stream().filter(load -> usedIds.contains(load.loadId())).toList();
  }
}
