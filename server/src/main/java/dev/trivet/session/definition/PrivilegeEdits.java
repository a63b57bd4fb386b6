package dev.trivet.session.definition;

import dev.trivet.catalog.Acl;
import dev.trivet.catalog.AclEdit;
import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.ObjectKind;
import dev.trivet.catalog.Privilege;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.sql.ast.RoleName;
import dev.trivet.sql.ast.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Turns the clauses of a GRANT or a REVOKE into edits of access control lists. */
record PrivilegeEdits(
    Statement.PrivilegeChange change, List<Long> granteeIds, DefinitionContext context) {
  /** A grant in its edit, in the lists that a transaction derives from it, and in their index. */
  private static final long BYTES_PER_GRANT = 160;

  private static final RoleName PUBLIC = new RoleName.Named("public");

  static PrivilegeEdits resolveGrantees(
      Statement.PrivilegeChange change, DefinitionContext context) {

    return new PrivilegeEdits(
        change,
        change.grantees().stream()
            .map(
                name ->
                    name.equals(PUBLIC) ? ObjectIds.PUBLIC_ROLE : context.resolveRole(name).id())
            .toList(),
        context);
  }

  /** Returns the privileges that the statement names for an object of {@code kind}. */
  Collection<Privilege> listPrivileges(ObjectKind kind) {
    Set<Privilege> valid = kind.getGrantablePrivileges();
    for (Privilege privilege : change.privileges()) {
      if (!valid.contains(privilege)) {
        throw new TrivetException(
            SqlState.INVALID_GRANT_OPERATION,
            "invalid privilege type %s for %s".formatted(privilege, kind.getKeyword()));
      }
    }
    return change.privileges().isEmpty() ? valid : change.privileges();
  }

  boolean mayRevokeGrant(CatalogObject object) {
    return change.revoke()
        && !Collections.disjoint(
            object.getAcl().grants().stream().map(Acl.Grant::granteeId).collect(Collectors.toSet()),
            granteeIds);
  }

  AclEdit createEdit(Map<Privilege, Long> grantorIds) {
    if (!change.revoke() && change.grantOption() && change.grantees().contains(PUBLIC)) {
      throw new TrivetException(
          SqlState.INVALID_GRANT_OPERATION, "grant options can only be granted to roles");
    }
    TimeSlice.checkpoint();
    context.reserveStagedBytes(BYTES_PER_GRANT * granteeIds.size() * grantorIds.size());
    List<Acl.Grant> grants = new ArrayList<>();
    for (long granteeId : granteeIds) {
      grantorIds.forEach(
          (privilege, grantorId) ->
              grants.add(new Acl.Grant(granteeId, grantorId, privilege, change.grantOption())));
    }
    return new AclEdit(grants, change.revoke(), change.cascade());
  }
}
