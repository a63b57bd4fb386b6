package dev.trivet.session.definition;

import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.ObjectKind;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.View;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.Binder;
import dev.trivet.sql.binder.BoundQuery;
import dev.trivet.sql.binder.NameResolver;
import dev.trivet.sql.binder.Parameters;
import dev.trivet.sql.binder.TableDefinitions;
import dev.trivet.sql.binder.ViewText;
import java.util.List;

/** CREATE VIEW. The privileges of its query are checked whenever the view is read. */
public record CreateViewHandler(Statement.CreateView create) implements DefinitionHandler {
  @Override
  public String getTag() {
    return "CREATE VIEW";
  }

  @Override
  public List<QualifiedName> listTargets() {
    return List.of(create.view());
  }

  @Override
  public void stageChanges(DefinitionContext context, Transaction transaction) {
    Binder binder = new Binder(context.getSnapshot(), context, Parameters.NONE).forDescription();
    BoundQuery query = binder.bindQuery(create.query());
    ViewText text = binder.createViewText(create);
    RelationChanges changes = new RelationChanges(context, transaction);
    Schema schema = changes.prepareCreation(qualifyName(text, context), false).orElseThrow();
    List<String> columnNames =
        TableDefinitions.applyColumnNames(create.view(), create.columnNames(), query);
    StoredRelation existing =
        context.getResolver().findInSchema(schema, create.view().name()).orElse(null);
    long id = ObjectIds.createId();
    if (create.orReplace() && existing != null) {
      context.getAccess().checkPrivilege(existing, Privilege.OWN);
      new ViewReplacement(context, (View) NameResolver.requireKind(existing, ObjectKind.VIEW))
          .prepareReplacement(transaction, columnNames, query.declaredTypes());
      id = existing.id();
    }

    transaction
        .getObjectChanges()
        .createView(
            text.createView(
                id,
                existing == null ? Identifiers.truncateName(create.view().name()) : existing.name(),
                changes.createProperties(schema),
                columnNames,
                context.getTimeZone()),
            create.orReplace());
  }

  /** A view that reads a temporary relation is temporary too. */
  private QualifiedName qualifyName(ViewText text, DefinitionContext context) {
    QualifiedName name = create.view();
    if (!text.readsTemporaryRelation(context.getSnapshot().getState())) {
      return name;
    }
    if (name.schema() == null) {
      context.sendNotice("view \"" + name + "\" will be a temporary view");
      return name.withSchema(Schema.TEMPORARY_ALIAS);
    }
    if (context.getResolver().findCreationSchema(name).isPresent()) {
      throw new TrivetException(
          SqlState.INVALID_TABLE_DEFINITION,
          "permanent view \"" + name + "\" cannot read a temporary relation");
    }
    return name;
  }
}
