package dev.trivet.session.statement;

import dev.trivet.catalog.ObjectEdit;
import dev.trivet.catalog.SystemSetting;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.session.setting.SystemSettingValues;
import dev.trivet.sql.ast.Statement;
import java.util.List;
import java.util.stream.Stream;

/** ALTER SYSTEM. Unlike in PostgreSQL, it is transactional and needs no reload. */
record AlterSystemHandler(Statement.AlterSystem alter) implements StatementHandler {
  private static final String TAG = "ALTER SYSTEM";

  @Override
  public boolean needsWorkers() {
    return false;
  }

  @Override
  public Result execute(StatementContext context, QueryRecord record) {
    record.markAudited();
    context.getAccess().checkSuperuser(TAG);
    SystemSetting setting =
        SystemSetting.findSetting(alter.name()).orElseThrow(this::createNameError);
    Long value =
        alter.value() == null ? null : SystemSettingValues.parseValue(setting, alter.value());
    context
        .beginWrite(TAG)
        .getObjectChanges()
        .editObjects(List.of(new ObjectEdit.SetSystemSetting(setting.getName(), value)));
    return Result.ofTag(TAG);
  }

  private TrivetException createNameError() {
    return new TrivetException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "ALTER SYSTEM is not supported for \"%s\"; it sets only %s"
            .formatted(
                alter.name(),
                Stream.of(SystemSetting.values()).map(SystemSetting::getName).toList()));
  }
}
