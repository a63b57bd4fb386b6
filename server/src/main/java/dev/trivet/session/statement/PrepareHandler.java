package dev.trivet.session.statement;

import dev.trivet.pgcatalog.ParameterType;
import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.TypeNames;
import dev.trivet.sql.parser.ParsedStatement;
import java.util.List;

/** PREPARE. */
record PrepareHandler(Statement.Prepare prepare, ParsedStatement parsed, StatementExecutor executor)
    implements StatementHandler {
  @Override
  public Result execute(StatementContext context, QueryRecord record) {
    List<ParameterType> types =
        prepare.parameterTypes().stream().map(TypeNames::resolve).map(ParameterType::of).toList();
    context
        .getSession()
        .objects()
        .addStatement(
            prepare.name(),
            executor.prepare(
                new ParsedStatement(prepare.statement(), parsed.text(), parsed.tokenCount()),
                types));
    return Result.ofTag("PREPARE");
  }
}
