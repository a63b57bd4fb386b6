package dev.trivet.session.statement;

import dev.trivet.catalog.AccessControl;
import dev.trivet.catalog.User;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.session.definition.DefinitionContext;
import dev.trivet.session.definition.DefinitionHandler;
import dev.trivet.session.definition.UserChanges;
import dev.trivet.session.setting.RoleLimits;
import dev.trivet.session.setting.Setting;
import dev.trivet.session.setting.SettingDefinitions;
import dev.trivet.session.setting.Settings;
import dev.trivet.sql.ast.Statement;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** ALTER ROLE ... SET and RESET. A role may change its own defaults, but not its limits. */
record AlterRoleSettingHandler(Statement.AlterRoleSetting alter) implements DefinitionHandler {
  /** As a default, each would fail logins, skip loads or outlast a transaction. */
  private static final Set<Setting> REFUSED_SETTINGS =
      Set.of(
          SettingDefinitions.ROLE,
          SettingDefinitions.LOAD_LABEL,
          SettingDefinitions.ISOLATION,
          SettingDefinitions.READ_ONLY);

  @Override
  public String getTag() {
    return "ALTER ROLE";
  }

  @Override
  public boolean changesOnlyRoles() {
    return true;
  }

  @Override
  public void stageChanges(DefinitionContext context, Transaction transaction) {
    User role = UserChanges.requireStoredRole(context.resolveRole(alter.name()));
    AccessControl access = context.getAccess();
    if (role.id() != access.getRole().id()) {
      access.checkSuperuser(getTag());
    }
    Map<String, String> values = new HashMap<>(role.settings());
    if (alter.assignment() == null) {
      values
          .keySet()
          .removeIf(
              name ->
                  access.isSuperuser() || !RoleLimits.isLimit(SettingDefinitions.getSetting(name)));
    } else {
      applyAssignment(alter.assignment(), values, access);
    }
    transaction.getObjectChanges().putUser(role.withSettings(values), true);
  }

  private static void applyAssignment(
      Statement.SetSetting assignment, Map<String, String> values, AccessControl access) {
    Setting setting = SettingDefinitions.getSetting(assignment.name());
    if (RoleLimits.isLimit(setting)) {
      access.checkSuperuser("a change of " + setting.name());
    }
    if (REFUSED_SETTINGS.contains(setting)) {
      throw new TrivetException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "parameter \"%s\" cannot be set for a role".formatted(setting.name()));
    }
    if (assignment.value() == null) {
      values.remove(setting.name());
    } else {
      values.put(setting.name(), Settings.normalizeValue(setting, assignment.value()));
    }
  }
}
