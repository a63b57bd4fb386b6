package dev.trivet.catalog;

import org.jspecify.annotations.Nullable;

/**
 * A namespace of tables and views.
 *
 * @param coordinatorId for a temporary schema, the coordinator of its session; otherwise null
 */
public record Schema(Acl acl, @Nullable String coordinatorId) {
  public static final String PUBLIC = "public";
  public static final String TEMPORARY_PREFIX = "pg_temp_";

  public static boolean isTemporary(String name) {
    return name.startsWith(TEMPORARY_PREFIX);
  }
}
