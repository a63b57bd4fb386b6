package dev.trivet.catalog;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What every {@link CatalogObject} has besides its id and its name.
 *
 * @param schemaId {@link ObjectIds#NONE} for an object that is in no schema
 * @param acl null for {@link Acl#createInitial}
 * @param columnComments by column name
 * @param constraints null unless the object is a table that has some
 */
public record ObjectProperties(
    long schemaId,
    long ownerId,
    @Nullable Acl acl,
    @Nullable String comment,
    Map<String, String> columnComments,
    @Nullable TableConstraints constraints) {
  /** Those of a table or view that a catalog format before 6 stored. */
  public static final ObjectProperties LEGACY = of(ObjectIds.PUBLIC_SCHEMA, ObjectIds.LEGACY_OWNER);

  /** Those of a table that {@linkplain CatalogObject#isInternal is internal}. */
  public static final ObjectProperties INTERNAL =
      of(ObjectIds.SYSTEM_SCHEMA, ObjectIds.INTERNAL_ROLE);

  public static ObjectProperties of(long schemaId, long ownerId) {
    return new ObjectProperties(schemaId, ownerId, null, null, Map.of(), null);
  }

  /** Returns the properties of a built-in object on which every role has {@code privileges}. */
  public static ObjectProperties createPublic(ObjectKind kind, Privilege... privileges) {
    long ownerId = ObjectIds.DATABASE_OWNER;
    return of(ObjectIds.NONE, ownerId)
        .withAcl(
            Acl.createInitial(kind, ownerId)
                .addPrivileges(ObjectIds.PUBLIC_ROLE, ownerId, List.of(privileges)));
  }

  ObjectProperties withOwner(long newOwnerId) {
    return new ObjectProperties(
        schemaId,
        newOwnerId,
        acl == null ? null : acl.replaceRole(ownerId, newOwnerId),
        comment,
        columnComments,
        constraints);
  }

  /**
   * Translates the roles by {@code newIds}. One that it lacks loses its grants and its ownership.
   */
  ObjectProperties mapRoles(Map<Long, Long> newIds, long defaultOwnerId) {
    Long newOwnerId = newIds.getOrDefault(ownerId, defaultOwnerId);
    Acl newAcl =
        acl == null
            ? null
            : acl.mapRoles(id -> id == ownerId ? newOwnerId : newIds.get(id))
                .removeAbandonedGrants(newOwnerId);
    return new ObjectProperties(schemaId, newOwnerId, newAcl, comment, columnComments, constraints);
  }

  ObjectProperties withSchema(long newSchemaId) {
    return new ObjectProperties(newSchemaId, ownerId, acl, comment, columnComments, constraints);
  }

  ObjectProperties withAcl(Acl newAcl) {
    return new ObjectProperties(schemaId, ownerId, newAcl, comment, columnComments, constraints);
  }

  /**
   * Sets the comment of {@code columnName}, or for null the object's. A null {@code text} removes
   * it.
   */
  ObjectProperties withComment(@Nullable String columnName, @Nullable String text) {
    if (columnName == null) {
      return new ObjectProperties(schemaId, ownerId, acl, text, columnComments, constraints);
    }
    Map<String, String> comments = new HashMap<>(columnComments);
    comments.compute(columnName, (_, _) -> text);
    return new ObjectProperties(schemaId, ownerId, acl, comment, Map.copyOf(comments), constraints);
  }

  ObjectProperties withConstraints(TableConstraints newConstraints) {
    return new ObjectProperties(
        schemaId,
        ownerId,
        acl,
        comment,
        columnComments,
        newConstraints.equals(TableConstraints.NONE) ? null : newConstraints);
  }
}
