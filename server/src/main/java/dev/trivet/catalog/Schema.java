package dev.trivet.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A namespace of relations.
 *
 * @param coordinatorId for a temporary schema, the coordinator of its session; otherwise null
 */
public record Schema(
    long id, String name, ObjectProperties properties, @Nullable String coordinatorId)
    implements CatalogObject {
  public static final String PUBLIC_NAME = "public";
  public static final String CATALOG_NAME = "pg_catalog";
  public static final String INFORMATION_NAME = "information_schema";

  /** The name by which each session refers to its own temporary schema. */
  public static final String TEMPORARY_ALIAS = "pg_temp";

  /** The schemas of the system tables, which the catalog does not store. */
  public static final List<String> SYSTEM_NAMES = List.of(CATALOG_NAME, INFORMATION_NAME, "system");

  /** The schema of the {@linkplain CatalogObject#isInternal internal} tables. */
  static final Schema SYSTEM =
      new Schema(
          ObjectIds.SYSTEM_SCHEMA,
          "system",
          ObjectProperties.of(ObjectIds.NONE, ObjectIds.INTERNAL_ROLE),
          null);

  /** Its grants cover every role of its session. {@link AccessControl} excludes other sessions. */
  public static Schema createTemporary(long id, String coordinatorId) {
    return new Schema(
        id,
        TEMPORARY_ALIAS + "_" + id,
        ObjectProperties.createPublic(ObjectKind.SCHEMA, Privilege.USAGE, Privilege.CREATE),
        coordinatorId);
  }

  public boolean isTemporary() {
    return coordinatorId != null;
  }

  /** Returns the name that a session which may use this schema writes for it. */
  public String getLocalName() {
    return isTemporary() ? TEMPORARY_ALIAS : name;
  }

  @Override
  public ObjectKind getKind() {
    return ObjectKind.SCHEMA;
  }

  @Override
  public Schema withProperties(ObjectProperties newProperties) {
    return new Schema(id, name, newProperties, coordinatorId);
  }

  Schema withName(String newName) {
    return new Schema(id, newName, properties, coordinatorId);
  }
}
