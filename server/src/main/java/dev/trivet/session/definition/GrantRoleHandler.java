package dev.trivet.session.definition;

import dev.trivet.catalog.ObjectEdit;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.User;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.sql.ast.RoleName;
import dev.trivet.sql.ast.Statement;
import java.util.ArrayList;
import java.util.List;

/** GRANT and REVOKE of membership in a role. */
public record GrantRoleHandler(Statement.GrantRole grant) implements DefinitionHandler {
  @Override
  public String getTag() {
    return grant.revoke() ? "REVOKE ROLE" : "GRANT ROLE";
  }

  @Override
  public boolean changesOnlyRoles() {
    return true;
  }

  @Override
  public void stageChanges(DefinitionContext context, Transaction transaction) {
    List<User> members =
        grant.members().stream()
            .map(context::resolveRole)
            .map(UserChanges::requireStoredRole)
            .toList();
    List<ObjectEdit> edits = new ArrayList<>();
    for (RoleName name : grant.roles()) {
      User role = context.resolveRole(name, Privilege.ADMIN);
      if (role.superuser()) {
        context.getAccess().checkSuperuser("a change of the members of a superuser");
      }
      if (role.id() == ObjectIds.DATABASE_OWNER && !grant.revoke()) {
        throw new TrivetException(
            SqlState.INVALID_GRANT_OPERATION,
            "role \"" + role.name() + "\" cannot have explicit members");
      }
      for (User member : members) {
        TimeSlice.checkpoint();
        if (grant.revoke() && member.findMembership(role.id()).isEmpty()) {
          context.sendWarning(
              SqlState.WARNING,
              "role \"%s\" is not a member of role \"%s\"".formatted(member.name(), role.name()));
        }
        edits.add(
            grant.revoke()
                ? new ObjectEdit.RevokeRole(role.id(), member.id(), grant.adminOption())
                : new ObjectEdit.GrantRole(role.id(), member.id(), grant.adminOption()));
      }
    }
    transaction.getObjectChanges().editObjects(edits);
  }
}
