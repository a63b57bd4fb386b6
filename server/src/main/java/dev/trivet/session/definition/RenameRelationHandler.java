package dev.trivet.session.definition;

import dev.trivet.catalog.ObjectKind;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.View;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.NameResolver;
import java.util.List;
import java.util.Objects;

/**
 * ALTER TABLE or ALTER VIEW with RENAME TO or SET SCHEMA. As in PostgreSQL, the former accepts a
 * view too.
 */
public record RenameRelationHandler(Statement.RenameRelation rename) implements DefinitionHandler {
  @Override
  public String getTag() {
    return "ALTER " + rename.kind().formatTag();
  }

  @Override
  public List<QualifiedName> listTargets() {
    return List.of(rename.name());
  }

  @Override
  public void stageChanges(DefinitionContext context, Transaction transaction) {
    RelationChanges changes = new RelationChanges(context, transaction);
    StoredRelation relation =
        changes.findExisting(rename.name(), rename.ifExists(), "relation").orElse(null);
    if (relation == null) {
      return;
    }
    context.getAccess().checkPrivilege(relation, Privilege.OWN);
    if (rename.kind() != ObjectKind.TABLE) {
      NameResolver.requireKind(relation, rename.kind());
    }
    Schema schema = getNewSchema(relation, context);
    context.getAccess().checkPrivilege(schema, Privilege.CREATE);
    if (rename.newName() == null && schema.id() == relation.getSchemaId()) {
      return;
    }
    String newName = Objects.requireNonNullElse(rename.newName(), relation.name());
    switch (relation) {
      case Table table -> transaction.renameTable(table.id(), schema.id(), newName);
      case View view -> transaction.getObjectChanges().renameView(view, schema.id(), newName);
    }
  }

  private Schema getNewSchema(StoredRelation relation, DefinitionContext context) {
    Schema current = context.getSnapshot().getState().getSchema(relation);
    if (rename.newSchema() == null) {
      return current;
    }
    if (current.isTemporary() || rename.newSchema().equals(Schema.TEMPORARY_ALIAS)) {
      throw SqlException.unsupported("a move into or out of a temporary schema", 0);
    }
    return context.getResolver().getSchema(rename.newSchema());
  }
}
