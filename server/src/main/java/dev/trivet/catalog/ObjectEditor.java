package dev.trivet.catalog;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The objects of {@link CatalogEditor}'s working copy. It must be deterministic too. */
final class ObjectEditor implements CatalogObjects {
  private final WorkingMap<String, Table> tables;
  private final WorkingMap<String, View> views;
  private final WorkingMap<String, User> users;
  private final EntryCost cost;
  private final List<ObjectEdit.RevokeAll> revocations = new ArrayList<>();
  private final GrantsEditor grants;
  private final MembershipEditor memberships;
  private Database database;

  ObjectEditor(CatalogState state, EntryCost cost) {
    this.cost = cost;
    tables = new WorkingMap<>(state.tables(), Indexer.TABLES);
    views = new WorkingMap<>(state.views(), Indexer.VIEWS);
    users = new WorkingMap<>(state.users(), Indexer.USERS);
    database = state.database();
    grants = new GrantsEditor(this, cost);
    memberships = new MembershipEditor(this, cost);
  }

  @Override
  public Database database() {
    return database;
  }

  @Override
  public WorkingMap<String, Table> tables() {
    return tables;
  }

  @Override
  public WorkingMap<String, View> views() {
    return views;
  }

  @Override
  public WorkingMap<String, User> users() {
    return users;
  }

  /**
   * Runs {@code checkpoint} before each edit. Consecutive {@code RevokeAll}s copy an object once.
   */
  void applyEdits(List<ObjectEdit> edits, Runnable checkpoint) {
    for (ObjectEdit edit : edits) {
      checkpoint.run();
      if (!(edit instanceof ObjectEdit.RevokeAll)) {
        finishRevocations();
      }
      if (!GrantsEditor.isIndependent(edit)) {
        grants.finishEdits();
      }
      if (isRemoval(edit)) {
        cost.runRemoval(() -> applyEdit(edit));
      } else {
        applyEdit(edit);
      }
    }
    finishRevocations();
  }

  /**
   * Stores the deferred edits that {@code change} may read or overwrite. No {@link LoadsEditor} may
   * be open, because its copy of a table would overwrite them.
   */
  void prepareChange(Change change) {
    if (!GrantsEditor.isIndependent(change)) {
      grants.finishEdits();
    }
  }

  void finishEdits() {
    grants.finishEdits();
    memberships.finishEdits();
  }

  private static boolean isRemoval(ObjectEdit edit) {
    return edit.revokesPrivilege()
        || edit instanceof ObjectEdit.RevokeRole
        || (edit instanceof ObjectEdit.EditDefaultAcl defaults && defaults.edit().revoke());
  }

  private void applyEdit(ObjectEdit edit) {
    switch (edit) {
      case ObjectEdit.RenameView(long viewId, long schemaId, String newName) -> {
        View view = (View) getObject(viewId);
        requireUnusedName(schemaId, newName);
        views.remove(view.getKey());
        putObject(view.withName(newName).withProperties(view.properties().withSchema(schemaId)));
      }
      case ObjectEdit.PinColumns(long relationId, int columnCount) ->
          editReaders(relationId, query -> query.pinColumns(relationId, columnCount));
      case ObjectEdit.RemovePinnedColumn(long relationId, int columnIndex) ->
          editReaders(relationId, query -> query.withoutColumn(relationId, columnIndex));
      case ObjectEdit.SetQueryText(long relationId, String sql) -> {
        // A cascade or a concurrent transaction may have dropped the view.
        findRelation(relationId)
            .flatMap(StoredRelation::findQuery)
            .ifPresent(query -> putQuery(query.withSql(sql)));
      }
      case ObjectEdit.CountRevocation _ -> database = database.countRevocation();
      case ObjectEdit.CreateSchema(Schema schema) -> createSchema(schema);
      case ObjectEdit.RenameSchema(long schemaId, String name, String newName) -> {
        Schema schema = new Precondition.SameSchema(name, schemaId).getSchema(database);
        requireUnusedSchemaName(newName);
        putObject(schema.withName(newName));
      }
      case ObjectEdit.DropSchema(long schemaId, String name) ->
          dropSchema(new Precondition.SameSchema(name, schemaId).getSchema(database));
      case ObjectEdit.DropTemporarySchemas drop ->
          drop.schemaIds().forEach(this::dropTemporarySchema);
      case ObjectEdit.SetSystemSetting set ->
          database = database.withSetting(set.name(), set.value());
      case ObjectEdit.RestoreProperties(long objectId, ObjectProperties properties) -> {
        CatalogObject object = getObject(objectId).withProperties(properties);
        requireRoles(object.getOwnerId(), object.getAcl().grants());
        putObject(object);
      }
      case ObjectEdit.RestoreDefaultAcl(DefaultAcl entry) -> {
        requireRoles(entry.scope().ownerId(), entry.acl().grants());
        database = database.withDefaultAcl(entry.scope(), entry.acl());
      }
      case ObjectEdit.RestoreSystemSetting(String name, long value) -> {
        if (SystemSetting.findSetting(name).orElseThrow().isRestorable(value, this)) {
          database = database.withSetting(name, value);
        }
      }
      case ObjectEdit.RestoreRole restore -> restoreRole(getRole(restore.roleId()), restore);
      case ObjectEdit.SetOwner(long objectId, long ownerId) ->
          editProperties(getObject(objectId), old -> old.withOwner(getRole(ownerId).id()));
      case ObjectEdit.SetComment set ->
          editProperties(
              getObject(set.objectId()), old -> old.withComment(set.columnName(), set.text()));
      case ObjectEdit.EditAcl(long objectId, AclEdit aclEdit) -> editGrants(objectId, aclEdit);
      case ObjectEdit.EditDefaultAcl(DefaultAcl.Scope scope, AclEdit aclEdit) -> {
        if (scope.schemaId() != ObjectIds.NONE) {
          CatalogObject _ = getObject(scope.schemaId());
        }
        cost.countDefaultAclEdit(scope, database.getDefaultAcl(scope));
        database =
            database.withDefaultAcl(
                scope, editAcl(database.getDefaultAcl(scope), scope.ownerId(), aclEdit));
      }
      case ObjectEdit.RevokeAll revoke -> revocations.add(revoke);
      case ObjectEdit.GrantRole grant ->
          memberships.grantRole(
              getRole(grant.roleId()), getRole(grant.memberId()), grant.adminOption());
      case ObjectEdit.RevokeRole(long roleId, long memberId, boolean onlyAdminOption) ->
          memberships.revokeRole(roleId, getRole(memberId), onlyAdminOption);
    }
  }

