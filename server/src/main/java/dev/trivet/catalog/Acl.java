package dev.trivet.catalog;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An object's owner and access control list.
 *
 * @param grants by role name. As in PostgreSQL the owner has an entry too, which it may revoke.
 */
public record Acl(String owner, Map<String, Set<Privilege>> grants) {
  public static Acl createDefault(String owner, CatalogObject.Kind kind) {
    return new Acl(owner, Map.of(owner, kind.getPrivileges()));
  }

  public Set<Privilege> getPrivileges(String grantee) {
    return grants.getOrDefault(grantee, Set.of());
  }

  /** Returns this list with {@code privileges} added if {@code granted}, and otherwise removed. */
  public Acl withPrivileges(String grantee, Set<Privilege> privileges, boolean granted) {
    Map<String, Set<Privilege>> newGrants = new HashMap<>(grants);
    newGrants.put(
        grantee,
        Stream.concat(getPrivileges(grantee).stream(), privileges.stream())
            .filter(privilege -> granted || !privileges.contains(privilege))
            .collect(Collectors.toSet()));
    newGrants.values().removeIf(Set::isEmpty);
    return new Acl(owner, newGrants);
  }

  /** Keeps the owner's privileges, even if {@code grantees} has the owner. */
  public Acl withoutGrantees(List<String> grantees) {
    Map<String, Set<Privilege>> newGrants = new HashMap<>(grants);
    newGrants.keySet().removeIf(role -> grantees.contains(role) && !role.equals(owner));
    return new Acl(owner, newGrants);
  }

  /** The previous owner's privileges pass to {@code newOwner}. */
  public Acl withOwner(String newOwner) {
    return new Acl(newOwner, grants)
        .withPrivileges(owner, getPrivileges(owner), false)
        .withPrivileges(newOwner, getPrivileges(owner), true);
  }

  /** Returns the owner and the grantees, in order of name. */
  public List<String> getRoleNames() {
    return Stream.concat(Stream.of(owner), grants.keySet().stream()).distinct().sorted().toList();
  }
}
