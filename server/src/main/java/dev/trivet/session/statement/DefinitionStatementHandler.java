package dev.trivet.session.statement;

import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.session.StatementContext;
import dev.trivet.session.definition.DefinitionHandler;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;

/** Runs a {@link DefinitionHandler} in the session's transaction. */
record DefinitionStatementHandler(DefinitionHandler definition, long stagedBytes)
    implements StatementHandler {
  @Override
  public Result execute(StatementContext context, QueryRecord record) {
    record.markAudited();
    // It can answer from the catalog alone, without the check of a scan or a commit.
    context.getSnapshot().checkNotBehind();
    String tag = definition.getTag();
    if (definition.changesOnlyRoles()) {
      context.getAccess().checkRoleChange(tag);
    }
    Transaction transaction =
        definition.changesOnlyRoles()
            ? context.beginAuthorizedWrite(tag)
            : context.beginDefinition(tag, definition.listTargets());
    context.getSession().transaction().addStagedBytes(stagedBytes);
    definition.stageChanges(context, transaction);
    return Result.ofTag(tag);
  }

  @Override
  public boolean needsWorkers() {
    return false;
  }
}
