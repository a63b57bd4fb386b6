package dev.trivet.catalog;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An access control list, in the order of granting. */
public record Acl(List<Grant> grants) {
  static final Acl EMPTY = new Acl(List.of());

  /** One privilege of one role, which may grant it to others if it is {@code grantable}. */
  public record Grant(long granteeId, long grantorId, Privilege privilege, boolean grantable) {
    Grant withoutOption() {
      return grantable ? new Grant(granteeId, grantorId, privilege, false) : this;
    }
  }

  record Holder(long roleId, Privilege privilege) {}

  /** Returns the list of a new object: its owner has every privilege. */
  static Acl createInitial(ObjectKind kind, long ownerId) {
    return EMPTY.addPrivileges(ownerId, ownerId, kind.getGrantablePrivileges());
  }

  Acl addPrivileges(long granteeId, long grantorId, Collection<Privilege> privileges) {
    return addGrants(
        privileges.stream()
            .map(privilege -> new Grant(granteeId, grantorId, privilege, false))
            .toList());
  }

  /** A repeated grant keeps its grant option. */
  Acl addGrants(List<Grant> added) {
    Map<Grant, Grant> merged = new LinkedHashMap<>();
    Stream.concat(grants.stream(), added.stream())
        .forEach(
            grant ->
                merged.merge(
                    grant.withoutOption(),
                    grant,
                    (first, second) -> first.grantable ? first : second));
    return new Acl(List.copyOf(merged.values()));
  }

  /** Removes each of {@code removed}, or only the grant option of one that is grantable. */
  Acl removeGrants(List<Grant> removedGrants) {
    Set<Grant> removed = new HashSet<>(removedGrants);
    return new Acl(
        grants.stream()
            .filter(grant -> !removed.contains(grant.withoutOption()))
            .map(grant -> removed.contains(grant) ? grant.withoutOption() : grant)
            .toList());
  }

  Acl removeGrantees(Set<Long> roleIds) {
    return new Acl(grants.stream().filter(grant -> !roleIds.contains(grant.granteeId)).toList());
  }

  /** Keeps what other grantors have given to {@code roleIds}. */
  Acl removeGrantees(Set<Long> roleIds, long grantorId) {
    return new Acl(
        grants.stream()
            .filter(grant -> !roleIds.contains(grant.granteeId) || grant.grantorId != grantorId)
            .toList());
  }

  /** Keeps the grants to which a chain of grant options leads from {@code ownerId}. */
  Acl removeAbandonedGrants(long ownerId) {
    Map<Holder, List<Grant>> unvisited =
        grants.stream()
            .collect(
                Collectors.groupingBy(
                    grant -> new Holder(grant.grantorId, grant.privilege),
                    HashMap::new,
                    Collectors.toList()));
    Set<Grant> reached = new HashSet<>();
    Deque<Grant> pending =
        new ArrayDeque<>(grants.stream().filter(grant -> grant.grantorId == ownerId).toList());
    while (!pending.isEmpty()) {
      Grant source = pending.remove();
      if (reached.add(source) && source.grantable) {
        List<Grant> derived = unvisited.remove(new Holder(source.granteeId, source.privilege));
        pending.addAll(Objects.requireNonNullElse(derived, List.of()));
      }
    }
    return new Acl(grants.stream().filter(reached::contains).toList());
  }

  /** Returns whether one of {@code added} gives an option to a role that its grantor depends on. */
  boolean wouldFormCycle(List<Grant> added, long ownerId) {
    return listCycleCandidates(added, ownerId).stream()
        .anyMatch(grant -> wouldFormCycle(grant, ownerId));
  }

  /** Returns those of {@code added} for each of which {@link #wouldFormCycle} reads all grants. */
  List<Grant> listCycleCandidates(List<Grant> added, long ownerId) {
    Set<Long> grantorIds = grants.stream().map(Grant::grantorId).collect(Collectors.toSet());
    // The answer is the same for all grantees that have granted nothing.
    Set<Holder> checked = new HashSet<>();
    return added.stream()
        .filter(grant -> grant.grantable && grant.grantorId != ownerId)
        .filter(
            grant ->
                grant.granteeId == grant.grantorId
                    || grantorIds.contains(grant.granteeId)
                    || checked.add(new Holder(grant.grantorId, grant.privilege)))
        .toList();
  }

  private boolean wouldFormCycle(Grant grant, long ownerId) {
    return !removeGrantees(Set.of(grant.granteeId))
        .addGrants(List.of(grant))
        .removeAbandonedGrants(ownerId)
        .grants
        .contains(grant);
  }

  Acl replaceRole(long oldId, long newId) {
    LongUnaryOperator replace = id -> id == oldId ? newId : id;
    return EMPTY.addGrants(
        grants.stream()
            .map(
                grant ->
                    new Grant(
                        replace.applyAsLong(grant.granteeId),
                        replace.applyAsLong(grant.grantorId),
                        grant.privilege,
                        grant.grantable))
            .toList());
  }

  /** Translates the roles by {@code newIds}, and omits the grants of those that it lacks. */
  Acl mapRoles(Function<Long, @Nullable Long> newIds) {
    List<Grant> mapped = new ArrayList<>();
    for (Grant grant : grants) {
      Long granteeId = newIds.apply(grant.granteeId);
      Long grantorId = newIds.apply(grant.grantorId);
      if (granteeId != null && grantorId != null) {
        mapped.add(new Grant(granteeId, grantorId, grant.privilege, grant.grantable));
      }
    }
    return EMPTY.addGrants(mapped);
  }

  public boolean refersToRole(long roleId) {
    return grants.stream()
        .anyMatch(grant -> grant.granteeId == roleId || grant.grantorId == roleId);
  }

  boolean hasSameGrants(Acl other) {
    return new HashSet<>(grants).equals(new HashSet<>(other.grants));
  }
}
