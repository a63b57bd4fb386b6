package dev.trivet.session.definition;

import dev.trivet.catalog.AclEdit;
import dev.trivet.catalog.DefaultAcl;
import dev.trivet.catalog.ObjectEdit;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.ObjectKind;
import dev.trivet.catalog.Privilege;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.ast.RoleName;
import dev.trivet.sql.ast.Statement;
import java.util.List;
import java.util.stream.Collectors;

/** ALTER DEFAULT PRIVILEGES. */
public record DefaultPrivilegesHandler(Statement.AlterDefaultPrivileges alter)
    implements DefinitionHandler {
  @Override
  public String getTag() {
    return "ALTER DEFAULT PRIVILEGES";
  }

  @Override
  public void stageChanges(DefinitionContext context, Transaction transaction) {
    if (alter.kind() == ObjectKind.SCHEMA && !alter.schemas().isEmpty()) {
      throw new TrivetException(
          SqlState.INVALID_GRANT_OPERATION,
          "cannot use IN SCHEMA with a GRANT or REVOKE ON SCHEMAS");
    }
    PrivilegeEdits edits = PrivilegeEdits.resolveGrantees(alter.change(), context);
    List<Long> schemaIds =
        alter.schemas().isEmpty()
            ? List.of(ObjectIds.NONE)
            : alter.schemas().stream()
                .map(name -> context.getResolver().getSchema(name).id())
                .distinct()
                .toList();
    List<RoleName> owners =
        alter.owners().isEmpty() ? List.of(new RoleName.CurrentUser()) : alter.owners();
    for (RoleName owner : owners) {
      long ownerId = context.resolveRole(owner, Privilege.MEMBER).id();
      AclEdit edit =
          edits.createEdit(
              edits.listPrivileges(alter.kind()).stream()
                  .collect(Collectors.toMap(privilege -> privilege, _ -> ownerId)));
      transaction
          .getObjectChanges()
          .editObjects(
              schemaIds.stream()
                  .map(
                      schemaId ->
                          new ObjectEdit.EditDefaultAcl(
                              new DefaultAcl.Scope(ownerId, schemaId, alter.kind()), edit))
                  .toList());
    }
  }
}
