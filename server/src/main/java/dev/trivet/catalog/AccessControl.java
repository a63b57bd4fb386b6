package dev.trivet.catalog;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Decides every privilege of one statement or request. A statement with an old snapshot gets the
 * latest committed grants, and those of its own transaction. One thread uses it at a time.
 */
public final class AccessControl {
  /**
   * The catalog as one statement knows it.
   *
   * @param visible its snapshot with the changes of its transaction
   * @param base its snapshot without them
   * @param latest the committed state at its start: {@code base}, except in REPEATABLE READ
   * @param temporarySchemaId the id that the temporary schema of its session has or will have
   */
  public record States(
      CatalogState visible, CatalogState base, CatalogState latest, long temporarySchemaId) {
    public static States of(CatalogState state) {
      return new States(state, state, state, ObjectIds.NONE);
    }

    boolean hasOldSnapshot() {
      return base.version() != latest.version();
    }
  }

  private final States states;
  private final User sessionUser;
  private final User role;
  private final CommitChecks commitChecks;
  private final StateRights visible;
  private final StateRights base;
  private final StateRights latest;
  private final LaterGrants laterGrants;

  /**
   * Throws unless {@code sessionUser} may act as {@code role}.
   *
   * @param commitChecks receives the privileges that must still hold when the transaction commits
   */
  public AccessControl(
      States states, User sessionUser, User role, Consumer<Precondition> commitChecks) {
    this(states, sessionUser, role, new CommitChecks(states.latest, commitChecks));
  }

  private AccessControl(States states, User sessionUser, User role, CommitChecks commitChecks) {
    this.states = states;
    this.sessionUser = sessionUser;
    this.role = role;
    this.commitChecks = commitChecks;
    visible = new StateRights(states.visible, new HashMap<>());
    base = new StateRights(states.base, new HashMap<>());
    latest = new StateRights(states.latest, new HashMap<>());
    laterGrants = new LaterGrants(states, sessionUser, role, base::getRights);
    if (role.id() != sessionUser.id() && !hasPrivilege(sessionUser.id(), role, Privilege.MEMBER)) {
      throw createDenial("permission denied to set role \"" + role.name() + "\"");
    }
  }

  /** Returns the access of {@code user} outside a transaction, as at a login. */
  public static AccessControl ofUser(CatalogState state, User user) {
    return new AccessControl(States.of(state), user, user, _ -> {});
  }

  /** Returns the access of a query that the coordinator has written, which may read everything. */
  public static AccessControl createUnrestricted(CatalogState state) {
    return ofUser(state, PredefinedRoles.INTERNAL);
  }

  /** Returns the access with which the query of a materialized view runs, even for a superuser. */
  public AccessControl actAsOwner(Table view) {
    User owner = states.visible.findRole(view.getOwnerId()).orElseThrow();
    return new AccessControl(
        new States(states.visible, states.base, states.latest, ObjectIds.NONE),
        owner,
        owner,
        commitChecks);
  }

  /** Returns the role of {@code current_user}. */
  public User getRole() {
    return role;
  }

  /** Returns the session's user, or the owner for whom a materialized view's query runs. */
  public User getSessionUser() {
    return sessionUser;
  }

  public boolean isSuperuser() {
    return hasPrivilege(states.visible.database(), Privilege.ADMIN);
  }

  /** SET ROLE does not end the restriction of a READ ONLY login. */
  public boolean hasPrivilege(CatalogObject object, Privilege privilege) {
    return !(privilege.changesData() && isReadOnly(sessionUser) && !isSessionObject(object))
        && hasPrivilege(role.id(), object, privilege)
        && !(privilege == Privilege.SELECT && laterGrants.revealsFormerVersion(object));
  }

  /** {@code roleId} may be {@link ObjectIds#PUBLIC_ROLE}. */
  public boolean hasPrivilege(long roleId, CatalogObject object, Privilege privilege) {
    // REASSIGN OWNED and DROP OWNED reach the temporary relations of other sessions.
    return !object.isInternal()
        && (privilege == Privilege.OWN || !isOtherSessionObject(object))
        && evaluateRule(
            roleId, object, (rights, version) -> rights.hasPrivilege(version, privilege));
  }

