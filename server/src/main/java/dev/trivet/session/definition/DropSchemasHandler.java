package dev.trivet.session.definition;

import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Schema;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.ast.Statement;
import java.util.ArrayList;
import java.util.List;

/** DROP SCHEMA. As in PostgreSQL, CASCADE drops the relations of other owners too. */
public record DropSchemasHandler(Statement.DropSchemas drop) implements DefinitionHandler {
  @Override
  public String getTag() {
    return "DROP SCHEMA";
  }

  @Override
  public void stageChanges(DefinitionContext context, Transaction transaction) {
    List<Schema> schemas = new ArrayList<>();
    for (String name : drop.names()) {
      if (drop.ifExists() && !context.getSnapshot().getState().database().hasSchema(name)) {
        context.sendNotice("schema \"" + name + "\" does not exist, skipping");
      } else {
        schemas.add(context.getResolver().getSchema(name));
        context.getAccess().checkPrivilege(schemas.getLast(), Privilege.OWN);
      }
    }
    new RelationChanges(context, transaction).dropObjects(schemas, List.of(), drop.cascade());
  }
}
