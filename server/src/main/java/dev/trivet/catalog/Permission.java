package dev.trivet.catalog;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** That a role has a privilege on an object, or the owner's rights if {@code privilege} is null. */
public record Permission(String roleName, CatalogObject object, @Nullable Privilege privilege) {
  private static final Set<Privilege> READ_PRIVILEGES =
      EnumSet.of(Privilege.USAGE, Privilege.SELECT);
  private static final Set<Privilege> READ_ONLY_USER_PRIVILEGES =
      EnumSet.of(Privilege.USAGE, Privilege.SELECT, Privilege.CONNECT, Privilege.TEMPORARY);
  private static final Set<Privilege> WRITE_PRIVILEGES =
      EnumSet.of(Privilege.USAGE, Privilege.INSERT, Privilege.UPDATE, Privilege.DELETE);

  /** Returns false if the object does not exist. */
  public boolean isGranted(CatalogState state) {
    Optional<Acl> acl = object.findAcl(state);
    if (acl.isEmpty() || isWriteOfReadOnlyUser(state)) {
      return false;
    }
    User user = state.users().get(roleName);
    return (user != null && user.superuser())
        || Roles.getEffectiveRoles(state.users(), roleName).stream()
            .anyMatch(role -> isGrantedDirectly(role, acl.get(), state));
  }

  public TrivetException createDeniedError(CatalogState state) {
    String target = object.describeObject(state);
    return new TrivetException(
        SqlState.INSUFFICIENT_PRIVILEGE,
        isWriteOfReadOnlyUser(state)
            ? "permission denied for %s: user \"%s\" is read-only".formatted(target, roleName)
            : (privilege == null ? "must be owner of " : "permission denied for ") + target);
  }

  private boolean isWriteOfReadOnlyUser(CatalogState state) {
    User user = state.users().get(roleName);
    return user != null
        && user.readOnly()
        && !READ_ONLY_USER_PRIVILEGES.contains(privilege)
        && !Schema.isTemporary(object.getSchemaName(state));
  }

  private boolean isGrantedDirectly(String role, Acl acl, CatalogState state) {
    boolean isImplied =
        switch (role) {
          case Roles.PUBLIC_OWNER -> object.getSchemaName(state).equals(Schema.PUBLIC);
          case Roles.READ_ALL_DATA -> READ_PRIVILEGES.contains(privilege);
          case Roles.WRITE_ALL_DATA -> WRITE_PRIVILEGES.contains(privilege);
          default -> false;
        };
    return isImplied
        || (privilege == null
            ? role.equals(acl.owner())
            : acl.getPrivileges(role).contains(privilege));
  }
}
