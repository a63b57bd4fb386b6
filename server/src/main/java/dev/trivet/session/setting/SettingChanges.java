package dev.trivet.session.setting;

import static dev.trivet.session.setting.SettingDefinitions.DEFAULT_ISOLATION;
import static dev.trivet.session.setting.SettingDefinitions.DEFAULT_READ_ONLY;
import static dev.trivet.session.setting.SettingDefinitions.ISOLATION;
import static dev.trivet.session.setting.SettingDefinitions.READ_ONLY;

import dev.trivet.catalog.AccessControl;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.session.SessionState;
import dev.trivet.session.TransactionState;
import dev.trivet.session.TransactionStatus;
import dev.trivet.sql.ast.Statement;
import org.jspecify.annotations.Nullable;

/** Changes a session's settings, with the checks and effects that depend on more than the value. */
public record SettingChanges(SessionState session) {

  public void applyAssignment(Statement.SetSetting set) {
    setValue(SettingDefinitions.getSetting(set.name()), set.value(), set.local());
  }

  /** Warns of a statement whose effect ends with its implicit transaction. */
  public void warnOutsideBlock(Statement statement) {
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

  public void setModes(Statement.TransactionModes modes, boolean sessionDefault) {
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

  public void setValue(Setting setting, @Nullable String value, boolean local) {
    if (setting.equals(SettingDefinitions.ROLE)) {
      boolean isSuperuser =
          createAccess(session.settings().resolveValue(setting, value)).isSuperuser();
      session.settings().putValue(SettingDefinitions.SUPERUSER, isSuperuser ? "on" : "off", local);
    }
    if (TransactionState.isCharacteristic(setting)) {
      session.transaction().setCharacteristic(setting, value);
    } else {
      session.settings().setValue(setting, value, local);
    }
    if (setting.equals(SettingDefinitions.LOAD_LABEL) && value != null) {
      session.labelGuard().renewLabel(value);
    }
  }

  /** Begins no transaction, so SET TRANSACTION can still follow SET ROLE. */
  private AccessControl createAccess(String roleName) {
    Transaction transaction = session.transaction().findTransaction().orElse(null);
    try (CatalogSnapshot snapshot =
        transaction == null
            ? session.getServices().catalog().openSnapshot()
            : transaction.openSnapshot()) {
      return transaction == null
          ? session
              .login()
              .createAccess(AccessControl.States.of(snapshot.getState()), roleName, _ -> {})
          : session.createAccess(snapshot.getState(), roleName);
    }
  }
}
