package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.Constraint;
import dev.trivet.catalog.LoadRecord;
import dev.trivet.catalog.NameLookup;
import dev.trivet.catalog.Precondition;
import dev.trivet.catalog.PrivilegeUses;
import dev.trivet.catalog.RelationKeys;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.TableConstraints;
import dev.trivet.catalog.User;
import dev.trivet.catalog.View;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a transaction has seen of other transactions' commits, and which of that its changes rely
 * on. Each {@code require} method adds a {@link Precondition} as of the current statement. The name
 * of a relation is its {@link StoredRelation#getKey key}.
 */
final class ReadSet {
  private final Set<Precondition> preconditions = new LinkedHashSet<>();

  /** By relation id, which a rename keeps. */
  private final Map<Long, Long> firstReadVersions = new HashMap<>();

  /** By table id, the definition that this transaction's first query or LIKE of it saw. */
  private final Map<Long, Precondition> firstReadDefinitions = new HashMap<>();

  /** What each committed name denoted when this transaction first queried that relation. */
  private final Map<String, Precondition> firstReadRelations = new HashMap<>();

  /** The same for the names of the schemas of those relations. */
  private final Map<String, Precondition> firstReadSchemas = new HashMap<>();

  private final ResolvedNames resolvedNames = new ResolvedNames();

  private final PrivilegeUses privilegeUses = new PrivilegeUses();

  private final CopiedColumns copiedColumns = new CopiedColumns();
  private final ShiftedColumns shiftedColumns = new ShiftedColumns();

  private boolean includesConcurrentRows;
  private CatalogState statementState = CatalogState.EMPTY;

  void beginStatement(CatalogState committedState) {
    statementState = committedState;
    copiedColumns.beginStatement(committedState);
    shiftedColumns.beginStatement(committedState);
  }

  void recordTableCreation() {
    copiedColumns.recordTableCreation();
    shiftedColumns.recordTableCreation();
  }

  void recordRowChange() {
    shiftedColumns.recordLoad();
  }

  void recordRefresh() {
    shiftedColumns.recordRefresh();
  }

  CatalogState getStatementState() {
    return statementState;
  }

  boolean hasStatement() {
    return statementState.version() > 0;
  }

  /**
   * Returns nothing for a table that this transaction has created, which no other can change, or
   * has undropped, which {@link Precondition.SameDrop} covers.
   */
  Optional<Table> findTable(long tableId) {
    return statementState.tables().values().stream()
        .filter(table -> table.id() == tableId)
        .findAny();
  }

  /** Returns the key of a relation before this transaction's changes. */
  Optional<String> findCommittedKey(long relationId) {
    return statementState.findRelation(relationId).map(StoredRelation::getKey);
  }

  void addPrecondition(Precondition precondition) {
    if (preconditions.add(precondition)
        && precondition instanceof Precondition.RetainedPrivilege privilege) {
      privilegeUses.recordUse(privilege, statementState);
    }
  }

  /** Also requires the definition of the first query, whose rows the change may store again. */
  Optional<Precondition> requireDefinition(long tableId) {
    Optional<Precondition> precondition = findTable(tableId).map(Precondition.SameDefinition::of);
    precondition.ifPresent(preconditions::add);
    Optional.ofNullable(firstReadDefinitions.get(tableId)).ifPresent(preconditions::add);
    findCommittedKey(tableId).ifPresent(this::requireSchemaName);
    return precondition;
  }

  /** Throws if a written table was altered, so that an open load gets no rows of another layout. */
  void checkDefinitions(CatalogState committedState) {
    preconditions.stream()
        .filter(Precondition.SameDefinition.class::isInstance)
        .forEach(precondition -> precondition.checkState(committedState));
  }

  /**
   * Records a query of {@code relationIds}, and through views of their tables. The views are those
   * of {@code visibleState}, which has this transaction's changes.
   */
  void recordReads(Collection<Long> relationIds, CatalogState visibleState) {
    // FOR SYSTEM_TIME AS OF also reads dropped tables, which visibleState lacks.
    for (long relationId : relationIds) {
      shiftedColumns.recordRead(relationId, copiedColumns.collectNames(relationId));
      copiedColumns.recordRead(relationId);
      firstReadVersions.putIfAbsent(relationId, statementState.version());
      resolvedNames.confirmLookups(relationId);
      Optional.ofNullable(statementState.retention().getHistory(relationId).dropped())
          .ifPresent(dropped -> recordRelation(dropped.table().getKey()));
    }
    for (StoredRelation source : collectSources(relationIds, visibleState)) {
      firstReadVersions.putIfAbsent(source.id(), statementState.version());
      recordDefinitionRead(source.id());
    }
  }

  /** Records that a new view gets columns of the relation, which a later copy may have too. */
  void recordColumnRead(long relationId) {
    copiedColumns.recordRead(relationId);
  }

  /** Records a LIKE of the table, which reads none of its rows. */
  void recordDefinitionCopy(long tableId) {
    copiedColumns.recordRead(tableId);
    recordDefinitionRead(tableId);
  }

  /** Records the committed name and definition of a relation, but not the version of its rows. */
  private void recordDefinitionRead(long relationId) {
    statementState
        .findRelation(relationId)
        .ifPresent(
            committed -> {
              recordRelation(committed.getKey());
              resolvedNames.recordRead(committed, statementState);
              if (committed instanceof Table table) {
                firstReadDefinitions.putIfAbsent(table.id(), Precondition.SameDefinition.of(table));
              }
            });
  }

  void recordLookup(NameLookup lookup) {
    resolvedNames.recordLookup(lookup, statementState);
    copiedColumns.recordLookup(lookup);
  }

  /** Requires that a table to load has not replaced one from which its new rows may derive. */
  void requireLoadTarget(long tableId) {
    copiedColumns.checkColumns(tableId);
    shiftedColumns.recordLoad();
    findCommittedKey(tableId).map(firstReadRelations::get).ifPresent(preconditions::add);
  }

  boolean readsOnlyCommittedRows(Collection<Long> relationIds, CatalogState visibleState) {
    return collectSources(relationIds, visibleState).stream()
        .noneMatch(
            source ->
                source instanceof Table table && table.rowsVersion() > statementState.version());
  }

  private void recordRelation(String name) {
    firstReadRelations.putIfAbsent(name, Precondition.KnownRelation.of(statementState, name));
    findSchema(name)
        .ifPresent(
            schema ->
                firstReadSchemas.putIfAbsent(
                    schema.name(), new Precondition.SameSchema(schema.name(), schema.id())));
  }

  private Optional<Schema> findSchema(String relationKey) {
    return statementState.database().findSchema(RelationKeys.getSchemaId(relationKey));
  }

  /**
   * Requires that no other transaction has given {@code name} another meaning since it was read.
   */
  void requireReadRelation(String name) {
    resolvedNames.checkNotRedirected(name);
    Optional.ofNullable(firstReadRelations.get(name)).ifPresent(preconditions::add);
    findSchema(name).map(Schema::name).ifPresent(this::requireReadSchema);
    requireSchemaName(name);
  }

  /** Requires that {@code schemaName}, if a relation was read there, denotes the same schema. */
  void requireReadSchema(String schemaName) {
    Optional.ofNullable(firstReadSchemas.get(schemaName)).ifPresent(preconditions::add);
  }

  /** Requires that each name that was read in the schema still denotes the same relation. */
  void requireReadRelations(long schemaId) {
    firstReadRelations.forEach(
        (key, precondition) -> {
          if (RelationKeys.getSchemaId(key) == schemaId) {
            preconditions.add(precondition);
          }
        });
  }

  /**
   * Requires the rows and columns as of the first query of the table: a later query may copy none
   * of them.
   */
  void requireRows(long tableId) {
    long version = firstReadVersions.getOrDefault(tableId, statementState.version());
    findCommittedKey(tableId)
        .ifPresent(
            name -> {
              requireDefinition(tableId);
              requireReadRelation(name);
              preconditions.add(new Precondition.SameRows(name, version));
            });
  }

  /**
   * Requires that the schema of {@code relationKey} keeps its name, which a copy of the schema
   * could take. Every requirement of a relation or of its name includes this one.
   */
  void requireSchemaName(String relationKey) {
    findSchema(relationKey)
        .filter(schema -> !schema.isTemporary())
        .ifPresent(
            schema -> preconditions.add(new Precondition.SameSchema(schema.name(), schema.id())));
  }

  void includeConcurrentRows(boolean isIncluded) {
    includesConcurrentRows = isIncluded;
  }

  /** Requires that {@code name} denotes the same table, or the same view with the same query. */
  void requireName(String name) {
    preconditions.add(Precondition.KnownRelation.of(statementState, name));
    requireReadRelation(name);
  }

  void requireRelation(String name) {
    requireName(name);
    Table table = statementState.tables().get(name);
    if (table != null) {
      requireDefinition(table.id());
    }
  }

  /** Requires the grants of an object whose name a copy with those grants may take. */
  void requireGrants(long objectId) {
    statementState
        .findObject(objectId)
        .ifPresent(
            object ->
                preconditions.add(
                    new Precondition.UnrevokedGrants(objectId, object.getAcl().grants())));
  }

  /** Covers every view that dropping or replacing the relation would drop or change. */
  void requireRelationAndDependents(String name) {
    requireRelation(name);
    Deque<StoredRelation> pending = new ArrayDeque<>();
    statementState
        .findRelation(RelationKeys.getSchemaId(name), RelationKeys.getName(name))
        .ifPresent(pending::add);
    while (!pending.isEmpty()) {
      long relationId = pending.remove().id();
      List<View> dependents = statementState.findDependents(relationId);
      if (preconditions.add(new Precondition.KnownDependents(relationId, dependents))) {
        pending.addAll(dependents);
      }
    }
  }

  /** Requires that no other transaction adds a foreign key that refers to the table. */
  void requireReferences(long tableId) {
    preconditions.add(Precondition.KnownReferences.of(statementState, tableId));
  }

  /** Requires the tables to which the table's foreign keys refer, unless those are committed. */
  void requireReferencedTables(long tableId, TableConstraints constraints) {
    List<Constraint> committedKeys =
        findTable(tableId).map(table -> table.getConstraints().entries()).orElse(List.of());
    for (Constraint key : constraints.entries()) {
      if (key.reference() != null && !committedKeys.contains(key)) {
        findCommittedKey(key.reference().tableId()).ifPresent(this::requireRelation);
      }
    }
  }

  void requireUser(String name) {
    preconditions.add(new Precondition.SameUser(name, statementState.users().get(name)));
  }

  void requireRights(String userName) {
    User user = Objects.requireNonNull(statementState.users().get(userName));
    preconditions.add(
        new Precondition.RetainedRights(userName, user.id(), user.superuser(), user.readOnly()));
  }

  void requireLabel(LoadRecord load) {
    if (load.label() != null) {
      preconditions.add(
          new Precondition.LabelOfTable(load.label(), load.tableId(), load.tableName()));
    }
  }

  Change createChange() {
    return new Change.Require(streamPreconditions().toList());
  }

  /** Returns the preconditions in the form that the log stores. */
  Change createStoredChange(CatalogState latest) {
    // A dropped or restricted user loses its privileges too, and the error should name that cause.
    streamPreconditions()
        .filter(Precondition.RetainedRights.class::isInstance)
        .forEach(fact -> fact.checkState(latest));
    privilegeUses.checkDroppedObjects(latest);
    return new Change.Require(
        streamPreconditions()
            .flatMap(fact -> fact.listStoredForms(latest).stream())
            .distinct()
            .toList());
  }

  private Stream<Precondition> streamPreconditions() {
    return preconditions.stream()
        .filter(fact -> !(includesConcurrentRows && fact instanceof Precondition.SameRows));
  }

  private static Collection<StoredRelation> collectSources(
      Collection<Long> relationIds, CatalogState state) {
    Map<Long, StoredRelation> sources = new HashMap<>();
    Deque<StoredRelation> pending = new ArrayDeque<>();
    relationIds.forEach(id -> state.findRelation(id).ifPresent(pending::add));
    while (!pending.isEmpty()) {
      StoredRelation source = pending.remove();
      if (sources.putIfAbsent(source.id(), source) == null && source instanceof View view) {
        view.dependencyIds().forEach(id -> state.findRelation(id).ifPresent(pending::add));
      }
    }
    return sources.values();
  }
}
