package dev.trivet.catalog;

import dev.trivet.catalog.TableHistory.DroppedTable;
import dev.trivet.catalog.TableHistory.RetainedLoad;
import dev.trivet.catalog.TableHistory.TimeRange;
import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Records the changes of one entry in a working copy of one {@link TableHistory}. */
final class HistoryEditor {
  /** The sample of removed rows serves only estimates for reads of the past. */
  private static final double SAMPLE_FRACTION = 0.05;

  private final long commitMicros;

  private final Map<Long, TimeRange> commitRanges;
  private final List<RetainedLoad> loads;
  private final List<StoredLoad> deletionLoads;
  private final List<TimeRange> absences;
  private final List<PastLayout> layouts;
  private final List<Long> committedLoadIds = new ArrayList<>();
  private long startMicros;
  private CommitLog commits;
  private @Nullable TableStatistics removedStatistics;
  private @Nullable DroppedTable dropped;

  HistoryEditor(TableHistory history, long commitMicros) {
    this.commitMicros = commitMicros;
    startMicros = history.startMicros();
    commits = history.commits();
    commitRanges = new HashMap<>(history.commitRanges());
    loads = new ArrayList<>(history.loads());
    deletionLoads = new ArrayList<>(history.deletionLoads());
    removedStatistics = history.removedStatistics();
    absences = new ArrayList<>(history.absences());
    layouts = new ArrayList<>(history.layouts());
    dropped = history.dropped();
  }

  void recordCreation() {
    absences.add(new TimeRange(0, commitMicros - 1));
  }

  void recordDrop(Table table, String schemaName, int dropIndex) {
    dropped = new DroppedTable(table, schemaName, commitMicros, dropIndex, List.of());
  }

  void recordWithdrawal(long labelId) {
    if (dropped != null) {
      dropped = dropped.withWithdrawal(labelId);
    }
  }

  Optional<DroppedTable> recordUndrop() {
    Optional<DroppedTable> previous = Optional.ofNullable(dropped);
    previous.ifPresent(drop -> absences.add(new TimeRange(drop.dropMicros(), commitMicros - 1)));
    dropped = null;
    return previous;
  }

  /** Records the commit of a load of rows or of deletions. */
  void recordLoad(long loadId) {
    committedLoadIds.add(loadId);
    commitRanges.put(loadId, new TimeRange(commitMicros, commitMicros));
  }

  int getLoadCount() {
    return loads.size();
  }

  /** Retains the loads that a truncation or a deletion has removed as a whole. */
  void recordRemovedLoads(Table before, Table after) {
    retainLoads(before, after, load -> new RetainedLoad(load, commitMicros, false));
  }

  /** Keeps the {@code statistics} of a table that loses its last load. */
  void recordRemovedStatistics(TableStatistics statistics) {
    TableStatistics removed = statistics.shrinkSample(SAMPLE_FRACTION);
    removedStatistics = removedStatistics == null ? removed : removedStatistics.merge(removed);
  }

  /** Retains a source only if the merge has omitted rows whose deletion is not released. */
  void recordMerge(Table before, Table after, Change.CompactLoads merge) {
    long mergedId = merge.load().loadId();
    TimeRange range = computeRange(merge.sourceIds());
    if (range.lastMicros() > 0) {
      commitRanges.put(mergedId, range);
    }
    Set<Long> sourceIds = Set.copyOf(merge.sourceIds());
    if (before.deletionLoads().stream().anyMatch(load -> sourceIds.contains(load.loadId()))) {
      mapLoads(load -> load.withDeletions(load.deletions().replaceLoads(sourceIds, mergedId)));
    } else {
      retainLoads(
          before,
          after,
          load ->
              new RetainedLoad(load, computeRange(load.deletions().loadIds()).lastMicros(), true));
    }
  }

  /** Follows a change of the columns, as {@link StoredColumns#selectColumns} does. */
  void selectColumns(TableLayout layout, List<Integer> oldIndexes) {
    mapLoads(ColumnEdits.createLoadMapper(oldIndexes));
    layouts.replaceAll(past -> past.selectColumns(layout, oldIndexes));
    if (removedStatistics != null) {
      removedStatistics = removedStatistics.selectColumns(layout.getTypes(), oldIndexes);
    }
  }

  /** Keeps the layout of {@code table}, which is empty, if a retained load has that layout. */
  void recordLayoutEnd(Table table) {
    long previousMicros = layouts.isEmpty() ? 0 : layouts.getLast().endMicros();
    if (loads.stream().anyMatch(load -> load.endMicros() > previousMicros)) {
      layouts.add(
          new PastLayout(
              table.layout(),
              TableHistory.mergeStatistics(table, removedStatistics),
              commitMicros));
    }
    removedStatistics = null;
  }

  /** Gives up all times before this entry, whose loads the table's new layout cannot read. */
  void releaseHistory() {
    startMicros = commitMicros;
    commits = CommitLog.EMPTY;
    committedLoadIds.clear();
    commitRanges.clear();
    loads.clear();
    layouts.clear();
    removedStatistics = null;
  }

  /** Returns nothing for a table that this entry has both created and dropped. */
  Optional<TableHistory> buildHistory(Stream<StoredLoad> currentLoads) {
    if (dropped != null && absences.contains(new TimeRange(0, commitMicros - 1))) {
      return Optional.empty();
    }
    TableHistory history =
        new TableHistory(
            startMicros,
            commits.addCommits(commitMicros, committedLoadIds),
            commitRanges,
            loads,
            TableHistory.selectDeletionLoads(loads, deletionLoads),
            removedStatistics,
            absences,
            layouts,
            dropped);
    commitRanges
        .keySet()
        .retainAll(
            Stream.concat(currentLoads, history.streamStoredLoads())
                .map(StoredLoad::loadId)
                .collect(Collectors.toSet()));
    return Optional.of(history);
  }

  private void retainLoads(
      Table before, Table after, Function<StoredLoad, RetainedLoad> describeLoad) {
    Set<Long> keptIds =
        after.streamStoredLoads().map(StoredLoad::loadId).collect(Collectors.toSet());
    before.loads().stream()
        .filter(load -> !keptIds.contains(load.loadId()))
        .map(describeLoad)
        .filter(
            retained ->
                retained.endMicros()
                    > computeRange(List.of(retained.load().loadId())).firstMicros())
        .forEach(loads::add);
    before.deletionLoads().stream()
        .filter(load -> !keptIds.contains(load.loadId()))
        .forEach(deletionLoads::add);
  }

  private TimeRange computeRange(List<Long> loadIds) {
    return loadIds.stream()
        .map(loadId -> commitRanges.getOrDefault(loadId, TimeRange.RELEASED))
        .reduce(TimeRange::union)
        .orElse(TimeRange.RELEASED);
  }

  private void mapLoads(UnaryOperator<StoredLoad> mapper) {
    loads.replaceAll(retained -> retained.mapLoad(mapper));
  }
}
