package dev.trivet.catalog;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The changes that create objects of a backup, without their rows. Each object gets a new id,
 * except that an existing role or schema stands for the backup's of the same name.
 */
public final class RestorePlan {
  /** The labels are part of one catalog entry, of which these take about a third. */
  public static final int MAX_LABEL_COUNT = 50_000;

  private final BackupManifest backup;
  private final CatalogState target;
  private final long defaultOwnerId;
  private final LongSupplier reserveTableId;
  private final Map<Long, Long> newIds = new HashMap<>();
  private final List<Change> changes = new ArrayList<>();
  private int omittedLabelCount;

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
    backup
        .streamRoles()
        .forEach(
            role ->
                target
                    .findRole(role.name())
                    .ifPresent(existing -> newIds.put(role.id(), existing.id())));
  }

  /** Adds every object. An existing role keeps its password and attributes. */
  public void addDatabase() {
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
        .forEach((name, value) -> addEdit(new ObjectEdit.SetSystemSetting(name, value)));
    addRelations(backup.streamRelations().toList());
  }

  /** Adds {@code relations} with their schemas, their labels and the relations that they read. */
  public void addRelations(List<? extends StoredRelation> relations) {
    relations.forEach(this::addRelation);
    backup.tables().values().stream()
        .filter(table -> newIds.containsKey(table.id()) && table.getConstraints().hasForeignKey())
        .forEach(this::mapForeignKeys);
    List<Map.Entry<String, CatalogState.LabelCommit>> labels =
        backup.labels().entrySet().stream()
            .filter(label -> label.getValue().tableIds().stream().anyMatch(newIds::containsKey))
            .sorted(Comparator.comparingLong(label -> label.getValue().load().startMillis()))
            .toList();
    omittedLabelCount = Math.max(0, labels.size() - MAX_LABEL_COUNT);
    changes.add(
        new Change.RestoreLabels(
            labels.stream()
                .skip(omittedLabelCount)
                .collect(
                    Collectors.toMap(
                        Map.Entry::getKey, label -> label.getValue().mapTables(newIds)))));
  }

  public List<Change> getChanges() {
    return changes;
  }

  public int getOmittedLabelCount() {
    return omittedLabelCount;
  }

  public long getNewId(long backupId) {
    return Objects.requireNonNull(newIds.get(backupId));
  }

  private void addRoles() {
    for (User role : backup.users().values()) {
      if (newIds.putIfAbsent(role.id(), ObjectIds.createId()) == null) {
        changes.add(new Change.PutUser(role.copyWithId(getNewId(role.id())), false));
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
    if (newIds.putIfAbsent(schema.id(), existingId.orElseGet(ObjectIds::createId)) == null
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
                .mapKeys(key -> key.mapReferencedTable(id -> newIds.getOrDefault(id, id)))));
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
