package dev.trivet.session;

import static dev.trivet.session.SettingDefinitions.DEFAULT_ISOLATION;
import static dev.trivet.session.SettingDefinitions.DEFAULT_READ_ONLY;
import static dev.trivet.session.SettingDefinitions.ISOLATION;
import static dev.trivet.session.SettingDefinitions.READ_ONLY;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.sql.ast.Statement;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The statements that control a session's transaction, settings and named objects. */
record SessionCommands(SessionState session) {
  private static final String SHOW_ALL = "all";

  static List<ResultColumn> getShowColumns(Statement.Show show) {
    Stream<String> names =
        show.name().equals(SHOW_ALL)
            ? Stream.of("name", "setting")
            : Stream.of(SettingDefinitions.getSetting(show.name()).name());
    return names.map(name -> ResultColumn.of(name, DataType.TEXT)).toList();
  }

  Result execute(Statement statement) {
    TransactionState transaction = session.transaction();
    return switch (statement) {
      case Statement.Begin begin -> runCommand("BEGIN", () -> beginBlock(begin.modes()));
      case Statement.Commit _ when transaction.getStatus() == TransactionStatus.FAILED ->
          runCommand("ROLLBACK", transaction::rollbackForCommit);
      case Statement.Commit _ -> endBlock(true);
      case Statement.Rollback _ -> endBlock(false);
      case Statement.Savepoint(String name) ->
          runCommand("SAVEPOINT", () -> transaction.createSavepoint(name));
      case Statement.ReleaseSavepoint(String name) ->
          runCommand("RELEASE", () -> transaction.releaseSavepoint(name));
      case Statement.RollbackToSavepoint(String name) ->
          runCommand("ROLLBACK", () -> transaction.rollbackToSavepoint(name));
      case Statement.SetTransaction set ->
          runCommand("SET", () -> setModes(set.modes(), set.sessionDefault()));
      case Statement.SetSetting set ->
          runCommand(
              set.isReset() ? "RESET" : "SET",
              () -> setValue(SettingDefinitions.getSetting(set.name()), set.value(), set.local()));
      case Statement.ResetAll _ -> runCommand("RESET", session.settings()::resetAll);
      case Statement.Show show -> showSettings(show);
      case Statement.Discard(String target) ->
          runCommand("DISCARD " + target, () -> discardState(target));
      case Statement.Deallocate deallocate -> deallocateStatements(deallocate.name());
      case Statement.CloseCursor close -> closeCursors(close.name());
      case Statement.Unlisten _ -> Result.ofTag("UNLISTEN");
      default -> throw new IllegalArgumentException("not a session command: " + statement);
    };
  }

  /** Warns of a statement whose effect ends with its implicit transaction. */
  void warnOutsideBlock(Statement statement) {
    String command =
        switch (statement) {
          case Statement.SetSetting set when set.local() -> "SET LOCAL";
          case Statement.SetTransaction set when !set.sessionDefault() -> "SET TRANSACTION";
          default -> null;
        };
    if (command != null && session.transaction().getStatus() == TransactionStatus.IDLE) {
      session
          .client()
          .sendWarning(
              SqlState.NO_ACTIVE_SQL_TRANSACTION,
              command + " can only be used in transaction blocks");
    }
  }

  private static Result runCommand(String tag, Runnable command) {
    command.run();
    return Result.ofTag(tag);
  }

  private void beginBlock(Statement.TransactionModes modes) {
    if (session.transaction().getStatus() != TransactionStatus.IDLE) {
      session
          .client()
          .sendWarning(
              SqlState.ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress");
    }
    setModes(modes, false);
    session.transaction().beginBlock();
  }

  private Result endBlock(boolean commit) {
    if (session.transaction().getStatus() == TransactionStatus.IDLE) {
      session
          .client()
          .sendWarning(SqlState.NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
    }
    return commit
        ? runCommand("COMMIT", session.transaction()::commit)
        : runCommand("ROLLBACK", session.transaction()::rollback);
  }

  private void setModes(Statement.TransactionModes modes, boolean sessionDefault) {
    if ("serializable".equals(modes.isolationLevel())) {
      throw new TrivetException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "isolation level SERIALIZABLE is not supported: use REPEATABLE READ");
    }
    if (modes.isolationLevel() != null) {
      setValue(sessionDefault ? DEFAULT_ISOLATION : ISOLATION, modes.isolationLevel(), false);
    }
    if (modes.readOnly() != null) {
      setValue(sessionDefault ? DEFAULT_READ_ONLY : READ_ONLY, modes.readOnly().toString(), false);
    }
  }

  private void setValue(Setting setting, @Nullable String value, boolean local) {
    if (TransactionState.isCharacteristic(setting)) {
      session.transaction().setCharacteristic(setting, value);
    } else {
      session.settings().setValue(setting, value, local);
    }
    if (setting.equals(SettingDefinitions.LOAD_LABEL) && value != null) {
      session.labelGuard().renewLabel(value);
    }
  }

  private Result showSettings(Statement.Show show) {
    List<List<String>> rows =
        show.name().equals(SHOW_ALL)
            ? session.settings().getValues(_ -> true).entrySet().stream()
                .map(entry -> List.of(entry.getKey(), entry.getValue()))
                .toList()
            : List.of(
                List.of(session.settings().getValue(SettingDefinitions.getSetting(show.name()))));
    return Result.ofStrings("SHOW", getShowColumns(show), rows);
  }

  /** A session has no cached plans, sequences or temporary tables, so only ALL has an effect. */
  private void discardState(String target) {
    if (!target.equals("ALL")) {
      return;
    }
    if (session.transaction().getStatus() != TransactionStatus.IDLE) {
      throw new TrivetException(
          SqlState.ACTIVE_SQL_TRANSACTION, "DISCARD ALL cannot run inside a transaction block");
    }
    session.settings().resetAll();
    session.objects().closeStatements();
    session.objects().closePortals();
  }

  private Result deallocateStatements(@Nullable String name) {
    if (name == null) {
      return runCommand("DEALLOCATE ALL", session.objects()::closeStatements);
    }
    session.objects().getStatement(name);
    return runCommand("DEALLOCATE", () -> session.objects().closeStatement(name));
  }

  private Result closeCursors(@Nullable String name) {
    if (name == null) {
      return runCommand("CLOSE CURSOR ALL", session.objects()::closePortals);
    }
    session.objects().getPortal(name);
    return runCommand("CLOSE CURSOR", () -> session.objects().closePortal(name));
  }
}
