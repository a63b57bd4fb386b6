package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Table;
import java.util.Map;

/**
 * Queries tables of {@link dev.trivet.storage.table.Deletions#LAYOUT}, which stay on the workers.
 */
public interface DeletionQueries {
  /** Returns the count of the rows that {@code deletions} marks, by the id of their load. */
  Map<Long, Long> countRows(CatalogState state, Table deletions);

  /** Returns whether both tables mark some row. */
  boolean hasCommonRow(CatalogState state, Table first, Table second);

  /**
   * Writes {@code deletions} to {@code target}, with the addresses in {@code newRows} of the rows
   * that it marks in {@code oldRows}. Omits each row that may have been deleted or updated between
   * the two. Leaves {@code target} unfinished if no row remains.
   */
  void translateAddresses(
      CatalogState state, Table deletions, Table oldRows, Table newRows, Load target);
}
