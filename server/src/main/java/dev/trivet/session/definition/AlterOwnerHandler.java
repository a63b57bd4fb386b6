package dev.trivet.session.definition;

import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.User;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.ast.Statement;
import java.util.List;

/** ALTER TABLE, VIEW, SCHEMA or DATABASE with OWNER TO. */
public record AlterOwnerHandler(Statement.AlterOwner alter) implements DefinitionHandler {
  @Override
  public String getTag() {
    return "ALTER " + alter.kind().formatTag();
  }

  @Override
  public void stageChanges(DefinitionContext context, Transaction transaction) {
    if (alter.ifExists()
        && new RelationChanges(context, transaction)
            .findExisting(alter.name(), true, "relation")
            .isEmpty()) {
      return;
    }
    CatalogObject object = context.getResolver().getObject(alter.kind(), alter.name());
    User owner = context.resolveRole(alter.owner());
    context.getAccess().checkOwnerChange(object, owner);
    transaction.getObjectChanges().setOwners(List.of(object), owner.id());
  }
}
