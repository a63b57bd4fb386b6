package dev.trivet.catalog;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.List;

/**
 * A GRANT or a REVOKE on one access control list. See {@link Acl#removeGrants} for a revoked
 * option.
 */
public record AclEdit(List<Acl.Grant> grants, boolean revoke, boolean cascade) {
  /** Returns how many grants the check for cycles reads in {@link #applyTo}. */
  long countCycleCheckGrants(Acl acl, long ownerId) {
    return revoke || grants.stream().noneMatch(Acl.Grant::grantable)
        ? 0
        : (long) acl.listCycleCandidates(grants, ownerId).size() * acl.grants().size();
  }

  Acl applyTo(Acl acl, long ownerId) {
    Acl edited = revoke ? acl.removeGrants(grants) : acl.addGrants(grants);
    Acl connected = edited.removeAbandonedGrants(ownerId);
    if (cascade || connected.equals(edited)) {
      if (!revoke && acl.wouldFormCycle(grants, ownerId)) {
        throw new TrivetException(
            SqlState.INVALID_GRANT_OPERATION,
            "grant options cannot be granted back to your own grantor");
      }
      return connected;
    }
    throw revoke
        ? new TrivetException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "dependent privileges exist: use CASCADE to revoke them too")
        : CatalogEditor.createConflict(
            "another transaction has revoked the grant option or changed the owner");
  }
}
