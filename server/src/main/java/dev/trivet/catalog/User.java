package dev.trivet.catalog;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * A role, which is a user if it may log in.
 *
 * @param id tells the role from a dropped one of the same name
 * @param verifier the password in PostgreSQL's stored form, {@code
 *     SCRAM-SHA-256$iterations:salt$storedKey:serverKey}, or empty if there is none
 * @param allTables whether READ ONLY or READ WRITE gives it every relation without a grant
 * @param noInherit whether it needs SET ROLE to use the privileges of {@code memberships}
 * @param memberships the roles of which it is a direct member
 * @param settings the values of ALTER ROLE ... SET, by name
 */
public record User(
    String name,
    long id,
    String verifier,
    boolean superuser,
    boolean readOnly,
    boolean noLogin,
    boolean allTables,
    boolean noInherit,
    List<RoleGrant> memberships,
    ObjectProperties properties,
    Map<String, String> settings)
    implements CatalogObject {
  private static final ObjectProperties INITIAL_PROPERTIES =
      ObjectProperties.of(ObjectIds.NONE, ObjectIds.NONE);

  /** Membership in {@code roleId}. With {@code adminOption} the member may grant and revoke it. */
  public record RoleGrant(long roleId, boolean adminOption) {}

  public User {
    settings = Map.copyOf(Objects.requireNonNullElse(settings, Map.of()));
    id = ObjectIds.deriveId(id, ObjectKind.ROLE, name);
    // Before format 6 every role could read all tables, and every writer could drop them.
    if (properties == null) {
      properties = INITIAL_PROPERTIES;
      allTables = true;
      memberships = readOnly ? List.of() : List.of(new RoleGrant(ObjectIds.LEGACY_OWNER, false));
    }
  }

  /** Returns a role that has no privilege and cannot log in. */
  public static User createRole(String name, long id) {
    return new User(
        name, id, "", false, false, true, false, false, List.of(), INITIAL_PROPERTIES, Map.of());
  }

  public static User createAdministrator(String name, String verifier) {
    return createRole(name, ObjectIds.NONE).withLogin(verifier, false).withAttributes(true, false);
  }

  @Override
  public ObjectKind getKind() {
    return ObjectKind.ROLE;
  }

  @Override
  public User withProperties(ObjectProperties newProperties) {
    return new User(
        name,
        id,
        verifier,
        superuser,
        readOnly,
        noLogin,
        allTables,
        noInherit,
        memberships,
        newProperties,
        settings);
  }

  public User withLogin(String newVerifier, boolean newNoLogin) {
    return new User(
        name,
        id,
        newVerifier,
        superuser,
        readOnly,
        newNoLogin,
        allTables,
        noInherit,
        memberships,
        properties,
        settings);
  }

  public User withAttributes(boolean newSuperuser, boolean newNoInherit) {
    return new User(
        name,
        id,
        verifier,
        newSuperuser,
        readOnly,
        noLogin,
        allTables,
        newNoInherit,
        memberships,
        properties,
        settings);
  }

  public User withTableAccess(boolean newAllTables, boolean newReadOnly) {
    return new User(
        name,
        id,
        verifier,
        superuser,
        newReadOnly,
        noLogin,
        newAllTables,
        noInherit,
        memberships,
        properties,
        settings);
  }

  public User withSettings(Map<String, String> newSettings) {
    return new User(
        name,
        id,
        verifier,
        superuser,
        readOnly,
        noLogin,
        allTables,
        noInherit,
        memberships,
        properties,
        newSettings);
  }

  public Optional<RoleGrant> findMembership(long roleId) {
    return memberships.stream().filter(grant -> grant.roleId == roleId).findAny();
  }

  User withMemberships(List<RoleGrant> grants) {
    return new User(
        name,
        id,
        verifier,
        superuser,
        readOnly,
        noLogin,
        allTables,
        noInherit,
        grants,
        properties,
        settings);
  }

  /** Returns a role with these attributes, and without memberships. */
  User copyWithId(long newId) {
    return new User(
        name,
        newId,
        verifier,
        superuser,
        readOnly,
        noLogin,
        allTables,
        noInherit,
        List.of(),
        properties,
        settings);
  }
}
