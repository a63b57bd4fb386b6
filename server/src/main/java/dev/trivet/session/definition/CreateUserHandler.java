package dev.trivet.session.definition;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.PredefinedRoles;
import dev.trivet.catalog.User;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.ast.Statement;
import java.util.List;

/** CREATE USER and CREATE ROLE. */
public record CreateUserHandler(Statement.CreateUser create) implements DefinitionHandler {
  @Override
  public String getTag() {
    return "CREATE ROLE";
  }

  @Override
  public boolean changesOnlyRoles() {
    return true;
  }

  @Override
  public void stageChanges(DefinitionContext context, Transaction transaction) {
    context.getAccess().checkSuperuser(getTag());
    String name = create.name();
    if (name.startsWith(PredefinedRoles.NAME_PREFIX) || List.of("public", "none").contains(name)) {
      throw UserChanges.createReservedNameError(name);
    }
    User user =
        UserChanges.applyOptions(User.createRole(name, ObjectIds.createId()), create.options());
    transaction.getObjectChanges().putUser(user, false);
    if (user.verifier().isEmpty() && !user.noLogin()) {
      throw new TrivetException(SqlState.INVALID_PARAMETER_VALUE, "CREATE USER needs a PASSWORD");
    }
    for (Statement.GrantRole grant : create.grants()) {
      CatalogState state =
          context.getSnapshot().getState().applyChanges(List.of(new Change.PutUser(user, false)));
      new GrantRoleHandler(grant).stageChanges(context.withState(state), transaction);
    }
  }
}
