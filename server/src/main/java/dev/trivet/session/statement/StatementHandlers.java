package dev.trivet.session.statement;

import dev.trivet.session.definition.AlterOwnerHandler;
import dev.trivet.session.definition.AlterUserHandler;
import dev.trivet.session.definition.CommentHandler;
import dev.trivet.session.definition.CreateSchemaHandler;
import dev.trivet.session.definition.CreateTableHandler;
import dev.trivet.session.definition.CreateUserHandler;
import dev.trivet.session.definition.CreateViewHandler;
import dev.trivet.session.definition.DefaultPrivilegesHandler;
import dev.trivet.session.definition.DefinitionHandler;
import dev.trivet.session.definition.DropOwnedHandler;
import dev.trivet.session.definition.DropRelationsHandler;
import dev.trivet.session.definition.DropSchemasHandler;
import dev.trivet.session.definition.DropUserHandler;
import dev.trivet.session.definition.GrantHandler;
import dev.trivet.session.definition.GrantRoleHandler;
import dev.trivet.session.definition.ReassignOwnedHandler;
import dev.trivet.session.definition.RenameRelationHandler;
import dev.trivet.session.definition.RenameSchemaHandler;
import dev.trivet.session.definition.TruncateHandler;
import dev.trivet.session.definition.UndropTableHandler;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.parser.ParsedStatement;
import java.util.function.Function;

/** Chooses the handler of each statement. The compiler checks that every kind has one. */
record StatementHandlers(StatementExecutor executor, DirectLoads directLoads) {
  StatementHandler createHandler(ParsedStatement parsed) {
    Function<DefinitionHandler, StatementHandler> adapter =
        handler -> new DefinitionStatementHandler(handler, parsed.estimateRetainedBytes());
    return switch (parsed.statement()) {
      case Statement.Select select -> new SelectHandler(select.query());
      case Statement.Explain explain ->
          new ExplainHandler(
              explain,
              createHandler(
                  new ParsedStatement(explain.statement(), parsed.text(), parsed.tokenCount())));
      case Statement.CopyTo copy -> new CopyToHandler(copy);
      case Statement.CopyFrom copy -> new CopyFromHandler(copy);
      case Statement.Insert insert -> new InsertHandler(insert, parsed.text());
      case Statement.Upsert upsert -> new UpsertHandler(upsert);
      case Statement.Merge merge -> new MergeHandler(merge);
      case Statement.ChangeRows change -> new ChangeRowsHandler(change);
      case Statement.CreateTableAs create -> new CreateTableAsHandler(create);
      case Statement.CreateMaterializedView create ->
          new CreateMaterializedViewHandler(create, parsed.estimateRetainedBytes());
      case Statement.RefreshView refresh -> new RefreshViewHandler(refresh);
      case Statement.Analyze analyze -> new AnalyzeHandler(analyze);
      case Statement.Call call -> createCallHandler(call);
      case Statement.CreateTable create -> adapter.apply(new CreateTableHandler(create));
      case Statement.CreateView create -> adapter.apply(new CreateViewHandler(create));
      case Statement.AlterTable alter ->
          new AlterTableHandler(alter, parsed.estimateRetainedBytes());
      case Statement.RenameRelation rename -> adapter.apply(new RenameRelationHandler(rename));
      case Statement.DropRelations drop -> adapter.apply(new DropRelationsHandler(drop));
      case Statement.CreateSchema create -> adapter.apply(new CreateSchemaHandler(create));
      case Statement.RenameSchema rename -> adapter.apply(new RenameSchemaHandler(rename));
      case Statement.DropSchemas drop -> adapter.apply(new DropSchemasHandler(drop));
      case Statement.Truncate truncate -> adapter.apply(new TruncateHandler(truncate));
      case Statement.UndropTable undrop ->
          new UndropStatementHandler(
              new UndropTableHandler(undrop.table()), parsed.estimateRetainedBytes());
      case Statement.AlterSystem alter -> new AlterSystemHandler(alter);
      case Statement.Comment comment -> adapter.apply(new CommentHandler(comment));
      case Statement.CreateUser create -> adapter.apply(new CreateUserHandler(create));
      case Statement.AlterUser alter -> adapter.apply(new AlterUserHandler(alter));
      case Statement.AlterRoleSetting alter -> adapter.apply(new AlterRoleSettingHandler(alter));
      case Statement.DropUser drop -> adapter.apply(new DropUserHandler(drop));
      case Statement.Grant grant -> adapter.apply(new GrantHandler(grant));
      case Statement.GrantRole grant -> adapter.apply(new GrantRoleHandler(grant));
      case Statement.AlterDefaultPrivileges alter ->
          adapter.apply(new DefaultPrivilegesHandler(alter));
      case Statement.AlterOwner alter -> adapter.apply(new AlterOwnerHandler(alter));
      case Statement.ReassignOwned reassign -> adapter.apply(new ReassignOwnedHandler(reassign));
      case Statement.DropOwned drop -> adapter.apply(new DropOwnedHandler(drop));
      case Statement.Prepare prepare -> new PrepareHandler(prepare, parsed, executor);
      case Statement.Execute execute -> new ExecuteHandler(execute, executor);
      case Statement.DeclareCursor declare -> new DeclareCursorHandler(declare, parsed);
      case Statement.Fetch fetch -> new FetchHandler(fetch, executor);
      case Statement.Show show -> new ShowHandler(show.name());
      case Statement.Begin begin -> new TransactionHandlers.Begin(begin.modes());
      case Statement.Commit _ -> new TransactionHandlers.Commit();
      case Statement.Rollback _ -> new TransactionHandlers.Rollback();
      case Statement.Savepoint(String name) -> new TransactionHandlers.Savepoint(name);
      case Statement.ReleaseSavepoint(String name) ->
          new TransactionHandlers.ReleaseSavepoint(name);
      case Statement.RollbackToSavepoint(String name) ->
          new TransactionHandlers.RollbackToSavepoint(name);
      case Statement.SetTransaction set -> new TransactionHandlers.SetModes(set);
      case Statement.SetSetting set -> new SessionHandlers.SetSetting(set);
      case Statement.ResetAll _ -> new SessionHandlers.ResetAll();
      case Statement.Discard discard -> new SessionHandlers.Discard(discard.target());
      case Statement.Deallocate deallocate -> new SessionHandlers.Deallocate(deallocate.name());
      case Statement.CloseCursor close -> new SessionHandlers.CloseCursor(close.name());
      case Statement.Unlisten _ -> new SessionHandlers.Unlisten();
    };
  }

  private StatementHandler createCallHandler(Statement.Call call) {
    if (WithdrawLoadHandler.isCalledBy(call)) {
      return new WithdrawLoadHandler(call);
    }
    if (ReleaseDataHandler.isCalledBy(call)) {
      return new ReleaseDataHandler(call);
    }
    if (BackupHandler.isCalledBy(call)) {
      return new BackupHandler(call);
    }
    if (RestoreHandler.isCalledBy(call)) {
      return new RestoreHandler(call);
    }
    if (ExportHandler.isCalledBy(call)) {
      return new ExportHandler(call);
    }
    if (CancelProcedure.isCalledBy(call)) {
      return new CancelProcedure(call);
    }
    return ClusterProcedures.isDefined(call)
        ? new ClusterProcedures(call)
        : new DirectLoadHandler(call, directLoads);
  }
}
