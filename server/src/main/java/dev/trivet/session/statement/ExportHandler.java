package dev.trivet.session.statement;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.export.ExportCommitter;
import dev.trivet.coordinator.query.QueryResult;
import dev.trivet.coordinator.query.ResultExport;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.export.ExportTarget;
import dev.trivet.export.ExportWriter;
import dev.trivet.export.ExportedFiles;
import dev.trivet.export.ParquetColumns;
import dev.trivet.plan.Column;
import dev.trivet.session.SessionMemory;
import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.session.result.ResultColumn;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.BoundQuery;
import dev.trivet.sql.parser.ParsedStatement;
import dev.trivet.sql.parser.SqlParser;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** CALL trivet.export. No rollback undoes it. */
record ExportHandler(Statement.Call call) implements StatementHandler {
  private static final String QUERY_OPTION = "query";
  private static final String EFFECT =
      "the export had begun to publish _SUCCESS: the export is complete if that file is there";
  private static final int SPARE_BYTES_PER_WRITER_BYTE = 8;
  private static final List<ResultColumn> COLUMNS =
      Stream.of("row_count", "file_count", "size_bytes")
          .map(name -> ResultColumn.of(name, DataType.TEXT))
          .toList();

  static boolean isCalledBy(Statement.Call call) {
    return call.procedure().toString().equals("trivet.export") && !call.arguments().isEmpty();
  }

  @Override
  public List<ResultColumn> describeColumns(StatementContext context) {
    List<String> _ = new ClusterProcedures(call).bindNames(context);
    return COLUMNS;
  }

  @Override
  public Result execute(StatementContext context, QueryRecord record) {
    StoreArguments arguments = StoreArguments.bindArguments(call, context, QUERY_OPTION);
    record.publishRedacted();
    BoundQuery query = context.bindCurrentQuery(parseQuery(arguments.values(), context));
    List<DataType> types = Column.getTypes(query.resultColumns());
    var _ = new ParquetColumns(query.names(), types);
    ExportedFiles files;
    try (ExportCommitter committer = new ExportCommitter(arguments.location())) {
      ExportTarget target =
          new ExportTarget(
              arguments.location(), committer.claimDestination(), query.names(), types);
      ResultExport export = new ResultExport(target);
      try (QueryResult result = new QueryCommands(context, record).runQuery(query, export)) {
        files =
            export
                .findWorkerFiles()
                .orElseGet(() -> uploadResult(result, target, context.getSession().memory()));
      }
      committer.commitFiles(files, () -> context.getSession().activity().setExternalEffect(EFFECT));
    }
    record.setRowCount(files.rowCount());
    return Result.ofStrings(
        "CALL",
        COLUMNS,
        List.of(
            Stream.of(files.rowCount(), files.receipts().size(), files.sizeBytes())
                .map(String::valueOf)
                .toList()));
  }

  private static Query parseQuery(List<String> texts, StatementContext context) {
    AtomicLong reservedBytes = new AtomicLong();
    List<ParsedStatement> statements =
        texts.size() == 1
            ? SqlParser.parse(
                texts.getFirst(),
                bytes -> context.reserveWorkingBytes(bytes - reservedBytes.getAndSet(bytes)))
            : List.of();
    if (statements.size() == 1
        && statements.getFirst().statement() instanceof Statement.Select select) {
      return select.query();
    }
    throw new TrivetException(
        SqlState.INVALID_PARAMETER_VALUE,
        "trivet.export needs one argument query=SQL, with exactly one SELECT, VALUES or TABLE");
  }

  private static ExportedFiles uploadResult(
      QueryResult result, ExportTarget target, SessionMemory sessionMemory) {
    try (MemoryReservation _ = sessionMemory.reserveBytes(result.getReaderBytes(), "a result");
        MemoryReservation memory = sessionMemory.reserveBytes(0, "an export")) {
      return new ExportWriter(
              target, 0, 0, memory, sessionMemory.getSpareBytes() / SPARE_BYTES_PER_WRITER_BYTE)
          .uploadRows(result, /* needsFile= */ true);
    }
  }
}
