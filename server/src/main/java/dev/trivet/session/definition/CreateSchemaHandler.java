package dev.trivet.session.definition;

import dev.trivet.catalog.Database;
import dev.trivet.catalog.ObjectEdit;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.User;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.ast.Statement;
import java.util.List;
import java.util.Objects;

/** CREATE SCHEMA. */
public record CreateSchemaHandler(Statement.CreateSchema create) implements DefinitionHandler {
  @Override
  public String getTag() {
    return "CREATE SCHEMA";
  }

  @Override
  public void stageChanges(DefinitionContext context, Transaction transaction) {
    Database database = context.getSnapshot().getState().database();
    User owner = context.resolveRole(create.owner(), Privilege.MEMBER);
    String name = Objects.requireNonNullElse(create.name(), Identifiers.truncateName(owner.name()));
    checkNewName(name, context);
    if (create.ifNotExists() && database.hasSchema(name)) {
      context.sendNotice("schema \"" + name + "\" already exists, skipping");
      return;
    }
    Schema schema =
        new Schema(
            ObjectIds.createId(),
            name,
            context
                .getAccess()
                .createProperties(version -> version.createSchemaProperties(owner.id())),
            null);
    transaction.getObjectChanges().editObjects(List.of(new ObjectEdit.CreateSchema(schema)));
  }

  /** Throws unless the role may give {@code name} to a schema. */
  static void checkNewName(String name, DefinitionContext context) {
    context
        .getAccess()
        .checkPrivilege(context.getSnapshot().getState().database(), Privilege.CREATE);
    if (name.startsWith("pg_")) {
      throw new TrivetException(
          SqlState.RESERVED_NAME, "schema name \"" + name + "\" has the reserved prefix pg_");
    }
  }
}
