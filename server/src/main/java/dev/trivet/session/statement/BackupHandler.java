package dev.trivet.session.statement;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Retention;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.DataType;
import dev.trivet.coordinator.backup.BackupWriter;
import dev.trivet.coordinator.backup.ManifestStore;
import dev.trivet.io.external.StoreLocation;
import dev.trivet.session.Services;
import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.session.result.ResultColumn;
import dev.trivet.sql.ast.Statement;
import dev.trivet.storage.backup.BackupMessages;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/** CALL trivet.backup. It copies the committed state, and no rollback undoes it. */
record BackupHandler(Statement.Call call) implements StatementHandler {
  private static final String EFFECT =
      "the backup had begun to write its manifest: the backup is complete if that file is there";
  private static final List<ResultColumn> COLUMNS =
      Stream.of("snapshot_time", "copied_file_count", "copied_bytes", "reused_bytes")
          .map(name -> ResultColumn.of(name, DataType.TEXT))
          .toList();

  static boolean isCalledBy(Statement.Call call) {
    return call.procedure().toString().equals("trivet.backup") && !call.arguments().isEmpty();
  }

  @Override
  public List<ResultColumn> describeColumns(StatementContext context) {
    List<String> _ = new ClusterProcedures(call).bindNames(context);
    return COLUMNS;
  }

  @Override
  public Result execute(StatementContext context, QueryRecord record) {

    StoreLocation location = StoreArguments.bindArguments(call, context, null).location();
    Services services = context.getSession().getServices();
    record.publishRedacted();
    recordReads(context);
    long sequence = new ManifestStore(location).findNextSequence();
    try (CatalogSnapshot snapshot = services.catalog().openSnapshot()) {
      BackupMessages.CopyCounts counts =
          new BackupWriter(
                  services.transport(),
                  services.membership(),
                  services.transactions(),
                  snapshot,
                  location)
              .writeBackup(
                  sequence, () -> context.getSession().activity().setExternalEffect(EFFECT));
      Instant time = Retention.toInstant(snapshot.getState().retention().commitMicros());
      return Result.ofStrings(
          "CALL",
          COLUMNS,
          List.of(
              Stream.of(time, counts.copiedFileCount(), counts.copiedBytes(), counts.reusedBytes())
                  .map(String::valueOf)
                  .toList()));
    }
  }

  /** The transaction may go on to remove the rows that the backup has copied, but no later ones. */
  private static void recordReads(StatementContext context) {
    CatalogSnapshot snapshot = context.getSnapshot();
    context
        .getSession()
        .transaction()
        .getTransaction()
        .recordReads(snapshot.getTables().stream().map(Table::id).toList(), snapshot);
  }
}
