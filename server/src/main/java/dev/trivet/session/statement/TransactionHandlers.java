package dev.trivet.session.statement;

import dev.trivet.columnar.SqlState;
import dev.trivet.session.StatementContext;
import dev.trivet.session.TransactionState;
import dev.trivet.session.TransactionStatus;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.session.setting.SettingChanges;
import dev.trivet.sql.ast.Statement;

/** The handlers of the statements that control a transaction. */
final class TransactionHandlers {
  private TransactionHandlers() {}

  /** BEGIN and START TRANSACTION. */
  record Begin(Statement.TransactionModes modes) implements StatementHandler {
    @Override
    public Result execute(StatementContext context, QueryRecord record) {
      if (context.getSession().transaction().getStatus() != TransactionStatus.IDLE) {
        context.sendWarning(
            SqlState.ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress");
      }
      new SettingChanges(context.getSession()).setModes(modes, false);
      context.getSession().transaction().beginBlock();
      return Result.ofTag("BEGIN");
    }
  }

  /** COMMIT. It finishes an open load itself, so that a failure ends the transaction. */
  record Commit() implements StatementHandler {
    @Override
    public Result execute(StatementContext context, QueryRecord record) {
      TransactionState transaction = context.getSession().transaction();
      if (transaction.getStatus() == TransactionStatus.FAILED) {
        transaction.rollbackForCommit();
        return Result.ofTag("ROLLBACK");
      }
      warnOutsideBlock(context);
      transaction.commit();
      return Result.ofTag("COMMIT");
    }

    @Override
    public boolean needsFinishedLoads() {
      return false;
    }
  }

  /** ROLLBACK. */
  record Rollback() implements StatementHandler {
    @Override
    public Result execute(StatementContext context, QueryRecord record) {
      warnOutsideBlock(context);
      context.getSession().transaction().rollback();
      return Result.ofTag("ROLLBACK");
    }

    @Override
    public boolean needsFinishedLoads() {
      return false;
    }
  }

  /** SAVEPOINT. */
  record Savepoint(String name) implements StatementHandler {
    @Override
    public Result execute(StatementContext context, QueryRecord record) {
      context.getSession().transaction().createSavepoint(name);
      return Result.ofTag("SAVEPOINT");
    }
  }

  /** RELEASE SAVEPOINT. */
  record ReleaseSavepoint(String name) implements StatementHandler {
    @Override
    public Result execute(StatementContext context, QueryRecord record) {
      context.getSession().transaction().releaseSavepoint(name);
      return Result.ofTag("RELEASE");
    }
  }

  /** ROLLBACK TO SAVEPOINT. */
  record RollbackToSavepoint(String name) implements StatementHandler {
    @Override
    public Result execute(StatementContext context, QueryRecord record) {
      context.getSession().transaction().rollbackToSavepoint(name);
      return Result.ofTag("ROLLBACK");
    }

    @Override
    public boolean needsFinishedLoads() {
      return false;
    }
  }

  /** SET TRANSACTION and SET SESSION CHARACTERISTICS. */
  record SetModes(Statement.SetTransaction set) implements StatementHandler {
    @Override
    public Result execute(StatementContext context, QueryRecord record) {
      new SettingChanges(context.getSession()).setModes(set.modes(), set.sessionDefault());
      return Result.ofTag("SET");
    }
  }

  private static void warnOutsideBlock(StatementContext context) {
    if (context.getSession().transaction().getStatus() == TransactionStatus.IDLE) {
      context.sendWarning(
          SqlState.NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
    }
  }
}