  /** Returns whether the role has the privilege without the changes of its own transaction. */
  public boolean hasCommittedPrivilege(CatalogObject object, Privilege privilege) {
    return latest.getRights(role.id()).hasPrivilege(latest.findVersion(object), privilege);
  }

  /** Returns this session's temporary schema, if it exists. */
  public Optional<Schema> findTemporarySchema() {
    return states.visible.database().findSchema(states.temporarySchemaId);
  }

  /** Returns whether {@code object} is this session's temporary schema, or a relation in it. */
  public boolean isSessionObject(CatalogObject object) {
    return states.temporarySchemaId
        == (object instanceof StoredRelation relation ? relation.getSchemaId() : object.id());
  }

  /** Returns whether {@code object} is another session's temporary schema, or a relation in one. */
  public boolean isOtherSessionObject(CatalogObject object) {
    return !isSessionObject(object) && states.visible.database().isTemporary(object);
  }

  /** See {@link RoleRights#findGrantorId}. */
  public Optional<Long> findGrantorId(long roleId, CatalogObject object, Privilege privilege) {
    return evaluateRule(
        roleId, object, (rights, version) -> rights.findGrantorId(version, privilege));
  }

  /** Returns whether {@code information_schema} and the {@code system} tables list the object. */
  public boolean hasAnyPrivilege(CatalogObject object) {
    if (isOtherSessionObject(object)) {
      return false;
    }
    return hasPrivilege(object, Privilege.OWN)
        || object.getKind().getGrantablePrivileges().stream()
            .anyMatch(privilege -> hasPrivilege(object, privilege));
  }

  /**
   * Returns whether the role may see the history of a table that it cannot name, as after a drop.
   */
  public boolean canReadAllTables() {
    return role.allTables() || isSuperuser();
  }

  /** Returns the only user whose statements the role may see, or nothing if it may see all. */
  public Optional<Long> findVisibleUserId() {
    return isSuperuser() ? Optional.empty() : Optional.of(sessionUser.id());
  }

  /** Returns whether {@code pg_stat_activity} shows what the sessions of {@code userId} do. */
  public boolean canObserveSessions(long userId) {
    return inheritsRole(userId) || inheritsRole(ObjectIds.READ_ALL_STATS);
  }

  /** Throws unless the role may cancel the statements and end the sessions of {@code userId}. */
  public void checkSignal(long userId, String functionName) {
    if (states.latest.findRole(userId).filter(User::superuser).isPresent() && !isSuperuser()) {
      throw createDenial(
          "permission denied for %s: only a superuser may signal the session of a superuser"
              .formatted(functionName));
    }
    if (!inheritsRole(userId) && !inheritsRole(ObjectIds.SIGNAL_BACKEND)) {
      throw createDenial(
          "permission denied for %s: it needs the privileges of the session's user or of pg_signal_backend"
              .formatted(functionName));
    }
  }

  /**
   * Throws if the role lacks {@code privilege}. If the statement writes, each of its privileges
   * must last to the commit.
   */
  public void checkPrivilege(CatalogObject object, Privilege privilege) {
    checkGrantsKnown(role.id(), object, privilege);
    if (!hasPrivilege(object, privilege)) {
      throw privilege == Privilege.SELECT && hasPrivilege(role.id(), object, privilege)
          ? createLaterGrantConflict(object)
          : createDenial(object, privilege);
    }
    if (privilege.changesData() || privilege == Privilege.TEMPORARY || object instanceof User) {
      requireUntilCommit(object, privilege);
    } else {
      commitChecks.requireIfWriting(
          new Precondition.RetainedPrivilege(role.id(), object.id(), privilege));
    }
  }

  /**
   * Throws unless the owner of {@code view} may read {@code relation}, which the view names. An old
   * snapshot may have another text and owner than the latest state, so both owners must.
   */
  public void checkViewRead(View view, StoredRelation relation) {
    checkGrantsKnown(view.getOwnerId(), relation, Privilege.SELECT);
    if (!hasPrivilege(view.getOwnerId(), relation, Privilege.SELECT)
        || (states.hasOldSnapshot()
            && !hasPrivilege(latest.findVersion(view).getOwnerId(), relation, Privilege.SELECT))) {
      throw createDenial(relation, Privilege.SELECT);
    }
    if (laterGrants.revealsFormerVersion(view, relation)) {
      throw createLaterGrantConflict(relation);
    }
    commitChecks.requireIfWriting(
        new Precondition.RetainedPrivilege(view.getOwnerId(), relation.id(), Privilege.SELECT));
  }

