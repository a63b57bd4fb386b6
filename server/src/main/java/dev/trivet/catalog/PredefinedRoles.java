package dev.trivet.catalog;

import java.util.List;

/** The roles that every cluster has. They are not stored, so no statement alters or drops them. */
public final class PredefinedRoles {
  public static final String NAME_PREFIX = "pg_";

  /** Runs the queries that the coordinator writes itself. No statement can name it. */
  static final User INTERNAL =
      User.createRole("pg_internal", ObjectIds.INTERNAL_ROLE).withAttributes(true, false);

  static final List<User> ALL =
      List.of(
          User.createRole("pg_database_owner", ObjectIds.DATABASE_OWNER),
          // READ WRITE, because a member may replace one of its views by a query of any table.
          User.createRole("pg_legacy_owner", ObjectIds.LEGACY_OWNER).withTableAccess(true, false),
          User.createRole("pg_read_all_data", ObjectIds.READ_ALL_DATA),
          User.createRole("pg_read_all_stats", ObjectIds.READ_ALL_STATS),
          User.createRole("pg_signal_backend", ObjectIds.SIGNAL_BACKEND),
          User.createRole("pg_write_all_data", ObjectIds.WRITE_ALL_DATA));

  private PredefinedRoles() {}

  public static boolean containsRole(User role) {
    return ALL.contains(role);
  }
}
