package dev.trivet.catalog;

import dev.trivet.catalog.Precondition.RetainedPrivilege;
import java.util.ArrayList;
import java.util.List;

/**
 * Checks a transaction's privileges on objects that another transaction has dropped, for which a
 * {@link RetainedPrivilege} always holds.
 */
public final class PrivilegeUses {
  private record Use(RetainedPrivilege required, CatalogObject object, long revocationCount) {}

  private final List<Use> uses = new ArrayList<>();

  /** Ignores an object that {@code committedState} lacks, which the transaction has created. */
  public void recordUse(RetainedPrivilege required, CatalogState committedState) {
    long revocationCount = committedState.database().revocationCount();
    committedState
        .findObject(required.objectId())
        .filter(object -> !(object instanceof User))
        .ifPresent(object -> uses.add(new Use(required, object, revocationCount)));
  }

  /**
   * Throws if a revocation may have preceded the drop of a used object. Only a retained table still
   * has the grants that it had at its drop.
   */
  public void checkDroppedObjects(CatalogState latest) {
    for (Use use : uses) {
      long objectId = use.required.objectId();
      if (latest.findObject(objectId).isPresent()) {
        continue;
      }
      // The count covers only grants. The role may have lost a membership or an attribute too.
      boolean hasSameGrants = use.revocationCount == latest.database().revocationCount();
      CatalogObject dropped =
          latest
              .findRetainedTable(objectId)
              .map(CatalogObject.class::cast)
              .orElseGet(() -> hasSameGrants ? use.object : AccessControl.removeGrants(use.object));
      if (!RoleRights.of(latest, use.required.roleId())
          .hasPrivilege(dropped, use.required.privilege())) {
        throw CatalogEditor.createConflict(
            "another transaction has dropped %s, whose grants may have been revoked",
            dropped.formatName());
      }
    }
  }
}
