package dev.trivet.session.statement;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.session.NamedObjects;
import dev.trivet.session.SessionState;
import dev.trivet.session.StatementContext;
import dev.trivet.session.TransactionStatus;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.session.setting.SettingChanges;
import dev.trivet.session.setting.SettingDefinitions;
import dev.trivet.sql.ast.Statement;
import org.jspecify.annotations.Nullable;

/** The handlers of the statements that change or discard a session's settings and named objects. */
final class SessionHandlers {
  private SessionHandlers() {}

  /** SET, and RESET of one setting. */
  record SetSetting(Statement.SetSetting set) implements StatementHandler {
    @Override
    public Result execute(StatementContext context, QueryRecord record) {
      new SettingChanges(context.getSession()).applyAssignment(set);
      return Result.ofTag(set.isReset() ? "RESET" : "SET");
    }
  }

  /** RESET ALL. */
  record ResetAll() implements StatementHandler {
    @Override
    public Result execute(StatementContext context, QueryRecord record) {
      context.getSession().settings().resetAll();
      return Result.ofTag("RESET");
    }
  }

  /** DISCARD. A session has no cached plans or sequences. */
  record Discard(String target) implements StatementHandler {
    @Override
    public Result execute(StatementContext context, QueryRecord record) {
      SessionState session = context.getSession();
      if (target.equals("ALL")) {
        if (session.transaction().getStatus() != TransactionStatus.IDLE) {
          throw new TrivetException(
              SqlState.ACTIVE_SQL_TRANSACTION, "DISCARD ALL cannot run inside a transaction block");
        }
        new SettingChanges(session).setValue(SettingDefinitions.ROLE, null, false);
        session.settings().resetAll();
        session.objects().closeStatements();
        session.objects().closePortals();
      }
      if (target.equals("ALL") || target.equals("TEMP")) {
        session
            .temporarySchema()
            .discardRelations(context, session.transaction()::beginTemporaryWrite);
      }
      return Result.ofTag("DISCARD " + target);
    }
  }

  /** DEALLOCATE. A null {@code name} means ALL. */
  record Deallocate(@Nullable String name) implements StatementHandler {
    @Override
    public Result execute(StatementContext context, QueryRecord record) {
      NamedObjects objects = context.getSession().objects();
      if (name == null) {
        objects.closeStatements();
        return Result.ofTag("DEALLOCATE ALL");
      }
      objects.getStatement(name);
      objects.closeStatement(name);
      return Result.ofTag("DEALLOCATE");
    }
  }

  /** CLOSE. A null {@code name} means ALL. */
  record CloseCursor(@Nullable String name) implements StatementHandler {
    @Override
    public Result execute(StatementContext context, QueryRecord record) {
      NamedObjects objects = context.getSession().objects();
      if (name == null) {
        objects.closePortals();
        return Result.ofTag("CLOSE CURSOR ALL");
      }
      objects.getPortal(name);
      objects.closePortal(name);
      return Result.ofTag("CLOSE CURSOR");
    }
  }

  /** UNLISTEN. There is never a listener. */
  record Unlisten() implements StatementHandler {
    @Override
    public Result execute(StatementContext context, QueryRecord record) {
      return Result.ofTag("UNLISTEN");
    }
  }
}
