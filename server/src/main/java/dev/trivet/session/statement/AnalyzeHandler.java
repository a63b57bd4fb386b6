package dev.trivet.session.statement;

import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Table;
import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.sql.ast.Statement;

/**
 * ANALYZE, VACUUM and CREATE INDEX only check their names: each load leaves statistics, and
 * compaction removes deleted rows.
 */
record AnalyzeHandler(Statement.Analyze analyze) implements StatementHandler {
  @Override
  public Result execute(StatementContext context, QueryRecord record) {
    analyze.tables().forEach(context.getResolver()::getTable);
    if (analyze.command().equals("CREATE INDEX")) {
      Table _ = context.resolveTable(analyze.tables().getFirst(), Privilege.OWN);
      context.sendNotice("no index was created: scans skip pages by the table's SORTED BY column");
    }
    return Result.ofTag(analyze.command());
  }
}
