package dev.trivet.catalog;

import dev.trivet.catalog.CatalogState.LabelCommit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * The changes that create objects of a backup, without their rows. Each object gets a new id,
 * except that an existing role or schema stands for the backup's of the same name.
 */
public final class RestorePlan {
  /** Bounds a change of labels, which must fit one catalog entry. */
  private static final int MAX_LABEL_CHANGE_BYTES = 1 << 20;

  private static final int ESTIMATED_BYTES_PER_LABEL_TABLE = 100;

  private final BackupManifest backup;
  private final CatalogState target;
  private final long defaultOwnerId;
  private final LongSupplier reserveTableId;
  private final Map<Long, Long> newIds = new HashMap<>();
  private final List<Change> changes = new ArrayList<>();
  private boolean hasDatabase;

  /** {@code defaultOwnerId} gets the objects whose owner {@code target} lacks. */
  public RestorePlan(
      BackupManifest backup,
      CatalogState target,
      long defaultOwnerId,
      LongSupplier reserveTableId) {
    this.backup = backup;
    this.target = target;
    this.defaultOwnerId = defaultOwnerId;
    this.reserveTableId = reserveTableId;
    List.of(ObjectIds.NONE, ObjectIds.PUBLIC_ROLE, ObjectIds.DATABASE)
        .forEach(id -> newIds.put(id, id));
    PredefinedRoles.ALL.forEach(role -> newIds.put(role.id(), role.id()));
    // A user from before format 6 may have the name of a predefined role, and is not that role.
    for (User role : backup.users().values()) {
      User existing = target.users().get(role.name());
      if (existing != null) {
        newIds.put(role.id(), existing.id());
      }
    }
  }

  /** Adds every object. An existing role keeps its password, attributes and settings. */
  public void addDatabase() {
    hasDatabase = true;
    addRoles();
    Database database = backup.database();
    database.schemas().forEach(this::addSchema);
    Stream.concat(Stream.<CatalogObject>of(database), database.schemas().stream())
        .forEach(
            object ->
                addEdit(
                    new ObjectEdit.RestoreProperties(
                        getNewId(object.id()), mapProperties(object))));
    for (DefaultAcl entry : database.defaultAcls()) {
      DefaultAcl.Scope scope = entry.scope();
      addEdit(
          new ObjectEdit.RestoreDefaultAcl(
              new DefaultAcl(
                  new DefaultAcl.Scope(
                      getNewId(scope.ownerId()), getNewId(scope.schemaId()), scope.kind()),
                  entry.acl().mapRoles(newIds::get))));
    }
    database
        .settings()
        .forEach((name, value) -> addEdit(new ObjectEdit.RestoreSystemSetting(name, value)));
    addRelations(backup.streamRelations().toList());
  }

  /** Adds {@code relations} with their schemas and the relations that they read. */
  public void addRelations(List<? extends StoredRelation> relations) {
    relations.forEach(this::addRelation);
    backup.tables().values().stream()
        .filter(table -> newIds.containsKey(table.id()) && table.getConstraints().hasForeignKey())
        .forEach(this::mapForeignKeys);
  }

  public List<Change> getChanges() {
    return changes;
  }

  /**
   * Returns the changes that commit the labels of the added tables. The database also has those
   * whose tables were dropped.
   */
  public List<Change> createLabelChanges() {
    List<Change> labelChanges = new ArrayList<>();
    Map<String, LabelCommit> labels = new HashMap<>();
    long bytes = 0;
    for (Map.Entry<String, LabelCommit> label : backup.labels().entrySet()) {
      LabelCommit commit = label.getValue().mapTables(newIds);
      if (hasDatabase || !commit.tableIds().isEmpty()) {
        labels.put(label.getKey(), commit);
        bytes +=
            2L * label.getKey().length()
                + ESTIMATED_BYTES_PER_LABEL_TABLE * (1L + commit.tableIds().size());
      }
      if (bytes >= MAX_LABEL_CHANGE_BYTES) {
        labelChanges.add(new Change.RestoreLabels(labels));
        labels = new HashMap<>();
        bytes = 0;
      }
    }
    labelChanges.add(new Change.RestoreLabels(labels));
    return labelChanges;
  }

