package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.StoredRelation;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a load from reading a name whose columns another commit has dropped, renamed or moved since
 * the transaction's first query of it. The load would assign them by their new positions. Appended
 * columns move none, and a table that the statement creates gets the new columns.
 */
final class ShiftedColumns {
  /** By the relation's key. */
  private final Map<String, List<String>> firstColumnNames = new HashMap<>();

  /** A relation with shifted columns that the current statement reads. */
  private @Nullable String shiftedRelationName;

  private boolean hasStatementCreatedTable;
  private boolean hasStatementLoaded;

  void beginStatement() {
    shiftedRelationName = null;
    hasStatementCreatedTable = false;
    hasStatementLoaded = false;
  }

  void recordTableCreation() {
    hasStatementCreatedTable = true;
  }

  void recordRead(StoredRelation committed) {
    List<String> names = committed.getColumnNames();
    List<String> firstNames = firstColumnNames.computeIfAbsent(committed.getKey(), _ -> names);
    if (names.size() < firstNames.size()
        || !names.subList(0, firstNames.size()).equals(firstNames)) {
      shiftedRelationName = committed.name();
      checkStatement();
    }
  }

  void recordLoad() {
    hasStatementLoaded = true;
    checkStatement();
  }

  private void checkStatement() {
    if (shiftedRelationName != null && hasStatementLoaded && !hasStatementCreatedTable) {
      throw new TrivetException(
          SqlState.SERIALIZATION_FAILURE,
          "another transaction has changed the columns of relation \"%s\" since this one first read it"
              .formatted(shiftedRelationName));
    }
  }
}
