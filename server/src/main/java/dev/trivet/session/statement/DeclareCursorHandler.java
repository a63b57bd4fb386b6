package dev.trivet.session.statement;

import dev.trivet.columnar.TrivetException;
import dev.trivet.session.Portal;
import dev.trivet.session.PreparedStatement;
import dev.trivet.session.SessionState;
import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.session.result.ResultColumn;
import dev.trivet.session.result.RowCursor;
import dev.trivet.session.result.RowFormat;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.parser.ParsedStatement;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** DECLARE. The query runs at once, so a later REVOKE does not affect the cursor. */
record DeclareCursorHandler(Statement.DeclareCursor declare, ParsedStatement parsed)
    implements StatementHandler {
  @Override
  public Result execute(StatementContext context, QueryRecord record) {
    SessionState session = context.getSession();
    if (!declare.withHold()) {
      session.transaction().requireBlock("DECLARE CURSOR");
    }
    session.objects().checkPortalName(declare.name());
    RowCursor rows = new QueryCommands(context, record).openCursor(declare.query());
    boolean[] binary = new boolean[rows.getColumns().size()];
    Arrays.fill(binary, declare.binary());
    ZoneId zone = session.settings().getZone();
    try {
      Portal portal =
          new Portal(
              new PreparedStatement(parsed, List.of(), List.of(), rows.getColumns(), zone),
              List.of(),
              new RowFormat(rows.getColumns(), binary, zone),
              session.memory());
      if (declare.withHold()) {
        portal.lifetime = Portal.Lifetime.SESSION_IF_COMMITTED;
      }
      session.objects().addPortal(declare.name(), portal);
      portal.setResult(new Result(Result.SELECT, rows));
    } catch (TrivetException error) {
      session.objects().closePortal(declare.name());
      rows.close();
      throw error;
    }
    return Result.ofTag("DECLARE CURSOR");
  }

  @Override
  public @Nullable List<ResultColumn> describeColumns(StatementContext context) {
    QueryCommands.describeQuery(declare.query(), context);
    return null;
  }
}
