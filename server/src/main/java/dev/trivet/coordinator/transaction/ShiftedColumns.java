package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.CopiedColumns.Name;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a write from reading a name whose columns another commit has dropped, renamed or moved
 * since the transaction's first query of it. The write would use them by their new positions.
 * Appended columns move none, and a table that the statement creates gets the new columns.
 */
final class ShiftedColumns {
  /** By the relation's key. */
  private final Map<String, List<String>> firstColumnNames = new HashMap<>();

  /** By each name that a query has tried, which can later denote a relation with another key. */
  private final Map<Name, FirstLookup> firstLookups = new HashMap<>();

  /**
   * {@code committedColumnNames} are those of the tried name, which the query may have skipped.
   * Only another commit changes them, so the transaction's own changes cause no conflict.
   */
  private record FirstLookup(
      Optional<List<String>> committedColumnNames, List<String> readColumnNames) {}

  /** A relation with shifted columns that the current statement reads. */
  private @Nullable String shiftedRelationName;

  /** A relation whose shifted columns any relation that this transaction has created may have. */
  private @Nullable String copiedRelationName;

  private CatalogState statementState = CatalogState.EMPTY;
  private boolean hasStatementCreatedTable;
  private boolean hasStatementLoaded;
  private boolean isStatementRefresh;

  void beginStatement(CatalogState committedState) {
    statementState = committedState;
    shiftedRelationName = null;
    hasStatementCreatedTable = false;
    hasStatementLoaded = false;
    isStatementRefresh = false;
  }

  void recordTableCreation() {
    hasStatementCreatedTable = true;
    checkStatement();
  }

  /** Exempts the statement's reads: a stored query keeps its columns when others move. */
  void recordRefresh() {
    isStatementRefresh = true;
  }

  /** Checks and records a query that has found the relation by trying {@code triedNames}. */
  void recordRead(long relationId, Set<Name> triedNames) {
    // The internal tables of a RowChange have negative ids.
    if (isStatementRefresh || relationId < 0) {
      return;
    }
    StoredRelation committed = statementState.findRelation(relationId).orElse(null);
    if (committed != null) {
      if (hasShiftedColumns(committed, triedNames)) {
        shiftedRelationName = committed.name();
      }
      // Appended columns are recorded too, because the transaction has now read them.
      List<String> columnNames = committed.getColumnNames();
      firstColumnNames.merge(
          committed.getKey(), columnNames, (first, now) -> hasPrefix(now, first) ? now : first);
      for (Name name : triedNames) {
        FirstLookup first = firstLookups.get(name);
        if (first == null
            || (columnNames.size() > first.readColumnNames.size()
                && hasPrefix(columnNames, first.readColumnNames))) {
          firstLookups.put(name, new FirstLookup(findColumnNames(name), columnNames));
        }
      }
    } else if (copiedRelationName != null) {
      shiftedRelationName = copiedRelationName;
    }
    checkStatement();
  }

  void recordLoad() {
    hasStatementLoaded = true;
    checkStatement();
  }

  private boolean hasShiftedColumns(StoredRelation committed, Set<Name> triedNames) {
    List<String> columnNames = committed.getColumnNames();
    for (Name name : triedNames) {
      FirstLookup first = firstLookups.get(name);
      if (first != null
          && !hasPrefix(columnNames, first.readColumnNames)
          && !first.committedColumnNames.equals(findColumnNames(name))) {
        return true;
      }
    }
    return !hasPrefix(columnNames, firstColumnNames.getOrDefault(committed.getKey(), List.of()));
  }

  private Optional<List<String>> findColumnNames(Name name) {
    return CopiedColumns.findRelationId(name, statementState)
        .flatMap(statementState::findRelation)
        .map(StoredRelation::getColumnNames);
  }

  private static boolean hasPrefix(List<String> names, List<String> prefix) {
    return names.size() >= prefix.size() && names.subList(0, prefix.size()).equals(prefix);
  }

  private void checkStatement() {
    if (shiftedRelationName == null) {
      return;
    }
    if (hasStatementCreatedTable) {
      copiedRelationName = shiftedRelationName;
    } else if (hasStatementLoaded) {
      throw new TrivetException(
          SqlState.SERIALIZATION_FAILURE,
          "another transaction has changed the columns of relation \"%s\" since this one first read it"
              .formatted(shiftedRelationName));
    }
  }
}