  /** The owner of a schema may drop its relations too. */
  public void checkDrop(StoredRelation relation) {
    Schema schema = states.visible.getSchema(relation);
    checkPrivilege(hasPrivilege(schema, Privilege.OWN) ? schema : relation, Privilege.OWN);
  }

  /**
   * Returns the grantor of each of {@code privileges} that the role may grant or revoke. Throws if
   * it has no privilege on {@code object} at all.
   */
  public Map<Privilege, Long> checkGrant(CatalogObject object, Collection<Privilege> privileges) {
    if (!hasAnyPrivilege(object)) {
      throw createDenial("permission denied for " + object.formatName());
    }
    Map<Privilege, Long> grantorIds = new EnumMap<>(Privilege.class);
    for (Privilege privilege : privileges) {
      findGrantorId(role.id(), object, privilege).ifPresent(id -> grantorIds.put(privilege, id));
    }
    requireUntilCommit(object, Privilege.OWN);
    grantorIds.values().stream()
        .distinct()
        .flatMap(id -> states.visible.findRole(id).stream())
        .forEach(grantor -> requireUntilCommit(grantor, Privilege.USAGE));

    return grantorIds;
  }

  /** Throws unless the role may give {@code object} to {@code newOwner}. */
  public void checkOwnerChange(CatalogObject object, User newOwner) {
    checkPrivilege(object, Privilege.OWN);
    checkPrivilege(newOwner, Privilege.MEMBER);
    if (isSuperuser() || object.getOwnerId() == newOwner.id()) {
      return;
    }
    switch (object) {
      case StoredRelation relation -> {
        Schema schema = states.visible.getSchema(relation);
        if (!hasPrivilege(newOwner.id(), schema, Privilege.CREATE)) {
          throw createDenial(schema, Privilege.CREATE);
        }
      }
      case Schema _ -> checkPrivilege(states.visible.database(), Privilege.CREATE);
      case Database _, User _ -> checkSuperuser("a change of the owner of " + object.formatName());
    }
  }

  /** Throws if an old snapshot hides an object for which {@code isSelected} holds by now. */
  public void checkNoNewObjects(Predicate<CatalogObject> isSelected) {
    if (states.hasOldSnapshot()) {
      states
          .latest
          .streamObjects()
          .filter(isSelected)
          .filter(object -> states.base.findObject(object.id()).filter(isSelected).isEmpty())
          .findAny()
          .ifPresent(
              object -> {
                throw CatalogEditor.createConflict(
                    "another transaction has created or changed %s", object.formatName());
              });
    }
  }

  /**
   * Returns the properties that {@code factory} gives a new object. Throws if an old snapshot has
   * outdated default privileges for it.
   */
  public ObjectProperties createProperties(Function<Database, ObjectProperties> factory) {
    if (states.hasOldSnapshot()
        && !factory.apply(states.base.database()).equals(factory.apply(states.latest.database()))) {
      throw CatalogEditor.createConflict("another transaction has changed default privileges");
    }
    return factory.apply(states.visible.database());
  }

  public void checkConnect() {
    checkPrivilege(states.visible.database(), Privilege.CONNECT);
  }

  public void checkSuperuser(String command) {
    if (!isSuperuser()) {
      throw createDenial("permission denied for " + command + ": it needs a superuser");
    }
    requireUntilCommit(states.visible.database(), Privilege.ADMIN);
  }

  /** Throws if the session's user or its role is READ ONLY. */
  public void checkWritable(String command) {
    for (User user : List.of(sessionUser, role)) {
      if (isReadOnly(user)) {
        throw createDenial(
            "permission denied for %s: user \"%s\" is read-only".formatted(command, user.name()));
      }
    }
  }

