package dev.trivet.catalog;

import java.util.Objects;

/** Anything that has a name in the catalog. Other records refer to it by {@link #id}. */
public sealed interface CatalogObject permits Database, Schema, StoredRelation, User {
  /** Is unique among the objects of all kinds, and does not change with the name. */
  long id();

  String name();

  ObjectProperties properties();

  ObjectKind getKind();

  CatalogObject withProperties(ObjectProperties newProperties);

  default long getOwnerId() {
    return properties().ownerId();
  }

  /** Returns whether this stores the rows of a system table. No statement names or lists it. */
  default boolean isInternal() {
    return properties().schemaId() == ObjectIds.SYSTEM_SCHEMA;
  }

  /** Returns the grants in effect, which are the initial ones until a GRANT or a REVOKE. */
  default Acl getAcl() {
    return Objects.requireNonNullElseGet(
        properties().acl(), () -> Acl.createInitial(getKind(), getOwnerId()));
  }

  /** Returns the kind and the name as messages show them, such as {@code table sales}. */
  default String formatName() {
    return getKind().getKeyword() + " " + name();
  }
}
