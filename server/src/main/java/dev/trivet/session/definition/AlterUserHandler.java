package dev.trivet.session.definition;

import dev.trivet.catalog.User;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.ast.Statement;
import java.util.Objects;
import java.util.stream.Stream;

/** ALTER ROLE. It needs a superuser, except to change one's own password. */
public record AlterUserHandler(Statement.AlterUser alter) implements DefinitionHandler {
  @Override
  public String getTag() {
    return "ALTER ROLE";
  }

  @Override
  public boolean changesOnlyRoles() {
    return true;
  }

  @Override
  public void stageChanges(DefinitionContext context, Transaction transaction) {
    User user = UserChanges.requireStoredRole(context.resolveRole(alter.name()));
    Statement.UserOptions options = alter.options();
    boolean changesRights =
        Stream.of(
                options.tableAccess(), options.superuser(), options.noLogin(), options.noInherit())
            .anyMatch(Objects::nonNull);
    if (changesRights || user.id() != context.getAccess().getRole().id()) {
      context.getAccess().checkSuperuser(getTag());
    }
    boolean isSessionUser = user.name().equals(context.getUserName());
    if (isSessionUser && Boolean.FALSE.equals(options.superuser())) {
      throw createSelfError("remove SUPERUSER from");
    }
    if (isSessionUser && Boolean.TRUE.equals(options.noLogin())) {
      throw createSelfError("remove LOGIN from");
    }
    transaction.getObjectChanges().putUser(UserChanges.applyOptions(user, options), true);
  }

  /** The refusal keeps the cluster from losing its last superuser by accident. */
  private static TrivetException createSelfError(String action) {
    return new TrivetException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "cannot " + action + " the current user");
  }
}
