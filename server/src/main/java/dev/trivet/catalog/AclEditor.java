package dev.trivet.catalog;

import dev.trivet.catalog.Acl.Grant;
import dev.trivet.catalog.Acl.Holder;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A working copy of an {@link Acl}, which applies an edit in time proportional to that edit. Its
 * invariant is that a chain of grant options leads from the owner to each grant. It rejects each
 * edit that could break such a chain or form a cycle, which {@link AclEdit#applyTo} then decides.
 */
final class AclEditor {
  private final long ownerId;

  /** By {@link Grant#withoutOption}, in the order of granting. */
  private final Map<Grant, Grant> grants = new LinkedHashMap<>();

  private final Map<Holder, Integer> optionCountsByGrantee = new HashMap<>();
  private final Map<Holder, Integer> grantCountsByGrantor = new HashMap<>();

  private AclEditor(long ownerId) {
    this.ownerId = ownerId;
  }

  /** Returns null if {@code acl} has a duplicate or violates the invariant. */
  static @Nullable AclEditor copyAcl(Acl acl, long ownerId) {
    AclEditor editor = new AclEditor(ownerId);
    acl.grants().forEach(editor::addGrant);
    return editor.grants.size() == acl.grants().size()
            && acl.removeAbandonedGrants(ownerId).equals(acl)
        ? editor
        : null;
  }

  /** Returns false, and changes nothing, if {@code edit} needs a search of the chains. */
  boolean tryApplyEdit(AclEdit edit) {
    if (edit.grants().stream().anyMatch(edit.revoke() ? this::mayBreakChain : this::needsSearch)) {
      return false;
    }
    edit.grants().forEach(edit.revoke() ? this::removeGrant : this::addGrant);
    return true;
  }

  Acl buildAcl() {
    return new Acl(List.copyOf(grants.values()));
  }

  private boolean mayBreakChain(Grant revoked) {
    Grant stored = grants.get(revoked.withoutOption());
    return stored != null
        && stored.grantable()
        && stored.granteeId() != ownerId
        && isGranteeAGrantor(stored);
  }

  /** No chain passes through a grantee that has not granted the privilege. */
  private boolean needsSearch(Grant added) {
    return added.grantorId() != ownerId
        && (!optionCountsByGrantee.containsKey(new Holder(added.grantorId(), added.privilege()))
            || (added.grantable()
                && (added.granteeId() == added.grantorId() || isGranteeAGrantor(added))));
  }

  private boolean isGranteeAGrantor(Grant grant) {
    return grantCountsByGrantor.containsKey(new Holder(grant.granteeId(), grant.privilege()));
  }

  /** See {@link Acl#addGrants}. */
  private void addGrant(Grant added) {
    Grant key = added.withoutOption();
    replaceGrant(key, added.grantable() ? added : grants.getOrDefault(key, added));
  }

  /** See {@link Acl#removeGrants}. */
  private void removeGrant(Grant revoked) {
    Grant key = revoked.withoutOption();
    if (grants.containsKey(key)) {
      replaceGrant(key, revoked.grantable() ? key : null);
    }
  }

  private void replaceGrant(Grant key, @Nullable Grant replacement) {
    Grant previous = replacement == null ? grants.remove(key) : grants.put(key, replacement);
    updateCounts(previous, -1);
    updateCounts(replacement, 1);
  }

  private void updateCounts(@Nullable Grant grant, int delta) {
    if (grant != null) {
      updateCount(grantCountsByGrantor, new Holder(grant.grantorId(), grant.privilege()), delta);
      if (grant.grantable()) {
        updateCount(optionCountsByGrantee, new Holder(grant.granteeId(), grant.privilege()), delta);
      }
    }
  }

  private static void updateCount(Map<Holder, Integer> counts, Holder holder, int delta) {
    counts.merge(holder, delta, (count, added) -> count + added == 0 ? null : count + added);
  }
}
