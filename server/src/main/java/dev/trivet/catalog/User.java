package dev.trivet.catalog;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A role.
 *
 * @param id tells the role from a dropped one of the same name. It is 0 for the first administrator
 *     and for the roles of stored formats 1 and 2.
 * @param verifier the password in PostgreSQL's stored form, {@code
 *     SCRAM-SHA-256$iterations:salt$storedKey:serverKey}, or empty if there is none
 * @param roles the roles of which this one is a direct member, in order of name
 */
public record User(
    String name,
    long id,
    String verifier,
    boolean superuser,
    boolean readOnly,
    boolean noLogin,
    List<String> roles) {
  public User {
    // Stored formats 1 to 4 have only schema public and no owners: each user had access to all of
    // it.
    roles = Objects.requireNonNullElse(roles, List.of(Roles.PUBLIC_OWNER));
  }

  public static User createAdministrator(String name, String verifier) {
    return new User(name, 0, verifier, true, false, false, List.of());
  }

  /** Returns this role with only the rights that {@code other} has too. */
  public User intersectRights(User other) {
    return new User(
        name,
        id,
        verifier,
        superuser && other.superuser,
        readOnly || other.readOnly,
        noLogin || other.noLogin,
        roles.stream().filter(other.roles::contains).toList());
  }

  public User withMembership(String role, boolean isMember) {
    List<String> newRoles =
        Stream.concat(roles.stream(), Stream.of(role))
            .filter(other -> isMember || !other.equals(role))
            .distinct()
            .sorted()
            .toList();
    return new User(name, id, verifier, superuser, readOnly, noLogin, newRoles);
  }
}
