package dev.trivet.session.statement;

import dev.trivet.copy.CopyFormat;
import dev.trivet.copy.RecordWriter;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.expression.text.TextFormat;
import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Client;
import dev.trivet.session.result.Result;
import dev.trivet.session.result.ResultColumn;
import dev.trivet.session.result.RowCursor;
import dev.trivet.sql.ast.Statement;
import java.time.ZoneId;
import java.util.List;

/** COPY TO STDOUT. */
record CopyToHandler(Statement.CopyTo copy) implements StatementHandler {
  @Override
  public Result execute(StatementContext context, QueryRecord record) {
    CopyFormat format = CopyFormat.parse(copy.options());
    Client client = context.getSession().client();
    ZoneId zone = context.getSession().settings().getZone();
    try (RowCursor rows = new QueryCommands(context, record).openCursor(copy.query());
        MemoryReservation _ =
            context.getSession().memory().reserveBytes(rows.getBufferBytes(), "a result")) {
      List<ResultColumn> columns = rows.getColumns();
      client.beginCopyOut(columns.size(), format.binary());
      RecordWriter writer =
          format.openWriter(
              columns.stream().map(ResultColumn::name).toList(),
              columns.stream().map(column -> new TextFormat(column.type(), zone)).toList(),
              client::sendCopyData);
      long rowCount =
          rows.transferRows(
              Long.MAX_VALUE, context.getSession().accessLease().guardSender(writer::writeRows));
      writer.finish();
      client.endCopyOut();
      return Result.ofTag("COPY " + rowCount);
    }
  }
}
