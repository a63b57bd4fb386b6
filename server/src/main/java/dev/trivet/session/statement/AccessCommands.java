package dev.trivet.session.statement;

import dev.trivet.catalog.Acl;
import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Schema;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.session.result.Result;
import dev.trivet.sql.ast.AccessCommand;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Creates and drops schemas, and dispatches the statements about owners and privileges. */
record AccessCommands(StatementContext context) {
  Result executeCommand(AccessCommand command) {
    OwnerCommands owners = new OwnerCommands(context);
    return switch (command) {
      case AccessCommand.CreateSchema create -> createSchema(create);
      case AccessCommand.DropSchema drop -> dropSchemas(drop);
      case AccessCommand.SetSchemaOwner alter -> owners.setSchemaOwner(alter);
      case AccessCommand.ReassignOwned reassign -> owners.reassignOwned(reassign);
      case AccessCommand.DropOwned drop -> owners.dropOwned(drop);
      case AccessCommand.GrantPrivileges grant -> new PrivilegeGrant(context, grant).applyGrant();
      case AccessCommand.GrantRoles grant -> new UserCommands(context).grantRoles(grant);
    };
  }

  /** Drops the relations {@code keys}, and then the schemas. */
  void dropObjects(
      Transaction transaction, List<String> keys, List<String> schemaNames, boolean cascade) {
    Set<String> allKeys = new LinkedHashSet<>(keys);
    for (String name : schemaNames) {
      for (String key : context.getState().listRelations(name)) {
        if (allKeys.add(key) && !cascade) {
          throw new TrivetException(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              "cannot drop schema \"%s\" because it contains \"%s\": use CASCADE"
                  .formatted(name, key));
        }
      }
    }
    new SchemaCommands(context).dropRelations(transaction, List.copyOf(allKeys), cascade);
    schemaNames.forEach(context.getAccessChanges()::dropSchema);
  }

  private Result createSchema(AccessCommand.CreateSchema create) {
    Transaction _ = context.beginWrite("CREATE SCHEMA");
    context.requirePrivilege(CatalogObject.DATABASE, Privilege.CREATE);
    String owner = new OwnerCommands(context).resolveOwnRole(create.owner());
    String name = Objects.requireNonNullElse(create.name(), owner);
    if (name.startsWith("pg_")) {
      throw new TrivetException(
          SqlState.RESERVED_NAME,
          "unacceptable schema name \"" + name + "\": the prefix \"pg_\" is reserved");
    }
    String message = "schema \"" + name + "\" already exists";
    if (!context.getNames().hasSchema(name)) {
      context
          .getAccessChanges()
          .createSchema(
              name, new Schema(Acl.createDefault(owner, CatalogObject.Kind.SCHEMA), null));
    } else if (create.ifNotExists()) {
      context.getSession().client().sendNotice(message + ", skipping");
    } else {
      throw new TrivetException(SqlState.DUPLICATE_SCHEMA, message);
    }
    return Result.ofTag("CREATE SCHEMA");
  }

  private Result dropSchemas(AccessCommand.DropSchema drop) {
    Transaction transaction = context.beginWrite("DROP SCHEMA");
    List<String> names = new ArrayList<>();
    for (String name : drop.names()) {
      if (drop.ifExists() && !context.getNames().hasSchema(name)) {
        context
            .getSession()
            .client()
            .sendNotice("schema \"" + name + "\" does not exist, skipping");
      } else {
        context.requireOwner(context.getNames().resolveSchema(name));
        names.add(name);
      }
    }
    dropObjects(transaction, List.of(), names, drop.cascade());
    return Result.ofTag("DROP SCHEMA");
  }
}
