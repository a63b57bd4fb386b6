package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Table;
import java.util.Map;

/** Queries tables of {@link dev.trivet.storage.Deletions#LAYOUT}, which stay on the workers. */
public interface DeletionQueries {
  /** Returns the count of the rows that {@code deletions} marks, by the id of their load. */
  Map<Long, Long> countRows(CatalogState state, Table deletions);

  /** Returns whether both tables mark some row. */
  boolean hasCommonRow(CatalogState state, Table first, Table second);
}
