package dev.trivet.session.definition;

import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.User;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.ast.Statement;
import java.util.List;
import java.util.function.Predicate;

/** REASSIGN OWNED. */
public record ReassignOwnedHandler(Statement.ReassignOwned reassign) implements DefinitionHandler {
  @Override
  public String getTag() {
    return "REASSIGN OWNED";
  }

  @Override
  public void stageChanges(DefinitionContext context, Transaction transaction) {
    List<Long> roleIds =
        reassign.roles().stream()
            .map(name -> context.resolveRole(name, Privilege.USAGE).id())
            .toList();
    User owner = context.resolveRole(reassign.owner(), Privilege.USAGE);
    Predicate<CatalogObject> isOwned = object -> roleIds.contains(object.getOwnerId());
    context.getAccess().checkNoNewObjects(isOwned);
    List<CatalogObject> objects =
        context.getSnapshot().getState().streamObjects().filter(isOwned).toList();
    for (CatalogObject object : objects) {
      context.getAccess().checkOwnerChange(object, owner);
      transaction.getObjectChanges().requireOwner(object.id());
    }
    transaction.getObjectChanges().setOwners(objects, owner.id());
  }
}