  /** Before format 6 the first user could be dropped, so it owns no database of that time. */
  void addAdministrator(User administrator) {
    memberships.finishEdits();
    putObject(administrator);
    if (administrator.findMembership(ObjectIds.LEGACY_OWNER).isEmpty()) {
      editProperties(database, old -> old.withOwner(administrator.id()));
    }
  }

  Table createTable(Change.CreateTable create) {
    Table table =
        Table.createEmpty(create.tableId(), create.name(), create.layout())
            .withProperties(create.properties());
    addRelation(table);
    return table;
  }

  /** Omits the grants of the roles that were dropped since {@code table} was. */
  void restoreTable(Table table, Change.UndropTable undrop) {
    Map<Long, Long> roleIds =
        Indexer.TABLES.listIndexKeys(table).stream()
            .filter(key -> key.kind() == IndexKey.Kind.ROLE && findRole(key.id()).isPresent())
            .collect(Collectors.toMap(IndexKey::id, IndexKey::id));
    addRelation(
        table.withProperties(
            table.properties().withSchema(undrop.schemaId()).mapRoles(roleIds, undrop.ownerId())));
  }

  /** A replaced view keeps its properties, which another transaction may have changed. */
  void createView(View definition, boolean replace) {
    View view = definition.resolveDependencies(tables, views);
    View previous = replace ? views.get(view.getKey()) : null;
    if (previous == null) {
      addRelation(view);
    } else {
      putObject(view.withProperties(previous.properties()));
    }
    requireDependencies(view);
  }

  void setMaterializedQuery(View query) {
    putObject(Materialization.setQuery(CatalogEditor.getTable(tables, query.id()), query));
    requireDependencies(query);
  }

  private void editReaders(long relationId, UnaryOperator<View> edit) {
    for (View query : findDependents(relationId)) {
      putQuery(edit.apply(query));
    }
  }

  private void putQuery(View query) {
    putObject(
        getDefinedRelation(query) instanceof Table table
            ? Materialization.setQuery(table, query)
            : query);
  }

  private void requireDependencies(View view) {
    Set<Long> readerIds = collectReaders(getDefinedRelation(view)).keySet();
    cost.countReaderSearch(view, readerIds.size());
    for (String name : view.dependencies()) {
      StoredRelation input =
          view.findDependencyId(name)
              .flatMap(this::findRelation)
              .orElseThrow(() -> createDependencyError(RelationKeys.getName(name)));
      if (readerIds.contains(input.id())) {
        throw new TrivetException(
            SqlState.INVALID_TABLE_DEFINITION,
            "view \"%s\" would depend on itself".formatted(view.name()));
      }
    }
  }

