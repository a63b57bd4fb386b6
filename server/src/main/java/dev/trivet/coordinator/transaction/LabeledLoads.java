package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.LabeledRows;
import dev.trivet.catalog.RowChecksum;
import dev.trivet.catalog.Table;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The rows that a transaction has written or skipped under labels, by label and table. */
public final class LabeledLoads {
  private record Key(String label, long tableId) {}

  private final Map<Key, LabeledRows> totals = new LinkedHashMap<>();

  /** Adds the rows of one statement, and returns the total of their label and table. */
  public LabeledRows addRows(String label, Table table, RowChecksum checksum) {
    LabeledRows total = addTable(label, table).addRows(checksum);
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
    return totals.values().stream()
        .map(rows -> new Change.VerifyLabel(rows, committed.labels().containsKey(rows.label())))
        .toList();
  }
}
