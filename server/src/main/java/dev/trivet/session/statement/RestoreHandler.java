package dev.trivet.session.statement;

import dev.trivet.catalog.BackupManifest;
import dev.trivet.catalog.ObjectKind;
import dev.trivet.catalog.RestorePlan;
import dev.trivet.catalog.Retention;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.SystemSetting;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.backup.ManifestStore;
import dev.trivet.coordinator.backup.TableRestorer;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.session.Services;
import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.session.result.ResultColumn;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.NameResolver;
import dev.trivet.sql.parser.SqlParser;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;

/** CALL trivet.restore. The objects and their rows commit with the transaction. */
record RestoreHandler(Statement.Call call) implements StatementHandler {
  private static final List<ResultColumn> COLUMNS =
      Stream.of("snapshot_time", "table_count", "row_count")
          .map(name -> ResultColumn.of(name, DataType.TEXT))
          .toList();

  static boolean isCalledBy(Statement.Call call) {
    return call.procedure().toString().equals("trivet.restore") && !call.arguments().isEmpty();
  }

  @Override
  public List<ResultColumn> describeColumns(StatementContext context) {
    List<String> _ = new ClusterProcedures(call).bindNames(context);
    return COLUMNS;
  }

  @Override
  public Result execute(StatementContext context, QueryRecord record) {

    StoreArguments arguments = StoreArguments.bindArguments(call, context, "table");
    Transaction transaction = context.beginWrite(call.procedure().toString());
    record.publishRedacted();
    BackupManifest backup = new ManifestStore(arguments.location()).readNewestManifest();
    RestorePlan plan =
        new RestorePlan(
            backup,
            context.getSnapshot().getState(),
            context.getAccess().getRole().id(),
            transaction::reserveTableId);
    List<Table> tables =
        arguments.values().stream().map(name -> findTable(backup, name)).distinct().toList();
    if (tables.isEmpty()) {
      tables = List.copyOf(backup.tables().values());
      plan.addDatabase();
      reportKeptSettings(backup, context);
    } else {
      plan.addRelations(tables);
    }
    transaction.getObjectChanges().restoreObjects(plan);
    Services services = context.getSession().getServices();
    TableRestorer restorer =
        new TableRestorer(
            services.transport(), services.membership(), transaction, backup, arguments.location());
    for (Table table : tables) {
      restorer.restoreTable(table, plan.getNewId(table.id()));
    }
    transaction.getObjectChanges().finishRestore(plan);
    long rowCount = tables.stream().mapToLong(Table::getRowCount).sum();
    record.setRowCount(rowCount);
    return Result.ofStrings(
        "CALL",
        COLUMNS,
        List.of(
            Stream.of(Retention.toInstant(backup.commitMicros()), tables.size(), rowCount)
                .map(String::valueOf)
                .toList()));
  }

  private static void reportKeptSettings(BackupManifest backup, StatementContext context) {
    for (SystemSetting setting : SystemSetting.values()) {
      Long value = backup.database().settings().get(setting.getName());
      if (value != null && !setting.isRestorable(value, context.getSnapshot().getState())) {
        context.sendNotice(
            "%s keeps its value, because the backup's, %d %s, is lower and would release data"
                .formatted(
                    setting.getName(), value, setting.getUnit().name().toLowerCase(Locale.ROOT)));
      }
    }
  }

  private static Table findTable(BackupManifest backup, String text) {
    QualifiedName name = SqlParser.parseQualifiedName(text);
    return backup
        .database()
        .findSchema(Objects.requireNonNullElse(name.schema(), Schema.PUBLIC_NAME))
        .flatMap(schema -> backup.findRelation(schema.id(), name.name()))
        .map(relation -> (Table) NameResolver.requireKind(relation, ObjectKind.TABLE))
        .orElseThrow(
            () ->
                new TrivetException(
                    SqlState.UNDEFINED_TABLE, "the backup has no table \"%s\"".formatted(name)));
  }
}
