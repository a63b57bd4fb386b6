package dev.trivet.catalog;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The rules that give one role its privileges in one catalog state. */
final class RoleRights {
  private static final Set<Privilege> ROW_CHANGES =
      Set.of(Privilege.INSERT, Privilege.UPDATE, Privilege.DELETE);

  private final Database database;
  private final User role;

  /** The role and those whose privileges it inherits, nearest first. */
  private final Map<Long, User> inheritedRoles;

  /** The role and all of which it is a direct or indirect member. */
  private final Map<Long, User> memberRoles;

  private RoleRights(CatalogObjects objects, User role) {
    this.role = role;
    database = objects.database();
    inheritedRoles = collectRoles(objects, role, member -> !member.noInherit(), User::memberships);
    memberRoles = collectRoles(objects, role, _ -> true, User::memberships);
  }

  /** A {@code roleId} that {@code objects} lacks has the rights of PUBLIC. */
  static RoleRights of(CatalogObjects objects, long roleId) {
    return new RoleRights(
        objects,
        roleId == ObjectIds.INTERNAL_ROLE
            ? PredefinedRoles.INTERNAL
            : objects
                .findRole(roleId)
                .orElseGet(() -> User.createRole("public", ObjectIds.PUBLIC_ROLE)));
  }

  boolean hasPrivilege(CatalogObject object, Privilege privilege) {
    if (role.readOnly() && privilege.changesData() && !database.isTemporary(object)) {
      return false;
    }
    return role.superuser()
        || switch (privilege) {
          case OWN -> inheritsRole(object.getOwnerId());
          case MEMBER -> isMemberOf(object.id());
          case ADMIN ->
              memberRoles.values().stream()
                  .anyMatch(
                      member ->
                          member.memberships().contains(new User.RoleGrant(object.id(), true)));
          default ->
              object instanceof User
                  ? inheritsRole(object.id())
                  : hasImplicitPrivilege(object, privilege)
                      || streamGrants(object, privilege).findAny().isPresent();
        };
  }

  /** Returns facts that keep {@link #hasPrivilege} true for as long as they hold. */
  List<Precondition> listPremises(CatalogObject object, Privilege privilege) {
    List<Precondition> premises = new ArrayList<>();
    memberRoles.values().stream()
        .filter(
            member -> member.id() != ObjectIds.PUBLIC_ROLE && !PredefinedRoles.containsRole(member))
        .forEach(member -> premises.add(new Precondition.SameUser(member.name(), member)));
    if (!role.superuser()) {
      premises.add(new Precondition.SameOwner(database.id(), database.getOwnerId()));
      premises.add(new Precondition.SameOwner(object.id(), object.getOwnerId()));
      premises.add(
          new Precondition.RetainedGrants(
              object.id(), streamGrants(object, privilege).limit(1).toList()));
    }
    return premises;
  }

  /**
   * Returns the nearest role in whose name this one can grant {@code privilege}, if there is one.
   */
  Optional<Long> findGrantorId(CatalogObject object, Privilege privilege) {
    if (role.superuser()) {
      return Optional.of(object.getOwnerId());
    }
    Set<Long> holderIds =
        object.getAcl().grants().stream()
            .filter(grant -> grant.grantable() && grant.privilege() == privilege)
            .map(Acl.Grant::granteeId)
            .collect(Collectors.toSet());
    return inheritedRoles.keySet().stream()
        .filter(id -> id == object.getOwnerId() || holderIds.contains(id))
        .findFirst();
  }

  /** Unlike {@link Privilege#MEMBER}, this does not hold for a superuser as such. */
  boolean isMemberOf(long roleId) {
    return memberRoles.containsKey(roleId);
  }

  List<User> listMemberRoles() {
    return List.copyOf(memberRoles.values());
  }

  boolean isReadOnly() {
    return role.readOnly();
  }

  boolean inheritsRole(long roleId) {
    return inheritedRoles.containsKey(roleId);
  }

  private Stream<Acl.Grant> streamGrants(CatalogObject object, Privilege privilege) {
    return object.getAcl().grants().stream()
        .filter(grant -> grant.privilege() == privilege)
        .filter(
            grant -> grant.granteeId() == ObjectIds.PUBLIC_ROLE || inheritsRole(grant.granteeId()));
  }

  private boolean hasImplicitPrivilege(CatalogObject object, Privilege privilege) {
    boolean readsAll = role.allTables() || inheritsRole(ObjectIds.READ_ALL_DATA);
    boolean writesAll = role.allTables() || inheritsRole(ObjectIds.WRITE_ALL_DATA);
    return switch (privilege) {
      case USAGE -> object instanceof Schema && (readsAll || writesAll);
      case SELECT -> readsAll;
      case TRUNCATE -> role.allTables();
      default -> writesAll && ROW_CHANGES.contains(privilege);
    };
  }

  static Map<Long, User> collectRoles(
      CatalogObjects objects,
      User first,
      Predicate<User> followsMemberships,
      Function<User, Collection<User.RoleGrant>> getMemberships) {
    Map<Long, User> roles = new LinkedHashMap<>();
    Deque<User> pending = new ArrayDeque<>(List.of(first));
    while (!pending.isEmpty()) {
      User member = pending.remove();
      if (roles.putIfAbsent(member.id(), member) == null && followsMemberships.test(member)) {
        getMemberships
            .apply(member)
            .forEach(grant -> objects.findRole(grant.roleId()).ifPresent(pending::add));
        if (member.id() == objects.database().getOwnerId()) {
          objects.findRole(ObjectIds.DATABASE_OWNER).ifPresent(pending::add);
        }
      }
    }
    return roles;
  }
}
