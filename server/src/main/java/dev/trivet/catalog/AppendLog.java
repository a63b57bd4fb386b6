package dev.trivet.catalog;

import dev.trivet.columnar.Domain;
import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntToLongFunction;

/**
 * A table's most recent loads in commit order, so that the rows added since a {@link
 * TableWatermark} can be found after compaction has merged them. The versions of the entries form
 * an unbroken chain. Each removal of rows empties the log, so no chain leads across one.
 */
public record AppendLog(List<Append> entries) {
  public static final AppendLog EMPTY = new AppendLog(List.of());

  /** Over eight hours of a load every 30 s, in about 50 KB of the catalog. */
  static final int MAX_ENTRY_COUNT = 1024;

  /**
   * One committed load.
   *
   * @param previousVersion the table's {@code rowsVersion} before the load
   * @param loadId the hidden column {@code ORIGIN_ID} of its rows
   * @param storedLoadId the load that stores its rows now
   * @param ranges for those of the sort and distribution columns that are ordered longs without
   *     NULLs in this load
   */
  public record Append(
      long previousVersion,
      long version,
      long loadId,
      long storedLoadId,
      long rowCount,
      List<ColumnRange> ranges) {

    private Append withStoredLoad(long newStoredLoadId) {
      return new Append(previousVersion, version, loadId, newStoredLoadId, rowCount, ranges);
    }
  }

  /** The bounds of a column in new rows, and its upper bound in all earlier rows. */
  public record ColumnRange(int columnIndex, long minimum, long maximum, long previousMaximum) {}

  /**
   * Returns the log after {@code commit} has added its loads to {@code table}.
   *
   * @param getMaximum by column index, an upper bound of the earlier rows
   */
  AppendLog addCommit(
      Table table, Change.CommitLoads commit, long version, IntToLongFunction getMaximum) {
    List<Append> extended = new ArrayList<>(endsAt(table) ? entries : List.of());
    List<ColumnRange> ranges = findRanges(table.layout(), commit.statistics(), getMaximum);
    for (StoredLoad load : commit.loads()) {
      if (load.rowCount() > 0) {
        extended.add(
            new Append(
                table.rowsVersion(),
                version,
                load.loadId(),
                load.loadId(),
                load.rowCount(),
                ranges));
      }
    }
    int firstKept = Math.max(0, extended.size() - MAX_ENTRY_COUNT);
    return new AppendLog(List.copyOf(extended.subList(firstKept, extended.size())));
  }

  AppendLog replaceLoads(Set<Long> sourceIds, StoredLoad merged) {
    if (!merged.columns().hasOrigins()) {
      return EMPTY;
    }
    return new AppendLog(
        entries.stream()
            .map(
                entry ->
                    sourceIds.contains(entry.storedLoadId)
                        ? entry.withStoredLoad(merged.loadId())
                        : entry)
            .toList());
  }

  /** See {@link Table#findAppendsSince}. */
  Optional<List<Append>> findSince(TableWatermark watermark, Table table) {
    if (watermark.equals(TableWatermark.of(table))) {
      return Optional.of(List.of());
    }
    List<Append> later =
        entries.stream().filter(entry -> entry.version > watermark.rowsVersion()).toList();
    // If the log has dropped only some loads of one commit, the chain is intact but rows are
    // missing.
    boolean isComplete =
        !later.isEmpty()
            && later.getFirst().previousVersion == watermark.rowsVersion()
            && endsAt(table)
            && watermark.alterationCount() == table.alterationCount()
            && watermark.rowCount() + later.stream().mapToLong(Append::rowCount).sum()
                == table.getRowCount();
    return isComplete ? Optional.of(later) : Optional.empty();
  }

  private boolean endsAt(Table table) {
    return !entries.isEmpty() && entries.getLast().version == table.rowsVersion();
  }

  private static List<ColumnRange> findRanges(
      TableLayout layout, TableStatistics added, IntToLongFunction getMaximum) {
    List<ColumnRange> ranges = new ArrayList<>();
    for (int index = 0;
        index < Math.min(layout.columns().size(), added.columns().size());
        index++) {
      Domain domain = added.columns().get(index).domain();
      if ((index == layout.sortIndex() || layout.keyIndexes().contains(index))
          && added.types().get(index).isOrderedLong()
          && !domain.nullable()) {
        long previousMaximum = getMaximum.applyAsLong(index);
        ranges.add(new ColumnRange(index, domain.minimum(), domain.maximum(), previousMaximum));
      }
    }
    return List.copyOf(ranges);
  }
}
