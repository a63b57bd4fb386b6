package dev.trivet.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement about schemas, owners or privileges. */
public sealed interface AccessCommand {
  /** Without a {@code name}, the schema has that of its {@code owner}. */
  record CreateSchema(@Nullable String name, RoleName owner, boolean ifNotExists)
      implements AccessCommand {}

  /** ALTER SCHEMA ... OWNER TO. */
  record SetSchemaOwner(String name, RoleName owner) implements AccessCommand {}

  /** DROP SCHEMA. */
  record DropSchema(List<String> names, boolean ifExists, boolean cascade)
      implements AccessCommand {}

  /**
   * GRANT, or REVOKE unless {@code granted}.
   *
   * @param privileges in upper case; empty for ALL
   * @param names only those of relations can have a schema
   */
  record GrantPrivileges(
      boolean granted,
      List<String> privileges,
      Target target,
      List<QualifiedName> names,
      List<RoleName> grantees)
      implements AccessCommand {}

  /** GRANT, or REVOKE unless {@code granted}, of membership in {@code roles}. */
  record GrantRoles(boolean granted, List<String> roles, List<RoleName> members)
      implements AccessCommand {}

  /** REASSIGN OWNED. */
  record ReassignOwned(List<RoleName> roles, RoleName newOwner) implements AccessCommand {}

  /** DROP OWNED. */
  record DropOwned(List<RoleName> roles, boolean cascade) implements AccessCommand {}

  /** What the names after ON denote. */
  enum Target {
    RELATIONS,
    ALL_RELATIONS_IN_SCHEMAS,
    SCHEMAS,
    DATABASES
  }
}
