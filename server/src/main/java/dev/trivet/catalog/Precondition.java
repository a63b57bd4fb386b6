package dev.trivet.catalog;

import static dev.trivet.catalog.CatalogEditor.createConflict;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.trivet.catalog.CatalogState.LabelCommit;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.storage.table.CatalogHistory;
import dev.trivet.storage.table.Deletions;
import dev.trivet.storage.table.StoredLoad;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A fact that a transaction saw and that its changes rely on. The record names and components are
 * the format of the Raft log. The name of a relation is a key of {@link RelationKeys}, except in
 * {@link LabelOfTable}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public sealed interface Precondition {
  /** Throws unless the fact holds in {@code state}, which has none of the transaction's changes. */
  void checkState(CatalogState state);

  /** Returns whether the changes cannot even be applied unless the fact holds. */
  default boolean precedesChanges() {
    return false;
  }

  /**
   * Returns what the log stores for this precondition, given the {@code latest} committed state.
   */
  default List<Precondition> listStoredForms(CatalogState latest) {
    return List.of(this);
  }

  /** The table has the same name and columns, unless it was dropped. */
  record SameDefinition(long tableId, long alterationCount) implements Precondition {
    public static SameDefinition of(Table table) {
      return new SameDefinition(table.id(), table.alterationCount());
    }

    @Override
    public boolean precedesChanges() {
      return true;
    }

    @Override
    public void checkState(CatalogState state) {
      Table table = CatalogEditor.findTable(state.tables(), tableId).orElse(null);
      if (table != null && table.alterationCount() != alterationCount) {
        throw createConflict("another transaction has altered table \"%s\"", table.name());
      }
    }
  }

  /** The loads exist, each with this count of deleted rows, and so with the same live rows. */
  record SameDeletions(long tableId, Map<Long, Long> rowCounts) implements Precondition {
    public static SameDeletions of(long tableId, Map<Long, Deletions> deletions) {
      return new SameDeletions(
          tableId,
          deletions.entrySet().stream()
              .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().rowCount())));
    }

    @Override
    public boolean precedesChanges() {
      return true;
    }

    @Override
    public void checkState(CatalogState state) {
      Table table = CatalogEditor.getTable(state.tables(), tableId);
      checkDeletions(table, table.getDeletions());
    }

    /** {@code deletions} are those of {@code table}, which all checks of an entry can share. */
    void checkDeletions(Table table, Map<Long, Deletions> deletions) {
      rowCounts.forEach(
          (loadId, rowCount) -> {
            Deletions current = deletions.get(loadId);
            if (current == null || current.rowCount() != rowCount) {
              throw createConflict(
                  "another transaction has changed the rows of table \"%s\"", table.name());
            }
          });
    }
  }

  /** No entry after {@code version} has added or deleted rows of the table. */
  record SameRows(String tableName, long version) implements Precondition {
    @Override
    public void checkState(CatalogState state) {
      Table table = state.tables().get(tableName);
      if (table != null && table.rowsVersion() > version) {
        throw createConflict(
            "another transaction has changed the rows of table \"%s\"", table.name());
      }
    }
  }

  /** Like {@link SameRows}, for rows that were copied or validated. Autocommit needs it too. */
  record ExaminedRows(String tableName, long version) implements Precondition {
    @Override
    public boolean precedesChanges() {
      return true;
    }

    @Override
    public void checkState(CatalogState state) {
      new SameRows(tableName, version).checkState(state);
    }
  }

  /**
   * The table has no rows but those that it had at {@code version}, in {@code loadIds}. Deletions
   * and merges each keep this true, but both together may not.
   */
  record NoAddedRows(long tableId, long version, List<Long> loadIds) implements Precondition {
    public static NoAddedRows of(CatalogState state, Table table) {
      return new NoAddedRows(
          table.id(), state.version(), table.loads().stream().map(StoredLoad::loadId).toList());
    }

    /** Returns whether {@code state}, or a version before it, may violate this precondition. */
    public boolean hasChangedRows(CatalogState state) {
      return state
          .findRetainedTable(tableId)
          .filter(table -> table.rowsVersion() > version)
          .isPresent();
    }

    @Override
    public void checkState(CatalogState state) {
      if (hasChangedRows(state)) {
        Table table = state.findRetainedTable(tableId).orElseThrow();
        if (!Set.copyOf(loadIds).containsAll(table.getDeletions().keySet())) {
          throw createConflict("another transaction has added rows to table \"%s\"", table.name());
        }
      }
    }
  }

  /** Like {@link KnownRelation}, with equal pinned columns too. Formats before 7 stored this. */
  record SameRelation(String name, @Nullable Long tableId, @Nullable View view)
      implements Precondition {
    @Override
    public void checkState(CatalogState state) {
      new KnownRelation(name, tableId, view).checkRelation(state, View::hasSameDefinition);
    }
  }

  /**
   * The name denotes this table, this view, or nothing if both are null. A materialized view has
   * both.
   */
  record KnownRelation(String name, @Nullable Long tableId, @Nullable View view)
      implements Precondition {
    public static KnownRelation of(CatalogState state, String name) {
      Table table = state.tables().get(name);
      return table == null
          ? new KnownRelation(name, null, state.views().get(name))
          : new KnownRelation(name, table.id(), table.findQuery().orElse(null));
    }

    @Override
    public void checkState(CatalogState state) {
      checkRelation(
          state,
          (known, current) ->
              known.hasSameQuery(current) && known.columnNames().equals(current.columnNames()));
    }

    private void checkRelation(CatalogState state, BiPredicate<View, View> isSame) {
      KnownRelation current = of(state, name);
      boolean isSameView =
          view == null
              ? current.view == null
              : current.view != null && isSame.test(view, current.view);
      if (!isSameView || !Objects.equals(tableId, current.tableId)) {
        throw createConflict(
            "another transaction has created, replaced or dropped relation \"%s\"",
            RelationKeys.getName(name));
      }
    }
  }

  /** The name denotes this schema. */
  record SameSchema(String name, long schemaId) implements Precondition {
    @Override
    public void checkState(CatalogState state) {
      Schema _ = getSchema(state.database());
    }

    Schema getSchema(Database database) {
      return database
          .findSchema(name)
          .filter(schema -> schema.id() == schemaId)
          .orElseThrow(
              () ->
                  createConflict("another transaction has renamed or dropped schema \"%s\"", name));
    }
  }

  /** Each view that depends directly on the relation is one of {@code views}, with its query. */
  record KnownDependents(long relationId, List<View> views) implements Precondition {
    @Override
    public void checkState(CatalogState state) {
      Map<Long, View> viewsById = views.stream().collect(Collectors.toMap(View::id, view -> view));
      for (View current : state.findDependents(relationId)) {
        View known = viewsById.get(current.id());
        if (known == null || !known.hasSameQuery(current)) {
          throw createConflict(
              "another transaction has created or replaced view \"%s\", which depends on \"%s\"",
              current.name(), state.findRelation(relationId).orElseThrow().name());
        }
      }
    }
  }

  /** Only the foreign keys {@code keyIds} refer to the table. */
  record KnownReferences(long tableId, List<Long> keyIds) implements Precondition {
    public static KnownReferences of(CatalogState state, long tableId) {
      return new KnownReferences(
          tableId, streamForeignKeys(state, tableId).map(Constraint::id).sorted().toList());
    }

    @Override
    public void checkState(CatalogState state) {
      Set<Long> knownIds = Set.copyOf(keyIds);
      streamForeignKeys(state, tableId)
          .filter(key -> !knownIds.contains(key.id()))
          .map(Constraint::name)
          .min(Comparator.naturalOrder())
          .ifPresent(
              name -> {
                throw createConflict("another transaction has added foreign key \"%s\"", name);
              });
    }

    private static Stream<Constraint> streamForeignKeys(CatalogState state, long tableId) {
      return Indexer.TABLES
          .findValues(state.tables(), IndexKey.Kind.REFERENCED_TABLE.createKey(tableId))
          .flatMap(table -> table.getConstraints().entries().stream())
          .filter(key -> key.reference() != null && key.reference().tableId() == tableId);
    }
  }

  /** If the table is dropped, it has been so since {@code dropMicros}, and thus is unchanged. */
  record SameDrop(long tableId, long dropMicros) implements Precondition {
    /** Returns nothing unless the table is dropped in {@code state}. */
    public static Optional<SameDrop> findDrop(CatalogState state, long tableId) {
      return Optional.ofNullable(state.retention().getHistory(tableId).dropped())
          .map(dropped -> new SameDrop(tableId, dropped.dropMicros()));
    }

    @Override
    public boolean precedesChanges() {
      return true;
    }

    @Override
    public void checkState(CatalogState state) {
      TableHistory.DroppedTable dropped = state.retention().getHistory(tableId).dropped();
      if (dropped != null && dropped.dropMicros() != dropMicros) {
        throw createConflict(
            "another transaction has restored table \"%s\" and dropped it again",
            dropped.table().name());
      }
    }
  }

  /** Only {@code viewNames} depend directly on the relation. Formats before 7 stored this. */
  record NoNewDependents(String name, List<String> viewNames) implements Precondition {
    private static NoNewDependents of(CatalogState state, String name) {
      return new NoNewDependents(
          name,
          Stream.<StoredRelation>of(state.tables().get(name), state.views().get(name))
              .filter(Objects::nonNull)
              .flatMap(relation -> state.findDependents(relation.id()).stream())
              .map(View::getKey)
              .toList());
    }

    @Override
    public void checkState(CatalogState state) {
      for (String viewName : of(state, name).viewNames) {
        if (!viewNames.contains(viewName)) {
          throw createConflict(
              "another transaction has made view \"%s\" depend on \"%s\"",
              RelationKeys.getName(viewName), RelationKeys.getName(name));
        }
      }
    }
  }

  /** The user has this password and these rights, or does not exist if {@code user} is null. */
  record SameUser(String name, @Nullable User user) implements Precondition {
    @Override
    public void checkState(CatalogState state) {
      if (!Objects.equals(user, state.users().get(name))) {
        throw createConflict("another transaction has altered or dropped role \"%s\"", name);
      }
    }
  }

  /** The user exists, may log in, and has at least these rights. */
  record RetainedRights(String name, long id, boolean superuser, boolean readOnly)
      implements Precondition {
    @Override
    public void checkState(CatalogState state) {
      User user = state.users().get(name);
      if (user == null
          || user.id() != ObjectIds.deriveId(id, ObjectKind.ROLE, name)
          || user.noLogin()
          || (superuser && !user.superuser())
          || (!readOnly && user.readOnly())) {
        throw createConflict("another transaction has revoked rights of role \"%s\"", name);
      }
    }
  }

  /**
   * The role has the privilege on the object, unless the object was dropped. The log stores the
   * roles and grants from which that follows, so that a change of the rules alters no replay.
   */
  record RetainedPrivilege(long roleId, long objectId, Privilege privilege)
      implements Precondition {
    @Override
    public List<Precondition> listStoredForms(CatalogState latest) {
      checkState(latest);
      return latest
          .findObject(objectId)
          .map(object -> RoleRights.of(latest, roleId).listPremises(object, privilege))
          .orElse(List.of());
    }

    public boolean holdsIn(CatalogState state) {
      return state
          .findObject(objectId)
          .map(object -> RoleRights.of(state, roleId).hasPrivilege(object, privilege))
          .orElse(true);
    }

    @Override
    public void checkState(CatalogState state) {
      if (!holdsIn(state)) {
        throw createConflict(
            "another transaction has revoked rights on %s",
            state.findObject(objectId).orElseThrow().formatName());
      }
    }
  }

  /** The object has at least these grants, unless it was dropped. */
  record RetainedGrants(long objectId, List<Acl.Grant> grants) implements Precondition {
    @Override
    public void checkState(CatalogState state) {
      CatalogObject object = state.findObject(objectId).orElse(null);
      if (object != null && !object.getAcl().grants().containsAll(grants)) {
        throw createConflict("another transaction has revoked rights on %s", object.formatName());
      }
    }
  }

  /**
   * Like {@link RetainedGrants}, but the log stores only that no revocation follows the last check,
   * so the entry does not grow with the grants.
   */
  record UnrevokedGrants(long objectId, List<Acl.Grant> grants) implements Precondition {
    @Override
    public List<Precondition> listStoredForms(CatalogState latest) {
      checkState(latest);
      return List.of(new SameRevocationCount(latest.database().revocationCount()));
    }

    @Override
    public void checkState(CatalogState state) {
      CatalogObject object = state.findObject(objectId).orElse(null);
      // A grant that has gained its option is still there.
      if (object != null
          && !object.getAcl().grants().equals(grants)
          && !object.getAcl().addGrants(grants).equals(object.getAcl())) {
        throw createConflict("another transaction has revoked rights on %s", object.formatName());
      }
    }
  }

  /** No {@link ObjectEdit.CountRevocation} has followed. */
  record SameRevocationCount(long revocationCount) implements Precondition {
    @Override
    public void checkState(CatalogState state) {
      if (state.database().revocationCount() != revocationCount) {
        throw createConflict("another transaction has revoked a privilege or changed an owner");
      }
    }
  }

  /** The object has this owner, unless it was dropped. */
  record SameOwner(long objectId, long ownerId) implements Precondition {
    @Override
    public void checkState(CatalogState state) {
      CatalogObject object = state.findObject(objectId).orElse(null);
      if (object != null && object.getOwnerId() != ownerId) {
        throw createConflict(
            "another transaction has changed the owner of %s", object.formatName());
      }
    }
  }

  /**
   * {@code trivet.retention} has this value, and these tables have neither been dropped nor
   * restored.
   *
   * @param dropMicrosByTable 0 for a table that is not dropped
   */
  record SameRetention(long retentionMillis, Map<Long, Long> dropMicrosByTable)
      implements Precondition {
    public static SameRetention of(CatalogState state, Collection<Long> tableIds) {
      Map<Long, Long> dropMicrosByTable = new TreeMap<>();
      for (long tableId : tableIds) {
        TableHistory.DroppedTable dropped = state.retention().getHistory(tableId).dropped();
        dropMicrosByTable.put(tableId, dropped == null ? 0 : dropped.dropMicros());
      }
      return new SameRetention(SystemSetting.RETENTION.getValue(state), dropMicrosByTable);
    }

    @Override
    public void checkState(CatalogState state) {
      if (!equals(of(state, dropMicrosByTable.keySet()))) {
        throw createConflict(
            "another transaction has changed %s, or has dropped or restored a table",
            SystemSetting.RETENTION.getName());
      }
    }
  }

  /** The label is not committed, or the transaction that committed it loaded this table. */
  record LabelOfTable(String label, long tableId, String tableName) implements Precondition {
    @Override
    public void checkState(CatalogState state) {
      LabelCommit owner = state.labels().get(label);
      if (owner != null && !owner.tableIds().contains(tableId) && !isInLoadHistory(state)) {
        String firstName = owner.load().tableName();
        if (mayHaveLoadedTable(state, owner)) {
          throw new TrivetException(
              SqlState.DUPLICATE_OBJECT,
              "load label \"%s\" was committed by a release that recorded only its first table, \"%s\": if this is a retry, the first attempt is stored; for new data, choose another label for table \"%s\""
                  .formatted(label, firstName, tableName));
        }
        throw new TrivetException(
            SqlState.DUPLICATE_OBJECT,
            "load label \"%s\" was first used by load %d into %s \"%s\": choose another label for table \"%s\""
                .formatted(
                    label,
                    owner.load().loadId(),
                    firstName.equals(tableName) ? "an earlier table named" : "table",
                    firstName,
                    tableName));
      }
    }

    private boolean mayHaveLoadedTable(CatalogState state, LabelCommit owner) {
      return owner.load().loadId() < CatalogHistory.MIN_ID_OFFSET
          && tableId < owner.version()
          && !state.loadHistory().contains(owner.load());
    }

    /** A label from a snapshot of format 1 or 2 names only the first of its tables. */
    private boolean isInLoadHistory(CatalogState state) {
      return !state.findCommittedLoads(label, tableId).isEmpty();
    }
  }
}
