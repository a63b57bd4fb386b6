package dev.trivet.catalog;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A statement with an old snapshot gets the latest grants. But an owner may remove columns or rows,
 * and only then grant access. So a privilege that the snapshot lacks holds only for a relation that
 * has not changed since.
 *
 * @param getBaseRights returns a role's rights in the snapshot, by its id
 */
record LaterGrants(
    AccessControl.States states,
    User sessionUser,
    User role,
    LongFunction<RoleRights> getBaseRights) {
  /** Returns whether the session's read of {@code object} would show what no state has allowed. */
  boolean revealsFormerVersion(CatalogObject object) {
    return findUnreadableVersion(object).filter(this::hasChanged).isPresent();
  }

  /**
   * The same for a read of {@code relation} by {@code view}, with the rights of its owner. The
   * view, or one above it, may have got a filter before that grant.
   */
  boolean revealsFormerVersion(View view, StoredRelation relation) {
    return findUnreadableVersion(relation)
        .filter(old -> !canOwnerRead(view, old))
        .filter(old -> hasChanged(old) || hasChangedReader(view))
        .isPresent();
  }

  /** Returns the snapshot's version of a relation, if that snapshot forbids the session's read. */
  private Optional<StoredRelation> findUnreadableVersion(CatalogObject object) {
    return states.hasOldSnapshot()
            && findVersion(states.base(), object.id()) instanceof StoredRelation relation
            && !canRead(sessionUser, relation)
            && !(canRead(role, relation)
                && getBaseRights.apply(sessionUser.id()).hasPrivilege(role, Privilege.MEMBER))
        ? Optional.of(relation)
        : Optional.empty();
  }

  private boolean canOwnerRead(View view, StoredRelation relation) {
    return findVersion(states.base(), view.id()) instanceof StoredRelation old
        && old.findQuery().filter(view::equals).isPresent()
        && getBaseRights.apply(view.getOwnerId()).hasPrivilege(relation, Privilege.SELECT);
  }

  private boolean canRead(User user, StoredRelation relation) {
    RoleRights rights = getBaseRights.apply(user.id());
    return rights.hasPrivilege(relation, Privilege.SELECT)
        && states.base().database().findSchema(relation.getSchemaId()).stream()
            .allMatch(schema -> rights.hasPrivilege(schema, Privilege.USAGE));
  }

  /** A view has changed if any relation that it reads has. */
  private boolean hasChanged(StoredRelation relation) {
    return reachesChange(relation.id(), View::dependencyIds);
  }

  private boolean hasChangedReader(View view) {
    return reachesChange(
        view.id(),
        input -> states.base().findDependents(input.id()).stream().map(View::id).toList());
  }

  private boolean reachesChange(long relationId, Function<View, List<Long>> listNextIds) {
    Set<Long> visitedIds = new HashSet<>();
    Deque<Long> pendingIds = new ArrayDeque<>(List.of(relationId));
    while (!pendingIds.isEmpty()) {
      long id = pendingIds.remove();
      CatalogObject old = findVersion(states.base(), id);
      if (old != null && !hasSameContent(old, findVersion(states.latest(), id))) {
        return true;
      }
      if (old instanceof View view) {
        listNextIds.apply(view).stream().filter(visitedIds::add).forEach(pendingIds::add);
      }
    }
    return false;
  }

  private static boolean hasSameContent(CatalogObject old, @Nullable CatalogObject latest) {
    if (old instanceof Table before && latest instanceof Table after) {
      return before.rowsVersion() == after.rowsVersion()
          && before.alterationCount() == after.alterationCount()
          && Objects.equals(before.materialization(), after.materialization());
    }
    return latest != null && old.equals(latest.withProperties(old.properties()));
  }

  private static @Nullable CatalogObject findVersion(CatalogState state, long id) {
    return state.findObject(id).or(() -> state.findRetainedTable(id)).orElse(null);
  }
}
