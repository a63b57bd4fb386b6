package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.ObjectEdit;
import dev.trivet.catalog.Precondition;
import dev.trivet.catalog.RelationKeys;
import dev.trivet.catalog.RestorePlan;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.User;
import dev.trivet.catalog.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Stages a transaction's changes of views, roles and object properties, with their preconditions.
 */
public final class ObjectChanges {
  private final Transaction transaction;
  private final ReadSet readSet;

  ObjectChanges(Transaction transaction, ReadSet readSet) {
    this.transaction = transaction;
    this.readSet = readSet;
  }

  /** Records that a new table copies the definition of {@code sourceId}, which it may replace. */
  public void recordDefinitionCopy(long sourceId) {
    readSet.recordDefinitionCopy(sourceId);
  }

  /** Drops {@code relations} in their order, and returns the staged changes. */
  public List<Change> dropRelations(List<StoredRelation> relations, boolean cascade) {
    List<Change> changes = new ArrayList<>();
    for (StoredRelation relation : relations) {
      if (relation instanceof View view) {
        requireViewAndDependents(view);
        changes.add(new Change.DropView(view.getKey(), cascade));
      } else {
        changes.add(transaction.prepareTableDrop(relation.id(), cascade));
      }
    }
    transaction.stageChanges(changes);
    return changes;
  }

  public void restoreObjects(RestorePlan plan) {
    transaction.allowMultipartCommit();
    transaction.stageChanges(plan.getChanges());
  }

  /** Follows the restore's loads, so that those do not carry the labels in their snapshots. */
  public void finishRestore(RestorePlan plan) {
    transaction.acceptRestoredTables(plan.listNewTableIds());
    transaction.stageChanges(plan.createLabelChanges());
    transaction.stageChanges(plan.createOriginChanges());
  }

  public void undropTable(Table table, long schemaId, long ownerId, int withdrawnLabelCount) {
    transaction.requireReadRelation(schemaId, table.name());
    transaction.stageChange(
        new Change.UndropTable(table.id(), schemaId, ownerId, withdrawnLabelCount));
  }

  /** See {@link Change.WithdrawLabel}. */
  public void withdrawLabel(Table droppedTable, long labelId) {
    transaction.stageChange(new Change.WithdrawLabel(droppedTable.id(), labelId));
  }

  /**
   * Releases the history up to {@code untilMicros} of {@code tableIds}, or of all if it is empty.
   */
  public void releaseHistory(long untilMicros, Set<Long> tableIds) {
    transaction.stageChange(
        new Change.ReleaseHistory(
            tableIds.isEmpty() ? untilMicros : 0,
            tableIds.stream().collect(Collectors.toMap(id -> id, _ -> untilMicros))));
  }

  public void createView(View view, boolean replace) {
    view.dependencyIds().forEach(readSet::recordColumnRead);
    view.dependencyIds().forEach(this::requireRelation);
    readSet.requireSchemaName(view.getKey());
    if (replace) {
      requireViewAndDependents(view);
    }
    transaction.stageChange(new Change.CreateView(view, replace));
  }

  public void setMaterializedQuery(View query) {
    query.dependencyIds().forEach(this::requireRelation);
    requireViewAndDependents(query);
    transaction.stageChange(new Change.SetMaterializedQuery(query));
  }

  /** Conflicts as a truncation does. The caller then loads the new rows. */
  public void refreshView(Change.RefreshView change) {
    readSet.requireRows(change.tableId());
    transaction.stageChange(change);
  }

  /** Fails the commit if the table's rows have changed since the current statement began. */
  public void requireExaminedRows(long tableId) {
    long version = readSet.getStatementState().version();
    readSet
        .findCommittedKey(tableId)
        .ifPresent(key -> readSet.addPrecondition(new Precondition.ExaminedRows(key, version)));
  }

  public void renameView(View view, long schemaId, String newName) {
    requireViewAndDependents(view);
    readSet.requireGrants(view.id());
    readSet.requireReadRelation(RelationKeys.createKey(schemaId, newName));
    editObjects(List.of(new ObjectEdit.RenameView(view.id(), schemaId, newName)));
  }

  /** Conflicts as a rename of each table does, because a copy of the schema may take its name. */
  public void renameSchema(Schema schema, String newName) {
    readSet.getStatementState().tables().values().stream()
        .filter(table -> table.getSchemaId() == schema.id())
        .forEach(table -> readSet.requireRows(table.id()));
    readSet.requireGrants(schema.id());
    readSet
        .getStatementState()
        .listRelations(schema.id())
        .forEach(relation -> readSet.requireGrants(relation.id()));
    readSet.requireReadRelations(schema.id());
    readSet.requireReadSchema(newName);
    editObjects(List.of(new ObjectEdit.RenameSchema(schema.id(), schema.name(), newName)));
  }

  /** Conflicts with a drop or move of a relation that this transaction may have copied. */
  public void dropSchemas(List<Schema> schemas) {
    schemas.forEach(schema -> readSet.requireReadRelations(schema.id()));
    editObjects(
        schemas.stream()
            .map(schema -> new ObjectEdit.DropSchema(schema.id(), schema.name()))
            .toList());
  }

  public void editObjects(List<? extends ObjectEdit> edits) {
    List<ObjectEdit> staged = new ArrayList<>(edits);
    if (edits.stream().anyMatch(ObjectEdit::revokesPrivilege)) {
      staged.add(new ObjectEdit.CountRevocation());
    }
    if (!staged.isEmpty()) {
      transaction.stageChange(new Change.EditObjects(List.copyOf(staged)));
    }
  }

  /** Fails the commit if another transaction alters, replaces or drops the relation. */
  public void requireRelation(long relationId) {
    readSet.findCommittedKey(relationId).ifPresent(readSet::requireRelation);
  }

  /** Conflicts with a replacement of a query, which would run with the new owner's privileges. */
  public void setOwners(List<CatalogObject> objects, long ownerId) {
    for (CatalogObject object : objects) {
      if (object instanceof StoredRelation relation && relation.findQuery().isPresent()) {
        requireName(object.id());
      }
    }
    editObjects(
        objects.stream().map(object -> new ObjectEdit.SetOwner(object.id(), ownerId)).toList());
  }

  /** Fails the commit if another transaction gives the name of the object another meaning. */
  public void requireName(long objectId) {
    switch (readSet.getStatementState().findObject(objectId).orElse(null)) {
      case StoredRelation relation -> readSet.requireName(relation.getKey());
      case Schema schema ->
          readSet.addPrecondition(new Precondition.SameSchema(schema.name(), schema.id()));
      case null, default -> {}
    }
  }

  /** Fails the commit if another transaction changes the owner of the object. */
  public void requireOwner(long objectId) {
    readSet
        .getStatementState()
        .findObject(objectId)
        .ifPresent(
            object ->
                readSet.addPrecondition(new Precondition.SameOwner(objectId, object.getOwnerId())));
  }

  /** Creates a user or, with {@code replace}, alters an existing one. */
  public void putUser(User user, boolean replace) {
    readSet.requireUser(user.name());
    transaction.stageChange(new Change.PutUser(user, replace));
  }

  public void dropUser(String name) {
    readSet.requireUser(name);
    transaction.stageChange(new Change.DropUser(name));
  }

  private void requireViewAndDependents(View view) {
    readSet.requireRelationAndDependents(readSet.findCommittedKey(view.id()).orElse(view.getKey()));
  }
}
