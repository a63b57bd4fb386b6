package dev.trivet.catalog;

import dev.trivet.catalog.User.RoleGrant;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Defers the changes of memberships in one entry, so that many of them copy their member once.
 * Until {@link #finishEdits}, the users and their index lack the deferred changes.
 */
final class MembershipEditor {
  private final ObjectEditor objects;
  private final EntryCost cost;

  /** By member id and role id, in the order of {@link User#memberships}. */
  private Map<Long, Map<Long, RoleGrant>> membershipsByMember = new LinkedHashMap<>();

  /** The roles that may have members which the index lacks. */
  private Set<Long> grantedRoleIds = new HashSet<>();

  MembershipEditor(ObjectEditor objects, EntryCost cost) {
    this.objects = objects;
    this.cost = cost;
  }

  void grantRole(User role, User member, boolean adminOption) {
    if (wouldFormCycle(role, member)) {
      throw new TrivetException(
          SqlState.INVALID_GRANT_OPERATION,
          "role \"%s\" is a member of role \"%s\"".formatted(role.name(), member.name()));
    }
    Map<Long, RoleGrant> memberships = editMemberships(member);
    if (adminOption || !memberships.containsKey(role.id())) {
      memberships.remove(role.id());
      memberships.put(role.id(), new RoleGrant(role.id(), adminOption));
      grantedRoleIds.add(role.id());
    }
  }

  void revokeRole(long roleId, User member, boolean onlyAdminOption) {
    Map<Long, RoleGrant> memberships = editMemberships(member);
    if (memberships.remove(roleId) != null && onlyAdminOption) {
      memberships.put(roleId, new RoleGrant(roleId, false));
    }
  }

  /** Must precede the replacement or the removal of the stored {@code member}. */
  void discardEdits(User member) {
    membershipsByMember.remove(member.id());
  }

  void removeMembers(long roleId) {
    if (grantedRoleIds.contains(roleId)) {
      finishEdits();
    }
    Indexer.USERS
        .findValues(objects.users(), IndexKey.Kind.MEMBERSHIP.createKey(roleId))
        .forEach(member -> revokeRole(roleId, member, false));
  }

  void finishEdits() {
    membershipsByMember.forEach(
        (memberId, memberships) -> {
          User member = objects.findRole(memberId).orElseThrow();
          List<RoleGrant> edited = List.copyOf(memberships.values());
          if (!edited.equals(member.memberships())) {
            objects.storeObject(member.withMemberships(edited));
          }
        });
    // clear() would take time for the capacity at each later call.
    membershipsByMember = new LinkedHashMap<>();
    grantedRoleIds = new HashSet<>();
  }

  private boolean wouldFormCycle(User role, User member) {
    if (role.id() != member.id() && !mayHaveMembers(member.id())) {
      return false;
    }
    Map<Long, User> roles = RoleRights.collectRoles(objects, role, _ -> true, this::getMemberships);
    cost.countSearch(member, roles.size());
    return roles.containsKey(member.id());
  }

  private boolean mayHaveMembers(long roleId) {
    return roleId == ObjectIds.DATABASE_OWNER
        || grantedRoleIds.contains(roleId)
        || objects
            .users()
            .getContents()
            .containsIndexKey(IndexKey.Kind.MEMBERSHIP.createKey(roleId));
  }

  private Collection<RoleGrant> getMemberships(User member) {
    Map<Long, RoleGrant> edited = membershipsByMember.get(member.id());
    return edited == null ? member.memberships() : edited.values();
  }

  private Map<Long, RoleGrant> editMemberships(User member) {
    return membershipsByMember.computeIfAbsent(
        member.id(),
        _ -> {
          cost.countEdit(member);
          Map<Long, RoleGrant> memberships = new LinkedHashMap<>();
          member.memberships().forEach(grant -> memberships.put(grant.roleId(), grant));
          return memberships;
        });
  }
}
