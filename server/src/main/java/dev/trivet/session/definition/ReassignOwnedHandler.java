package dev.trivet.session.definition;

import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.ObjectEdit;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.User;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.ast.Statement;
import java.util.List;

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
    List<CatalogObject> objects =
        context
            .getSnapshot()
            .getState()
            .streamObjects()
            .filter(object -> roleIds.contains(object.getOwnerId()))
            .toList();
    for (CatalogObject object : objects) {
      context.getAccess().checkOwnerChange(object, owner);
      transaction.getObjectChanges().requireOwner(object.id());
    }
    transaction
        .getObjectChanges()
        .editObjects(
            objects.stream()
                .map(object -> new ObjectEdit.SetOwner(object.id(), owner.id()))
                .toList());
  }
}
