package dev.trivet.catalog;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A change of the schemas, or of an object's name, owner, grants, members or comment. Each is a
 * difference, so those of concurrent transactions do not overwrite each other. The record names and
 * components are the format of the Raft log.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public sealed interface ObjectEdit {
  /** Returns whether a role may lose a privilege that an owner or a grant has given it. */
  default boolean revokesPrivilege() {
    return this instanceof SetOwner
        || this instanceof RevokeAll
        || (this instanceof EditAcl(long _, AclEdit edit) && edit.revoke());
  }

  /**
   * Accompanies each edit that {@link #revokesPrivilege}. While the count stays the same, an old
   * snapshot's grants hold even for an object that was dropped since.
   */
  record CountRevocation() implements ObjectEdit {}

  record RenameView(long viewId, long schemaId, String newName) implements ObjectEdit {}

  /** Applies {@link View#pinColumns} to each query that reads the relation. */
  record PinColumns(long relationId, int columnCount) implements ObjectEdit {}

  /** Applies {@link View#withoutColumn} to each query that reads the relation. */
  record RemovePinnedColumn(long relationId, int columnIndex) implements ObjectEdit {}

  /** Adapts the text of a view or materialized view to a dropped column, keeping its meaning. */
  record SetQueryText(long relationId, String sql) implements ObjectEdit {}

  record CreateSchema(Schema schema) implements ObjectEdit {}

  /** Rejects the entry unless the schema still has {@code name}. */
  record RenameSchema(long schemaId, String name, String newName) implements ObjectEdit {}

  /** Rejects the entry unless the schema is empty and still has {@code name}. */
  record DropSchema(long schemaId, String name) implements ObjectEdit {}

  /** Drops those of the schemas that exist, with their relations. */
  record DropTemporarySchemas(List<Long> schemaIds) implements ObjectEdit {}

  /** Changes a {@link SystemSetting}. A null {@code value} stands for its default. */
  record SetSystemSetting(String name, @Nullable Long value) implements ObjectEdit {}

  /** Replaces the owner, grants and comments by those of a backup. */
  record RestoreProperties(long objectId, ObjectProperties properties) implements ObjectEdit {}

  record RestoreDefaultAcl(DefaultAcl entry) implements ObjectEdit {}

  /** Sets a {@link SystemSetting} if {@code value} {@link SystemSetting#isRestorable}. */
  record RestoreSystemSetting(String name, long value) implements ObjectEdit {}

  /** Gives an existing role those of a backup's settings, and the comment, that it lacks. */
  record RestoreRole(long roleId, Map<String, String> settings, @Nullable String comment)
      implements ObjectEdit {}

  record SetOwner(long objectId, long ownerId) implements ObjectEdit {}

  /** See {@link ObjectProperties#withComment}. */
  record SetComment(long objectId, @Nullable String columnName, @Nullable String text)
      implements ObjectEdit {}

  record EditAcl(long objectId, AclEdit edit) implements ObjectEdit {}

  record EditDefaultAcl(DefaultAcl.Scope scope, AclEdit edit) implements ObjectEdit {}

  /**
   * Removes a role's default privileges, and the owner's grants to it on those of {@code objectIds}
   * that exist.
   */
  record RevokeAll(long roleId, List<Long> objectIds) implements ObjectEdit {}

  record GrantRole(long roleId, long memberId, boolean adminOption) implements ObjectEdit {}

  record RevokeRole(long roleId, long memberId, boolean onlyAdminOption) implements ObjectEdit {}
}
