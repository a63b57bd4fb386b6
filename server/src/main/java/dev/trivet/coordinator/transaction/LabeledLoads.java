package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.LabeledRows;
import dev.trivet.catalog.Precondition;
import dev.trivet.catalog.RowChecksum;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The rows that a transaction has written or skipped under labels, by label and table. */
public final class LabeledLoads {
  private record Key(String label, long tableId) {}

  private final Map<Key, LabeledRows> totals = new LinkedHashMap<>();
  private final Set<Long> truncatedTableIds = new HashSet<>();

  /** Records that the later loads of the table replace its rows. */
  public void recordTruncation(long tableId) {
    truncatedTableIds.add(tableId);
  }

  /** Adds the rows of one statement, and returns the total of their label and table. */
  public LabeledRows addRows(String label, Table table, RowChecksum checksum) {
    LabeledRows total =
        addTable(label, table)
            .addRows(
                truncatedTableIds.contains(table.id()) ? checksum.withReplacement() : checksum);
    totals.put(new Key(label, table.id()), total);
    return total;
  }

  public Collection<LabeledRows> getTotals() {
    return totals.values();
  }

  LabeledRows addTable(String label, Table table) {
    return totals.computeIfAbsent(
        new Key(label, table.id()), _ -> new LabeledRows(label, table.id(), table.name(), null));
  }

  /** Returns the changes that must precede the loads in an entry that follows {@code committed}. */
  List<Change.VerifyLabel> createChanges(CatalogState committed) {
    totals.values().forEach(rows -> checkComparable(rows, committed));
    return totals.values().stream()
        .map(rows -> new Change.VerifyLabel(rows, committed.labels().containsKey(rows.label())))
        .toList();
  }

  /**
   * Throws if {@code rows} would be skipped under a label without a checksum. The catalog entry
   * cannot make this check, because stored entries must replay with their original outcome.
   */
  private static void checkComparable(LabeledRows rows, CatalogState committed) {
    CatalogState.LabelCommit owner = committed.labels().get(rows.label());
    if (owner != null
        && !owner.checksums().containsKey(rows.tableId())
        && rows.checksum() != null
        && rows.checksum().rowCount() > 0) {
      // A label of another table has a more specific error.
      new Precondition.LabelOfTable(rows.label(), rows.tableId(), rows.tableName())
          .checkState(committed);
      throw new TrivetException(
          SqlState.DUPLICATE_OBJECT,
          "load label \"%s\" is already committed without a checksum, so its rows in table \"%s\" cannot be compared with these: if this is a retry, the first attempt is stored; new data needs another label"
              .formatted(rows.label(), rows.tableName()));
    }
  }
}
