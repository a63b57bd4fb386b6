package dev.trivet.session.definition;

import dev.trivet.catalog.StoredRelation;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.NameResolver;
import java.util.List;

/** DROP TABLE and DROP VIEW. As in PostgreSQL, CASCADE drops the views of other owners too. */
public record DropRelationsHandler(Statement.DropRelations drop) implements DefinitionHandler {
  @Override
  public String getTag() {
    return "DROP " + drop.kind().formatTag();
  }

  @Override
  public List<QualifiedName> listTargets() {
    return drop.names();
  }

  @Override
  public void stageChanges(DefinitionContext context, Transaction transaction) {
    RelationChanges changes = new RelationChanges(context, transaction);
    List<StoredRelation> relations =
        drop.names().stream()
            .flatMap(
                name ->
                    changes.findExisting(name, drop.ifExists(), drop.kind().getKeyword()).stream())
            .toList();
    relations.forEach(
        relation -> context.getAccess().checkDrop(NameResolver.requireKind(relation, drop.kind())));
    changes.dropRelations(relations, drop.cascade());
  }
}
