package dev.trivet.catalog;

/**
 * A role.
 *
 * @param id tells the role from a dropped one of the same name. It is 0 for the first administrator
 *     and for the roles of stored formats 1 and 2.
 * @param verifier the password in PostgreSQL's stored form, {@code
 *     SCRAM-SHA-256$iterations:salt$storedKey:serverKey}, or empty if there is none
 */
public record User(
    String name, long id, String verifier, boolean superuser, boolean readOnly, boolean noLogin) {
  public static User createAdministrator(String name, String verifier) {
    return new User(name, 0, verifier, true, false, false);
  }

  /** Returns this role with only the rights that {@code other} has too. */
  public User intersectRights(User other) {
    return new User(
        name,
        id,
        verifier,
        superuser && other.superuser,
        readOnly || other.readOnly,
        noLogin || other.noLogin);
  }
}