  /**
   * Throws if a READ ONLY user would change roles with the rights of SET ROLE, which could give it
   * a login that writes.
   */
  public void checkRoleChange(String command) {
    if (role.id() != sessionUser.id()
        && isReadOnly(sessionUser)
        && !hasPrivilege(sessionUser.id(), states.visible.database(), Privilege.ADMIN)) {
      checkWritable(command);
    }
  }

  /** Fails the commit if the session's user loses its membership in the current role. */
  public void requireRoleUntilCommit() {
    if (role.id() != sessionUser.id()) {
      commitChecks.requireForWrite(
          new Precondition.RetainedPrivilege(sessionUser.id(), role.id(), Privilege.MEMBER));
    }
  }

  private boolean inheritsRole(long roleId) {
    return isSuperuser()
        || evaluateRule(role.id(), role, (rights, _) -> rights.inheritsRole(roleId));
  }

  private boolean isReadOnly(User user) {
    return evaluateRule(user.id(), user, (rights, _) -> rights.isReadOnly());
  }

  /** The latest state decides, unless the transaction's own changes have changed the answer. */
  private <T> T evaluateRule(
      long roleId, CatalogObject object, BiFunction<RoleRights, CatalogObject, T> rule) {
    T answer = rule.apply(visible.getRights(roleId), object);
    return !states.hasOldSnapshot()
            || !answer.equals(rule.apply(base.getRights(roleId), base.findVersion(object)))
        ? answer
        : rule.apply(
            latest.getRights(roleId),
            // A search path must not skip such a schema, so only checkGrantsKnown refuses it.
            object instanceof StoredRelation && hasUnknownGrants(object)
                ? removeGrants(object)
                : latest.findVersion(object));
  }

  /** Returns whether a revocation since the snapshot may have preceded a drop of the object. */
  private boolean hasUnknownGrants(CatalogObject object) {
    return states.base.database().revocationCount() != states.latest.database().revocationCount()
        && !(object instanceof User)
        && latest.findStoredVersion(object).isEmpty()
        && base.findStoredVersion(object).isPresent();
  }

  private void checkGrantsKnown(long roleId, CatalogObject object, Privilege privilege) {
    if (hasUnknownGrants(object)
        && !latest.getRights(roleId).hasPrivilege(removeGrants(object), privilege)) {
      throw CatalogEditor.createConflict(
          "another transaction has dropped %s, whose grants may have been revoked",
          object.formatName());
    }
  }

  static CatalogObject removeGrants(CatalogObject object) {
    return object.withProperties(
        ObjectProperties.of(object.properties().schemaId(), ObjectIds.NONE));
  }

  private void requireUntilCommit(CatalogObject object, Privilege privilege) {
    commitChecks.requireForWrite(
        new Precondition.RetainedPrivilege(role.id(), object.id(), privilege));
  }

  private static TrivetException createLaterGrantConflict(CatalogObject object) {
    return CatalogEditor.createConflict(
        "%s has changed since this transaction's snapshot, which lacks the privilege to read it",
        object.formatName());
  }

  private static TrivetException createDenial(CatalogObject object, Privilege privilege) {
    if (object instanceof User) {
      return createDenial(
          "must %s role \"%s\""
              .formatted(
                  privilege == Privilege.ADMIN ? "have admin option on" : "be member of",
                  object.name()));
    }
    return createDenial(
        (privilege == Privilege.OWN ? "must be owner of " : "permission denied for ")
            + object.formatName());
  }

  private static TrivetException createDenial(String message) {
    return new TrivetException(SqlState.INSUFFICIENT_PRIVILEGE, message);
  }

  /** The rights in one state, computed once for each role. */
  private record StateRights(CatalogState state, Map<Long, RoleRights> rightsById) {
    RoleRights getRights(long roleId) {
      return rightsById.computeIfAbsent(roleId, id -> RoleRights.of(state, id));
    }

    CatalogObject findVersion(CatalogObject object) {
      return findStoredVersion(object).orElse(object);
    }

    /** A retained table has the owner and the grants that it had when it was dropped. */
    Optional<CatalogObject> findStoredVersion(CatalogObject object) {
      return state.findObject(object.id()).or(() -> state.findRetainedTable(object.id()));
    }
  }
}
