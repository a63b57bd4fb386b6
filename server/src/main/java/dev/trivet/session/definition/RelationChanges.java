package dev.trivet.session.definition;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.ObjectProperties;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.TableDefinition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** The steps that the statements which create, alter and drop relations have in common. */
public record RelationChanges(DefinitionContext context, Transaction transaction) {
  /**
   * Returns the schema of the new relation {@code name}, if the role may create it. Returns
   * nothing, and tells the client, if IF NOT EXISTS applies.
   */
  public Optional<Schema> prepareCreation(QualifiedName name, boolean ifNotExists) {
    Schema schema = context.getResolver().findCreationSchema(name).orElse(null);
    if (schema == null) {
      context.getAccess().checkPrivilege(getState().database(), Privilege.TEMPORARY);
      schema = context.getTemporarySchema().prepareSchema(getState(), transaction);
    } else {
      context.getAccess().checkPrivilege(schema, Privilege.CREATE);
    }
    Optional<StoredRelation> existing = context.getResolver().findInSchema(schema, name.name());
    if (ifNotExists && existing.isPresent()) {
      context.sendNotice("relation \"" + existing.get().name() + "\" already exists, skipping");
      return Optional.empty();
    }
    return Optional.of(schema);
  }

  public Table createTable(
      Schema schema, TableDefinition definition, Statement.CommitAction commitAction) {
    Table table =
        transaction.createTable(definition.name(), definition.layout(), createProperties(schema));
    context.getTemporarySchema().setCommitAction(table, commitAction);
    return table;
  }

  ObjectProperties createProperties(Schema schema) {
    long ownerId = context.getAccess().getRole().id();
    return context
        .getAccess()
        .createProperties(database -> database.createRelationProperties(schema.id(), ownerId));
  }

  /**
   * Returns nothing, and tells the client, if IF EXISTS applies. {@code noun} is for the message.
   */
  public Optional<StoredRelation> findExisting(QualifiedName name, boolean ifExists, String noun) {
    Optional<StoredRelation> relation = context.getResolver().findRelation(name);
    if (relation.isEmpty()) {
      String truncatedName = Identifiers.truncateName(name.name());
      String message = "%s \"%s\" does not exist".formatted(noun, truncatedName);
      if (!ifExists) {
        context.getResolver().checkSchemaExists(name);
        throw new TrivetException(SqlState.UNDEFINED_TABLE, message);
      }
      context
          .getResolver()
          .listSchemas(name)
          .forEach(schema -> transaction.requireReadRelation(schema.id(), truncatedName));
      context.sendNotice(message + ", skipping");
    }
    return relation;
  }

  /** Needs no {@code cascade} for the dependencies among {@code relations}. */
  void dropRelations(List<StoredRelation> relations, boolean cascade) {
    Set<Long> droppedIds = relations.stream().map(StoredRelation::id).collect(Collectors.toSet());
    if (!cascade) {
      ConstraintEditor.checkUnreferenced(
          context,
          "a referenced table",
          (referrer, reference) ->
              droppedIds.contains(reference.tableId()) && !droppedIds.contains(referrer.id()));
    }
    Set<Long> visitedIds = new HashSet<>();
    List<StoredRelation> ordered = new ArrayList<>();
    relations.forEach(relation -> addAfterDependents(relation, visitedIds, ordered));
    ordered.removeIf(relation -> !droppedIds.contains(relation.id()));
    transaction.getObjectChanges().dropRelations(ordered, cascade);
  }

  /** Drops {@code relations} and {@code schemas}, whose other relations need {@code cascade}. */
  void dropObjects(List<Schema> schemas, List<StoredRelation> relations, boolean cascade) {
    Set<Long> namedIds = relations.stream().map(StoredRelation::id).collect(Collectors.toSet());
    List<StoredRelation> dropped = new ArrayList<>(relations);
    for (Schema schema : schemas) {
      for (StoredRelation member : getState().listRelations(schema.id())) {
        if (!cascade && !namedIds.contains(member.id())) {
          throw new TrivetException(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              "cannot drop schema \"%s\" because it contains %s: use CASCADE to drop that too"
                  .formatted(schema.name(), member.formatName()));
        }
        dropped.add(member);
      }
    }
    dropRelations(dropped, cascade);
    transaction.getObjectChanges().dropSchemas(schemas);
  }

  private void addAfterDependents(
      StoredRelation relation, Set<Long> visitedIds, List<StoredRelation> ordered) {
    if (visitedIds.add(relation.id())) {
      getState()
          .findDependents(relation.id())
          .forEach(
              view -> addAfterDependents(getState().getDefinedRelation(view), visitedIds, ordered));
      ordered.add(relation);
    }
  }

  private CatalogState getState() {
    return context.getSnapshot().getState();
  }
}