  void dropView(String key, boolean cascade) {
    View view = views.get(key);
    if (view == null) {
      throw new TrivetException(
          SqlState.UNDEFINED_TABLE,
          "view \"%s\" does not exist".formatted(RelationKeys.getName(key)));
    }
    dropRelation(view, cascade);
  }

  void dropRelation(StoredRelation relation, boolean cascade) {
    List<View> dependents = findDependents(relation.id());
    if (!cascade && !dependents.isEmpty()) {
      View view = dependents.getFirst();
      throw new TrivetException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot drop \"%s\" because %s \"%s\" depends on it"
              .formatted(
                  relation.name(), getDefinedRelation(view).getKind().getKeyword(), view.name()));
    }
    for (StoredRelation dropped : collectReaders(relation).values()) {
      if (dropped instanceof Table view && view.materialization() != null) {
        listStateTables(view.getLastRefresh()).forEach(table -> dropRelation(table, false));
      }
      tables.remove(dropped.getKey());
      views.remove(dropped.getKey());
    }
  }

  void dropUser(String name) {
    memberships.discardEdits(requireUser(name));
    long roleId = Objects.requireNonNull(users.remove(name)).id();
    requireSuperuser();
    Optional<String> dependent = findRoleDependent(roleId);
    if (dependent.isPresent()) {
      throw new TrivetException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "role \"%s\" cannot be dropped because it %s: use REASSIGN OWNED and DROP OWNED"
              .formatted(name, dependent.get()));
    }
    memberships.removeMembers(roleId);
  }

  /** Also throws if the schema was dropped. */
  void requireUnusedName(long schemaId, String name) {
    if (findRelation(getObject(schemaId).id(), name).isPresent()) {
      throw new TrivetException(
          SqlState.DUPLICATE_TABLE, "relation \"%s\" already exists".formatted(name));
    }
  }

  void putUser(User user, boolean replace) {
    if (replace) {
      memberships.discardEdits(requireUser(user.name()));
    } else if (users.containsKey(user.name())) {
      throw new TrivetException(
          SqlState.DUPLICATE_OBJECT, "role \"%s\" already exists".formatted(user.name()));
    }
    putObject(user);
    requireSuperuser();
  }

  private void createSchema(Schema schema) {
    requireUnusedSchemaName(schema.name());
    requireRoles(schema.getOwnerId(), schema.getAcl().grants());
    database = database.addSchema(schema);
  }

  private void dropSchema(Schema schema) {
    if (!listRelations(schema.id()).isEmpty()) {
      throw CatalogEditor.createConflict(
          "another transaction has added a relation to schema \"%s\"", schema.name());
    }
    database = database.removeSchema(schema.id());
  }

  private void dropTemporarySchema(long schemaId) {
    listRelations(schemaId).forEach(relation -> dropRelation(relation, true));
    database = database.removeSchema(schemaId);
  }

  private void requireUnusedSchemaName(String name) {
    if (database.hasSchema(name)) {
      throw new TrivetException(
          SqlState.DUPLICATE_SCHEMA, "schema \"%s\" already exists".formatted(name));
    }
  }

  private User requireUser(String name) {
    User user = users.get(name);
    if (user == null) {
      throw new TrivetException(
          SqlState.UNDEFINED_OBJECT, "role \"%s\" does not exist".formatted(name));
    }
    return user;
  }

  private void requireSuperuser() {
    if (!users.getContents().containsIndexKey(IndexKey.ADMINISTRATORS)) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "at least one superuser must remain able to log in");
    }
  }

  private Optional<String> findRoleDependent(long roleId) {
    return Stream.concat(
            streamObjectsOfRole(roleId)
                .filter(
                    object -> object.getOwnerId() == roleId || object.getAcl().refersToRole(roleId))
                .map(
                    object ->
                        (object.getOwnerId() == roleId ? "owns " : "has privileges on ")
                            + object.formatName()),
            database
                .findDefaultAcls(IndexKey.Kind.ROLE.createKey(roleId))
                .map(_ -> "has default privileges"))
        .min(Comparator.naturalOrder());
  }

  private TrivetException createDependencyError(String name) {
    return streamRelations().anyMatch(relation -> relation.name().equals(name))
        ? CatalogEditor.createConflict("another transaction has replaced relation \"%s\"", name)
        : new TrivetException(
            SqlState.UNDEFINED_TABLE, "relation \"%s\" does not exist".formatted(name));
  }

  /** Returns, by id, {@code source} and the views that read it directly or indirectly. */
  private Map<Long, StoredRelation> collectReaders(StoredRelation source) {
    Map<Long, StoredRelation> readers = new LinkedHashMap<>();
    Deque<StoredRelation> pending = new ArrayDeque<>(List.of(source));
    while (!pending.isEmpty()) {
      StoredRelation relation = pending.remove();
      if (readers.putIfAbsent(relation.id(), relation) == null) {
        findDependents(relation.id()).forEach(query -> pending.add(getDefinedRelation(query)));
      }
    }
    return readers;
  }

  private void addRelation(StoredRelation relation) {
    requireUnusedName(relation.getSchemaId(), relation.name());
    requireRoles(relation.getOwnerId(), relation.getAcl().grants());
    putObject(relation);
  }

  private void editGrants(long objectId, AclEdit edit) {
    CatalogObject edited = getObject(objectId);
    requireRoles(edited.getOwnerId(), edit.grants());
    if (!grants.tryDeferEdit(edited, edit)) {
      CatalogObject object = getObject(objectId);
      cost.countSearch(object, edit.countCycleCheckGrants(object.getAcl(), object.getOwnerId()));
      editProperties(object, old -> old.withAcl(edit.applyTo(object.getAcl(), old.ownerId())));
    }
  }

  private Acl editAcl(Acl acl, long ownerId, AclEdit edit) {
    requireRoles(ownerId, edit.grants());
    return edit.applyTo(acl, ownerId);
  }

  private void requireRoles(long ownerId, List<Acl.Grant> grants) {
    Stream.concat(Stream.of(ownerId), grants.stream().map(Acl.Grant::granteeId))
        .filter(id -> id != ObjectIds.PUBLIC_ROLE && id != ObjectIds.INTERNAL_ROLE)
        .distinct()
        .forEach(this::getRole);
  }

  private void finishRevocations() {
    if (revocations.isEmpty()) {
      return;
    }
    Set<Long> roleIds = new HashSet<>();
    Map<Long, Set<Long>> roleIdsByObject = new LinkedHashMap<>();
    Map<DefaultAcl.Scope, Acl> defaultAcls = new LinkedHashMap<>();
    for (ObjectEdit.RevokeAll revoke : revocations) {
      roleIds.add(revoke.roleId());
      for (long objectId : revoke.objectIds()) {
        roleIdsByObject.computeIfAbsent(objectId, _ -> new HashSet<>()).add(revoke.roleId());
      }
      database
          .findDefaultAcls(IndexKey.Kind.ROLE.createKey(revoke.roleId()))
          .forEach(entry -> defaultAcls.put(entry.scope(), entry.acl()));
    }
    revocations.clear();
    roleIdsByObject.forEach(
        (objectId, granteeIds) ->
            findObject(objectId)
                .ifPresent(object -> cost.runRemoval(() -> revokeGrants(object, granteeIds))));
    defaultAcls.forEach(
        (scope, acl) ->
            database =
                database.withDefaultAcl(
                    scope,
                    roleIds.contains(scope.ownerId())
                        ? scope.createInitialAcl()
                        : acl.removeGrantees(roleIds)));
  }

  private void revokeGrants(CatalogObject object, Set<Long> granteeIds) {
    long ownerId = object.properties().ownerId();
    Acl remaining =
        object.getAcl().removeGrantees(granteeIds, ownerId).removeAbandonedGrants(ownerId);
    editProperties(object, old -> old.withAcl(remaining));
  }

  private void restoreRole(User role, ObjectEdit.RestoreRole restore) {
    Map<String, String> settings = new HashMap<>(restore.settings());
    settings.putAll(role.settings());
    editProperties(
        role.withSettings(settings),
        old -> old.comment() == null ? old.withComment(null, restore.comment()) : old);
  }

  private void editProperties(CatalogObject object, UnaryOperator<ObjectProperties> edit) {
    putObject(object.withProperties(edit.apply(object.properties())));
  }

  void putObject(CatalogObject object) {
    cost.countEdit(object);
    storeObject(object);
  }

  /** Unlike {@link #putObject}, this does not count the copy. */
  void storeObject(CatalogObject object) {
    switch (object) {
      case Database changed -> database = changed;
      case Schema schema -> database = database.replaceSchema(schema);
      case Table table -> tables.put(table.getKey(), table);
      case View view -> views.put(view.getKey(), view);
      case User user -> users.put(user.name(), user);
    }
  }

  private CatalogObject getObject(long id) {
    return findObject(id)
        .orElseThrow(
            () -> CatalogEditor.createConflict("object %d was dropped by another transaction", id));
  }

  private User getRole(long id) {
    return findRole(id)
        .orElseThrow(
            () -> CatalogEditor.createConflict("role %d was dropped by another transaction", id));
  }
}
