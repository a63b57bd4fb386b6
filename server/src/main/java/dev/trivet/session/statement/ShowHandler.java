package dev.trivet.session.statement;

import dev.trivet.catalog.SystemSetting;
import dev.trivet.columnar.DataType;
import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.session.result.ResultColumn;
import dev.trivet.session.setting.SettingDefinitions;
import dev.trivet.session.setting.Settings;
import java.util.List;
import java.util.stream.Stream;

/** SHOW. */
record ShowHandler(String name) implements StatementHandler {
  @Override
  public Result execute(StatementContext context, QueryRecord record) {
    Settings settings = context.getSession().settings();
    List<List<String>> rows =
        isAll()
            ? settings.getValues(_ -> true).entrySet().stream()
                .map(entry -> List.of(entry.getKey(), entry.getValue()))
                .toList()
            : List.of(List.of(context.findSetting(getCanonicalName()).orElseThrow()));
    return Result.ofStrings("SHOW", describeColumns(context), rows);
  }

  @Override
  public List<ResultColumn> describeColumns(StatementContext context) {
    Stream<String> names = isAll() ? Stream.of("name", "setting") : Stream.of(getCanonicalName());
    return names.map(columnName -> ResultColumn.of(columnName, DataType.TEXT)).toList();
  }

  private boolean isAll() {
    return name.equals("all");
  }

  private String getCanonicalName() {
    return SystemSetting.findSetting(name)
        .map(SystemSetting::getName)
        .orElseGet(() -> SettingDefinitions.getSetting(name).name());
  }
}
