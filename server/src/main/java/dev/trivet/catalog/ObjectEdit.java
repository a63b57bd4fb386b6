package dev.trivet.catalog;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change of an object's name, owner, grants, members or comment. Each is a difference, so those
 * of concurrent transactions do not overwrite each other. The record names and components are the
 * format of the Raft log.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public sealed interface ObjectEdit {
  record RenameView(long viewId, String newName) implements ObjectEdit {}

  record SetOwner(long objectId, long ownerId) implements ObjectEdit {}

  /** See {@link ObjectProperties#withComment}. */
  record SetComment(long objectId, @Nullable String columnName, @Nullable String text)
      implements ObjectEdit {}

  record EditAcl(long objectId, AclEdit edit) implements ObjectEdit {}

  record EditDefaultAcl(DefaultAcl.Scope scope, AclEdit edit) implements ObjectEdit {}

  /**
   * Removes a role's default privileges, and its grants on those of {@code objectIds} that exist.
   */
  record RevokeAll(long roleId, List<Long> objectIds) implements ObjectEdit {}

  record GrantRole(long roleId, long memberId, boolean adminOption) implements ObjectEdit {}

  record RevokeRole(long roleId, long memberId, boolean onlyAdminOption) implements ObjectEdit {}
}
