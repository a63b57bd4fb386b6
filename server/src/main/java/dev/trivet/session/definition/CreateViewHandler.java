package dev.trivet.session.definition;

import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.ObjectKind;
import dev.trivet.catalog.ObjectProperties;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.View;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.Binder;
import dev.trivet.sql.binder.BoundQuery;
import dev.trivet.sql.binder.NameResolver;
import dev.trivet.sql.binder.Parameters;
import dev.trivet.sql.binder.TableDefinitions;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** CREATE VIEW. The privileges of its query are checked whenever the view is read. */
public record CreateViewHandler(Statement.CreateView create) implements DefinitionHandler {
  @Override
  public String getTag() {
    return "CREATE VIEW";
  }

  @Override
  public void stageChanges(DefinitionContext context, Transaction transaction) {
    BoundQuery query =
        new Binder(context.getSnapshot(), context, Parameters.NONE)
            .forDescription()
            .bindQuery(create.query());
    ObjectProperties properties =
        new RelationChanges(context, transaction)
            .prepareCreation(create.view(), false)
            .orElseThrow();
    List<String> columnNames =
        TableDefinitions.applyColumnNames(create.view(), create.columnNames(), query);
    StoredRelation existing = context.getResolver().findRelation(create.view()).orElse(null);
    long id = ObjectIds.createId();
    if (create.orReplace() && existing != null) {
      context.getAccess().checkPrivilege(existing, Privilege.OWN);
      new ViewReplacement(context, (View) NameResolver.requireKind(existing, ObjectKind.VIEW))
          .prepareReplacement(transaction, columnNames, query.declaredTypes());
      id = existing.id();
    }
    List<StoredRelation> inputs =
        query.relationIds().stream()
            .flatMap(inputId -> context.getSnapshot().getState().findRelation(inputId).stream())
            .sorted(Comparator.comparing(StoredRelation::name))
            .toList();
    transaction
        .getObjectChanges()
        .createView(
            new View(
                id,
                existing == null ? Identifiers.truncateName(create.view().name()) : existing.name(),
                properties,
                create.queryText(),
                columnNames,
                inputs.stream().map(StoredRelation::name).toList(),
                inputs.stream().map(StoredRelation::id).toList(),
                context.getTimeZone().getId(),
                Map.of()),
            create.orReplace());
  }
}
