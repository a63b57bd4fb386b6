package dev.trivet.session.definition;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.ast.Statement;

/** DROP ROLE. The catalog refuses it while the role owns an object or has a grant. */
public record DropUserHandler(Statement.DropUser drop) implements DefinitionHandler {
  @Override
  public String getTag() {
    return "DROP ROLE";
  }

  @Override
  public boolean changesOnlyRoles() {
    return true;
  }

  @Override
  public void stageChanges(DefinitionContext context, Transaction transaction) {
    context.getAccess().checkSuperuser(getTag());
    for (String name : drop.names()) {
      if (name.equals(context.getUserName()) || name.equals(context.getAccess().getRole().name())) {
        throw new TrivetException(SqlState.OBJECT_IN_USE, "cannot drop the current user");
      }
      if (!drop.ifExists() || context.getSnapshot().getState().findRole(name).isPresent()) {
        transaction
            .getObjectChanges()
            .dropUser(UserChanges.requireStoredRole(context.getResolver().getRole(name)).name());
      }
    }
  }
}
