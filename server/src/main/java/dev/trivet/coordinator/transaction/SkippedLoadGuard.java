package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.ObjectEdit;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.List;
import java.util.Optional;

/**
 * Refuses the DDL that is not idempotent in a transaction that skips a labeled load: a repeated
 * swap of names would revert the first attempt. Objects that the transaction creates or replaces,
 * and temporary ones, are exempt. The catalog entry refuses deletions. It cannot make this check,
 * because stored entries must replay with their original outcome.
 *
 * @param result {@code committed} with the transaction's changes
 */
record SkippedLoadGuard(String label, CatalogState committed, CatalogState result) {
  /** Returns whether {@link #checkChanges} can refuse {@code change}. */
  static boolean needsCheck(Change change) {
    return change instanceof Change.RenameTable
        || change instanceof Change.RenameColumn
        || change instanceof Change.UndropTable
        || change instanceof Change.DropTable
        || change instanceof Change.DropView
        || change instanceof Change.EditObjects;
  }

  void checkChanges(List<Change> changes) {
    changes.forEach(this::checkChange);
    committed.tables().values().forEach(this::checkNameRemains);
    committed.views().values().forEach(this::checkNameRemains);
  }

  /** The first attempt would have removed the name too, so the relation got it since. */
  private void checkNameRemains(StoredRelation relation) {
    if (relation.isInternal()
        || committed.database().isTemporary(relation)
        || result.findRelation(relation.id()).isPresent()) {
      return;
    }
    if (committed
        .database()
        .findSchema(relation.getSchemaId())
        .flatMap(schema -> result.database().findSchema(schema.name()))
        .flatMap(schema -> result.findRelation(schema.id(), relation.name()))
        .isEmpty()) {
      throw createError("drop", relation);
    }
  }

  private void checkChange(Change change) {
    switch (change) {
      case Change.RenameTable rename -> checkNameAndOwner(rename.tableId());
      case Change.RenameColumn rename -> {
        Optional<CatalogObject> table = findPermanentObject(committed, rename.tableId());
        if (table.isPresent() && result.findObject(rename.tableId()).isPresent()) {
          throw createError("rename a column of", table.get());
        }
      }
      case Change.UndropTable undrop -> {
        Optional<CatalogObject> table = result.findObject(undrop.tableId());
        if (table.isPresent() && committed.findObject(undrop.tableId()).isEmpty()) {
          throw createError("undrop", table.get());
        }
      }
      case Change.EditObjects(List<ObjectEdit> edits) -> edits.forEach(this::checkEdit);
      default -> {}
    }
  }

  private void checkEdit(ObjectEdit edit) {
    switch (edit) {
      case ObjectEdit.RenameView rename -> checkNameAndOwner(rename.viewId());
      case ObjectEdit.RenameSchema rename -> checkNameAndOwner(rename.schemaId());
      case ObjectEdit.SetOwner set -> checkNameAndOwner(set.objectId());
      default -> {}
    }
  }

  private void checkNameAndOwner(long objectId) {
    CatalogObject before = findPermanentObject(committed, objectId).orElse(null);
    CatalogObject after = result.findObject(objectId).orElse(null);
    if (before == null || after == null) {
      return;
    }
    if (!before.name().equals(after.name())
        || before.properties().schemaId() != after.properties().schemaId()) {
      throw createError("rename or move", before);
    }
    if (before.getOwnerId() != after.getOwnerId()) {
      throw createError("change the owner of", before);
    }
  }

  private static Optional<CatalogObject> findPermanentObject(CatalogState state, long objectId) {
    return state.findObject(objectId).filter(object -> !state.database().isTemporary(object));
  }

  private TrivetException createError(String action, CatalogObject object) {
    return new TrivetException(
        SqlState.DUPLICATE_OBJECT,
        "load label \"%s\" is already committed, so this transaction may not %s %s"
            .formatted(label, action, object.formatName()));
  }
}
