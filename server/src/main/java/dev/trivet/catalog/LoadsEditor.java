package dev.trivet.catalog;

import static dev.trivet.catalog.CatalogEditor.createConflict;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.table.Deletions;
import dev.trivet.storage.table.StoredLoad;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Applies consecutive loads and deletions of one entry to a working copy of one table. Each takes
 * time for its own size, and the table's other loads are read once for all of them.
 */
final class LoadsEditor {
  private final HistoryEditor history;
  private final EntryCost cost;
  private final long version;

  /** Includes those that a deletion has removed. */
  private final List<StoredLoad> loads;

  private final List<StoredLoad> deletionLoads;

  /** By id, those of the first {@link #indexedLoadCount} loads that are not removed. */
  private final Map<Long, LiveLoad> liveLoads = new HashMap<>();

  private final Map<Long, LiveLoad> removedLoads = new HashMap<>();

  /** The table's, and then those of runs of commits, which halve in length. */
  private final List<TableStatistics> statistics = new ArrayList<>();

  /** Has the current append log and rows version, but the initial loads and statistics. */
  private Table table;

  private int unmergedCommitCount;
  private int indexedLoadCount;
  private long indexedRowCount;
  private boolean hasDeletion;

  private static final class LiveLoad {
    private final StoredLoad load;
    private final List<Long> deletionLoadIds = new ArrayList<>();
    private long deletedRowCount;

    LiveLoad(StoredLoad load) {
      this.load = load;
    }

    StoredLoad buildLoad() {
      Deletions earlier = load.deletions();
      return deletionLoadIds.isEmpty()
          ? load
          : load.withDeletions(
              new Deletions(
                  earlier.rowCount() + deletedRowCount,
                  Stream.concat(earlier.loadIds().stream(), deletionLoadIds.stream()).toList()));
    }
  }

  LoadsEditor(Table table, HistoryEditor history, EntryCost cost, long version) {
    this.cost = cost;
    this.table = table;
    this.history = history;
    this.version = version;
    loads = new ArrayList<>(table.loads());
    deletionLoads = new ArrayList<>(table.deletionLoads());
    statistics.add(table.statistics());
  }

  /** {@code addedLoads} are those of {@code commit} that have rows, as the table stores them. */
  void addLoads(Change.CommitLoads commit, List<StoredLoad> addedLoads) {
    loads.addAll(addedLoads);
    addedLoads.forEach(load -> history.recordLoad(load.loadId()));
    table =
        table
            .withAppendLog(table.appendLog().addCommit(table, commit, version, this::findMaximum))
            .withRowsVersion(addedLoads.isEmpty() ? table.rowsVersion() : version);
    statistics.add(commit.statistics());
    // A merge reads both samples, so only runs of equal length are merged.
    mergeStatistics(statistics.size() - Integer.numberOfTrailingZeros(++unmergedCommitCount));
  }

  /**
   * A load without live rows leaves the table, and so does a deletion load that marks only such
   * loads.
   */
  void deleteRows(Change.DeleteRows delete) {
    for (; indexedLoadCount < loads.size(); indexedLoadCount++) {
      StoredLoad load = loads.get(indexedLoadCount);
      liveLoads.put(load.loadId(), new LiveLoad(load));
      indexedRowCount += load.getLiveRowCount();
    }
    if (!liveLoads.keySet().containsAll(delete.rowCounts().keySet())) {
      throw createConflict(
          "a load of table \"%s\" with changed rows was not committed", table.name());
    }
    boolean hadLoads = !liveLoads.isEmpty();
    long deletionLoadId = delete.load().loadId();
    delete.rowCounts().forEach((id, count) -> markRows(id, count, deletionLoadId));
    deletionLoads.add(delete.load());
    history.recordLoad(deletionLoadId);
    mergeAllStatistics();
    if (hadLoads && liveLoads.isEmpty()) {
      history.recordRemovedStatistics(statistics.getFirst());
    }
    statistics.set(0, statistics.getFirst().scaleRows(indexedRowCount));
    table = table.withAppendLog(AppendLog.EMPTY).withRowsVersion(version);
    hasDeletion = true;
  }

  /** Also records the removed loads in the history. */
  Table buildTable() {
    mergeAllStatistics();
    if (!hasDeletion) {
      return table.withLoads(loads, statistics.getFirst());
    }
    loads.replaceAll(
        load -> {
          LiveLoad edited = liveLoads.getOrDefault(load.loadId(), removedLoads.get(load.loadId()));
          return edited == null ? load : edited.buildLoad();
        });
    Table before = table.withLoads(loads, statistics.getFirst()).withDeletionLoads(deletionLoads);
    loads.removeIf(load -> removedLoads.containsKey(load.loadId()));
    Table after = before.withLoads(loads, before.statistics()).withDeletionLoads(deletionLoads);
    history.recordRemovedLoads(before, after);
    return after;
  }

  private void markRows(long loadId, long rowCount, long deletionLoadId) {
    LiveLoad live = Objects.requireNonNull(liveLoads.get(loadId));
    long liveRowCount = live.load.getLiveRowCount() - live.deletedRowCount;
    if (rowCount == 0) {
      return;
    }
    if (rowCount > liveRowCount) {
      throw new TrivetException(
          SqlState.INTERNAL_ERROR,
          "cannot delete %d rows of load %d, which has %d"
              .formatted(rowCount, loadId, liveRowCount));
    }
    indexedRowCount -= rowCount;
    if (rowCount == liveRowCount) {
      liveLoads.remove(loadId);
      removedLoads.put(loadId, live);
    } else {
      live.deletedRowCount += rowCount;
      live.deletionLoadIds.add(deletionLoadId);
    }
  }

  /** Returns an upper bound of a column in the table's current rows. */
  private long findMaximum(int columnIndex) {
    return statistics.stream()
        .filter(part -> part.rowCount() > 0)
        .mapToLong(part -> part.columns().get(columnIndex).domain().maximum())
        .max()
        .orElseGet(() -> statistics.getLast().columns().get(columnIndex).domain().maximum());
  }

  private void mergeAllStatistics() {
    if (unmergedCommitCount > 0) {
      cost.countSampleCopy(table, statistics.getFirst());
      mergeStatistics(1);
      unmergedCommitCount = 0;
    }
  }

  private void mergeStatistics(int remainingCount) {
    while (statistics.size() > remainingCount) {
      TableStatistics later = statistics.removeLast();
      statistics.add(statistics.removeLast().merge(later));
    }
  }
}