  /** Returns the changes that let a label recognize the added tables as the sources of its rows. */
  public List<Change> createOriginChanges() {
    return backup.tables().values().stream()
        .filter(table -> newIds.containsKey(table.id()))
        .<Change>map(
            table -> new Change.SetTableOrigin(getNewId(table.id()), table.getOriginalWatermark()))
        .toList();
  }

  public List<Long> listNewTableIds() {
    return backup.tables().values().stream()
        .map(Table::id)
        .filter(newIds::containsKey)
        .map(this::getNewId)
        .toList();
  }

  public long getNewId(long backupId) {
    return Objects.requireNonNull(newIds.get(backupId));
  }

  private void addRoles() {
    for (User role : backup.users().values()) {
      if (newIds.putIfAbsent(role.id(), ObjectIds.createId()) == null) {
        changes.add(new Change.PutUser(role.copyWithId(getNewId(role.id())), false));
      } else {
        addEdit(
            new ObjectEdit.RestoreRole(
                getNewId(role.id()), role.settings(), role.properties().comment()));
      }
    }
    for (User member : backup.users().values()) {
      for (User.RoleGrant grant : member.memberships()) {
        addEdit(
            new ObjectEdit.GrantRole(
                getNewId(grant.roleId()), getNewId(member.id()), grant.adminOption()));
      }
    }
  }

  private void addSchema(Schema schema) {
    Optional<Long> existingId = target.database().findSchema(schema.name()).map(Schema::id);
    // The source hash of a label depends on the order of the schemas' ids.
    if (newIds.putIfAbsent(
                schema.id(), existingId.orElseGet(() -> ObjectIds.createIdNear(schema.id())))
            == null
        && existingId.isEmpty()) {
      addEdit(
          new ObjectEdit.CreateSchema(
              new Schema(getNewId(schema.id()), schema.name(), mapProperties(schema), null)));
    }
  }

  private void addRelation(StoredRelation relation) {
    if (newIds.containsKey(relation.id())) {
      return;
    }
    long id = relation instanceof Table ? reserveTableId.getAsLong() : ObjectIds.createId();
    newIds.put(relation.id(), id);
    addSchema(backup.getSchema(relation));
    relation.findQuery().stream()
        .flatMap(query -> query.dependencyIds().stream())
        .forEach(inputId -> addRelation(backup.findRelation(inputId).orElseThrow()));
    switch (relation) {
      case View view -> changes.add(new Change.CreateView(mapQuery(view), false));
      case Table table -> {
        changes.add(new Change.CreateTable(id, table.name(), table.layout(), mapProperties(table)));
        table
            .findQuery()
            .ifPresent(query -> addMaterialization(mapQuery(query), table.isPopulated()));
      }
    }
  }

  /** A key to a table that is not restored remains if {@code target} has that very table. */
  private void mapForeignKeys(Table table) {
    changes.add(
        new Change.RedefineTable(
            getNewId(table.id()),
            table.layout(),
            table
                .getConstraints()
                .mapEntries(key -> key.mapReferencedTable(id -> newIds.getOrDefault(id, id)))));
  }

  private void addMaterialization(View query, boolean isPopulated) {
    changes.add(new Change.SetMaterializedQuery(query));
    changes.add(
        new Change.RefreshView(
            query.id(),
            ObjectIds.NONE,
            new Materialization.Refresh(
                ObjectIds.createId(),
                isPopulated ? Materialization.Method.FULL : Materialization.Method.NO_DATA,
                0,
                false,
                List.of())));
  }

  private View mapQuery(View query) {
    return query.mapRelationIds(this::getNewId).withProperties(mapProperties(query));
  }

  private ObjectProperties mapProperties(CatalogObject object) {
    return object
        .properties()
        .withSchema(getNewId(object.properties().schemaId()))
        .mapRoles(newIds, defaultOwnerId);
  }

  private void addEdit(ObjectEdit edit) {
    changes.add(new Change.EditObjects(List.of(edit)));
  }
}
