package dev.trivet.catalog;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/** The predefined roles, and membership in roles. */
public final class Roles {
  /** The grantee PUBLIC, of which every role is a member. No identifier is empty. */
  public static final String PUBLIC = "";

  public static final String DATABASE_OWNER = "pg_database_owner";
  public static final String READ_ALL_DATA = "pg_read_all_data";
  public static final String WRITE_ALL_DATA = "pg_write_all_data";

  /** Has all rights of the owner of each relation in schema {@code public}. */
  public static final String PUBLIC_OWNER = "pg_public_owner";

  public static final List<String> PREDEFINED =
      List.of(DATABASE_OWNER, PUBLIC_OWNER, READ_ALL_DATA, WRITE_ALL_DATA);

  private Roles() {}

  public static boolean isDefined(Map<String, User> users, String name) {
    return users.containsKey(name) || PREDEFINED.contains(name);
  }

  /**
   * Returns {@code name}, PUBLIC, and the roles of which {@code name} is a direct or indirect
   * member.
   */
  public static Set<String> getEffectiveRoles(Map<String, User> users, String name) {
    Set<String> roles = new HashSet<>(Set.of(PUBLIC));
    Queue<String> pending = new ArrayDeque<>(List.of(name));
    for (String role; (role = pending.poll()) != null; ) {
      User user = users.get(role);
      if (roles.add(role) && user != null) {
        pending.addAll(user.roles());
      }
    }
    return roles;
  }
}
