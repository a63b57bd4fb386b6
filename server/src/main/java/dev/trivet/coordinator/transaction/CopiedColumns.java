package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.NameLookup;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.Precondition;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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
  /** This and the next constant limit the heap that a long transaction retains. */
  private static final int MAX_STATE_COUNT = 16;

  private static final int MAX_CHANGED_NAME_COUNT = 100_000;

  /** The role {@code roleId} needs USAGE on the schema, unless it is {@link ObjectIds#NONE}. */
  record Name(String schemaName, String relationName, long roleId) {}

  /** By the id of the found relation, each name that a lookup has tried. */
  private final Map<Long, Set<Name>> triedNames = new HashMap<>();

  /** The value of {@link #creationCount} at the first read of each name. */
  private final Map<Name, Integer> readNames = new HashMap<>();

  /**
   * By version, the last state before each change of the columns of one of {@link #readNames}. The
   * states beyond {@link #MAX_STATE_COUNT} are in {@link #mergedStates}.
   */
  private final Map<Long, OutdatedState> outdatedStates = new HashMap<>();

  private @Nullable MergedStates mergedStates;

  /** The role ids of all names so far. */
  private final Set<Long> roleIds = new HashSet<>(Set.of(ObjectIds.NONE));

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
      readNames.entrySet().stream()
          .filter(entry -> hasOtherColumns(entry.getKey(), previous, committedState))
          .mapToInt(Map.Entry::getValue)
          .min()
          .ifPresent(count -> addOutdatedState(previous, count));
    }
  }

  void recordTableCreation() {
    hasStatementCreatedTable = true;
  }

  void recordLookup(NameLookup lookup) {
    roleIds.add(lookup.access().getRole().id());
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
        if (hasOtherColumns(name, outdated.state, statementState)) {
          throw createConflict(name);
        }
      }
    }
    if (mergedStates != null && mergedStates.creationCount < creationCount) {
      for (Name name : collectNames(relationId)) {
        mergedStates.checkName(name, statementState);
      }
    }
  }

  private static TrivetException createConflict(Name name) {
    return new TrivetException(
        SqlState.SERIALIZATION_FAILURE,
        "another transaction has altered or replaced relation \"%s\", and this one has created a table from earlier columns"
            .formatted(name.relationName));
  }

  private void addOutdatedState(CatalogState previous, int count) {
    if (outdatedStates.size() < MAX_STATE_COUNT || outdatedStates.containsKey(previous.version())) {
      outdatedStates.merge(
          previous.version(),
          new OutdatedState(previous, count),
          (first, second) -> first.creationCount <= second.creationCount ? first : second);
    } else if (mergedStates == null) {
      mergedStates = new MergedStates(previous, count, roleIds);
    } else {
      mergedStates.addState(previous, count);
    }
  }

  /** Includes the committed name, which this transaction may have changed. */
  Set<Name> collectNames(long relationId) {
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

  private static boolean hasOtherColumns(Name name, CatalogState first, CatalogState second) {
    Optional<Long> firstId = findRelationId(name, first);
    Optional<Long> secondId = findRelationId(name, second);
    return (firstId.isPresent() && secondId.isPresent())
        ? !new ColumnComparison(first, second).hasSameColumns(firstId.get(), secondId.get())
        : (firstId.isPresent() || secondId.isPresent());
  }

  static Optional<Long> findRelationId(Name name, CatalogState state) {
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
        .map(StoredRelation::id);
  }

  /** Represents any number of states by the first, and the names in which another one differs. */
  private static final class MergedStates {
    private final CatalogState firstState;
    private final Set<Name> changedNames = new HashSet<>();

    /** The roles for which {@link #changedNames} is complete. */
    private final Set<Long> comparedRoleIds;

    private int creationCount;

    MergedStates(CatalogState firstState, int creationCount, Set<Long> roleIds) {
      this.firstState = firstState;
      this.creationCount = creationCount;
      comparedRoleIds = new HashSet<>(roleIds);
    }

    void addState(CatalogState state, int stateCreationCount) {
      creationCount = Math.min(creationCount, stateCreationCount);
      for (CatalogState listed : List.of(firstState, state)) {
        listed.tables().values().forEach(table -> compareName(table, listed, state));
        listed.views().values().forEach(view -> compareName(view, listed, state));
      }
      if (changedNames.size() > MAX_CHANGED_NAME_COUNT) {
        changedNames.clear();
        comparedRoleIds.clear();
      }
    }

    private void compareName(StoredRelation relation, CatalogState listed, CatalogState state) {
      for (long roleId : comparedRoleIds) {
        Name name = new Name(listed.getSchema(relation).name(), relation.name(), roleId);
        if (!changedNames.contains(name) && hasOtherColumns(name, firstState, state)) {
          changedNames.add(name);
        }
      }
    }

    void checkName(Name name, CatalogState currentState) {
      if (comparedRoleIds.contains(name.roleId)) {
        if (changedNames.contains(name) || hasOtherColumns(name, firstState, currentState)) {
          throw createConflict(name);
        }
      } else if (findRelationId(name, currentState).isPresent()) {
        throw new TrivetException(
            SqlState.SERIALIZATION_FAILURE,
            "other transactions have changed too many relations to verify the columns of \"%s\", and this one has created a table from earlier columns"
                .formatted(name.relationName));
      }
    }
  }
}
