package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.NameLookup;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.Precondition;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.View;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Keeps a table that a transaction creates from exchanging rows by position with a relation whose
 * columns have changed since. The table may have the columns of any name that was read up to its
 * creation. Once another commit changes the columns of such a name, the creation fits only a serial
 * order in which this transaction precedes that commit. So each name that a later statement reads
 * or loads must have the columns that it had before that commit.
 *
 * <p>Only committed states are compared, so the transaction's own changes cause no conflict. A view
 * determines its columns, so the relations that it reads need no check.
 */
final class CopiedColumns {
  /** Limits the heap that a long transaction retains. */
  private static final int MAX_STATE_COUNT = 16;

  /** The role {@code roleId} needs USAGE on the schema, unless it is {@link ObjectIds#NONE}. */
  private record Name(String schemaName, String relationName, long roleId) {}

  /** A view stores no types, but keeps them for as long as its id. */
  private record Columns(List<String> names, List<DataType> types, long viewId) {}

  /** By the id of the found relation, each name that a lookup has tried. */
  private final Map<Long, Set<Name>> triedNames = new HashMap<>();

  /** The value of {@link #creationCount} at the first read of each name. */
  private final Map<Name, Integer> readNames = new HashMap<>();

  /**
   * By version, the last state before each change of the columns of one of {@link #readNames}. The
   * states beyond {@link #MAX_STATE_COUNT} are represented by the empty one, in which every name
   * has other columns.
   */
  private final Map<Long, OutdatedState> outdatedStates = new HashMap<>();

  /** {@code creationCount} is the lowest of the changed names in {@link #readNames}. */
  private record OutdatedState(CatalogState state, int creationCount) {}

  /** The count of earlier statements that have created a table. */
  private int creationCount;

  private boolean hasStatementCreatedTable;
  private CatalogState statementState = CatalogState.EMPTY;

  void beginStatement(CatalogState committedState) {
    if (hasStatementCreatedTable) {
      hasStatementCreatedTable = false;
      creationCount++;
    }
    CatalogState previous = statementState;
    statementState = committedState;
    if (previous.version() != committedState.version()) {
      readNames.forEach(
          (name, count) -> {
            if (hasOtherColumns(name, previous)) {
              addOutdatedState(previous, count);
            }
          });
    }
  }

  void recordTableCreation() {
    hasStatementCreatedTable = true;
  }

  void recordLookup(NameLookup lookup) {
    Set<Name> names = triedNames.computeIfAbsent(lookup.relationId(), _ -> new HashSet<>());
    for (String schemaName : lookup.triedSchemaNames()) {
      names.add(new Name(schemaName, lookup.name(), lookup.access().getRole().id()));
    }
  }

  /** Checks and records a query, LIKE or new view that names the relation. */
  void recordRead(long relationId) {
    checkColumns(relationId);
    collectNames(relationId).forEach(name -> readNames.putIfAbsent(name, creationCount));
    triedNames.remove(relationId);
  }

  /** Throws if a name of the relation had other columns in a state that a creation relies on. */
  void checkColumns(long relationId) {
    for (OutdatedState outdated : outdatedStates.values()) {
      if (outdated.creationCount >= creationCount) {
        continue;
      }
      for (Name name : collectNames(relationId)) {
        if (hasOtherColumns(name, outdated.state)) {
          throw new TrivetException(
              SqlState.SERIALIZATION_FAILURE,
              "another transaction has altered or replaced relation \"%s\", and this one has created a table from earlier columns"
                  .formatted(name.relationName));
        }
      }
    }
  }

  private void addOutdatedState(CatalogState previous, int count) {
    CatalogState state =
        outdatedStates.size() < MAX_STATE_COUNT || outdatedStates.containsKey(previous.version())
            ? previous
            : CatalogState.EMPTY;
    outdatedStates.merge(
        state.version(),
        new OutdatedState(state, count),
        (first, second) -> first.creationCount <= second.creationCount ? first : second);
  }

  /** Includes the committed name, which this transaction may have changed. */
  private Set<Name> collectNames(long relationId) {
    Set<Name> names = new HashSet<>(triedNames.getOrDefault(relationId, Set.of()));
    statementState
        .findRelation(relationId)
        .flatMap(
            relation ->
                statementState
                    .database()
                    .findSchema(relation.getSchemaId())
                    .map(schema -> new Name(schema.name(), relation.name(), ObjectIds.NONE)))
        .ifPresent(names::add);
    return names;
  }

  private boolean hasOtherColumns(Name name, CatalogState earlierState) {
    return !findColumns(name, earlierState).equals(findColumns(name, statementState));
  }

  private static Optional<Columns> findColumns(Name name, CatalogState state) {
    return state
        .database()
        .findSchema(name.schemaName)
        .flatMap(schema -> state.findRelation(schema.id(), name.relationName))
        .filter(
            relation ->
                name.roleId == ObjectIds.NONE
                    || new Precondition.RetainedPrivilege(
                            name.roleId, relation.getSchemaId(), Privilege.USAGE)
                        .holdsIn(state))
        .map(CopiedColumns::getColumns);
  }

  private static Columns getColumns(StoredRelation relation) {
    return switch (relation) {
      case Table table ->
          new Columns(table.getColumnNames(), table.layout().getTypes(), ObjectIds.NONE);
      case View view -> new Columns(view.columnNames(), List.of(), view.id());
    };
  }
}
