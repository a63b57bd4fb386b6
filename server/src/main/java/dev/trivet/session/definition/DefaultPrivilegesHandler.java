package dev.trivet.session.definition;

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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** ALTER DEFAULT PRIVILEGES. */
public record DefaultPrivilegesHandler(Statement.AlterDefaultPrivileges alter)
    implements DefinitionHandler {
  /** An edit, and the default privileges that it creates with their index, without the grants. */
  private static final long BYTES_PER_SCOPE = 500;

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
    List<ObjectEdit> scopeEdits = new ArrayList<>();
    for (RoleName owner : owners) {
      long ownerId = context.resolveRole(owner, Privilege.MEMBER).id();
      Map<Privilege, Long> grantorIds =
          edits.listPrivileges(alter.kind()).stream()
              .collect(Collectors.toMap(privilege -> privilege, _ -> ownerId));
      for (long schemaId : schemaIds) {
        context.reserveStagedBytes(BYTES_PER_SCOPE);
        scopeEdits.add(
            new ObjectEdit.EditDefaultAcl(
                new DefaultAcl.Scope(ownerId, schemaId, alter.kind()),
                edits.createEdit(grantorIds)));
      }
    }
    transaction.getObjectChanges().editObjects(scopeEdits);
  }
}
