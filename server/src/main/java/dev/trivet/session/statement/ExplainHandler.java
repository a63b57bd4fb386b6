package dev.trivet.session.statement;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.query.QueryRequest;
import dev.trivet.coordinator.query.QueryResult;
import dev.trivet.optimizer.OptimizedPlan;
import dev.trivet.optimizer.explain.Explain;
import dev.trivet.pgcatalog.PgType;
import dev.trivet.plan.QueryStatistics;
import dev.trivet.reuse.CachedQuery;
import dev.trivet.reuse.Reuse;
import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.session.result.ResultColumn;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.Binder;
import dev.trivet.sql.binder.BoundQuery;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** EXPLAIN. It needs the privileges of the {@code explained} statement. */
record ExplainHandler(Statement.Explain explain, StatementHandler explained)
    implements StatementHandler {
  @Override
  public Result execute(StatementContext context, QueryRecord record) {
    if (explain.statement() instanceof Statement.RowModification change && !explain.analyze()) {
      RowChangeCommands.Target target =
          RowChangeCommands.Target.create(
              context, context.getResolver().getWritableTable(change.table()));
      return planQuery(
          target.context(),
          target.context().createBinder().bindRowChange(target.table(), change),
          record);
    }
    BoundQuery query = bindExplained(context.createBinder());
    if (!explain.analyze()) {
      return planQuery(context, query, record);
    }
    try (QueryResult result = new QueryCommands(context, record).runQuery(query, null)) {
      return query.isConfidential()
          ? formatHiddenPlan(result.getStatistics(), record)
          : formatPlan(result.getPlan(), result.getStatistics(), Reuse.MISS);
    }
  }

  @Override
  public List<ResultColumn> describeColumns(StatementContext context) {
    explained.describeColumns(context);
    return getColumns();
  }

  private Result planQuery(StatementContext context, BoundQuery query, QueryRecord record) {
    if (query.isConfidential()) {
      return formatHiddenPlan(null, record);
    }
    QueryRequest request =
        QueryCommands.createRequest(
            context, RecursionPreview.unrollFirstIteration(query), null, record.getProgress());
    Reuse reuse =
        explain.statement() instanceof Statement.Select
            ? new QueryCommands(context, record)
                .findCachedQuery(query)
                .map(CachedQuery::predictReuse)
                .orElse(Reuse.MISS)
            : Reuse.MISS;
    return formatPlan(
        context.getSession().getServices().queryRunner().explain(request), null, reuse);
  }

  private BoundQuery bindExplained(Binder binder) {

    return switch (explain.statement()) {
      case Statement.Select select -> binder.bindQuery(select.query());
      case Statement.Insert insert when !explain.analyze() -> binder.bindInsert(insert).query();
      case Statement.CreateTableAs create when !explain.analyze() -> binder.bindStoredQuery(create);
      default ->
          throw new TrivetException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "EXPLAIN ANALYZE of a statement that writes is not supported");
    };
  }

  private Result formatPlan(OptimizedPlan plan, @Nullable QueryStatistics statistics, Reuse reuse) {
    List<String> lines =
        explain.json()
            ? List.of(Explain.toJson(plan, statistics))
            : Explain.toText(plan, statistics);
    if (reuse != Reuse.MISS && !explain.json()) {
      lines =
          Stream.concat(
                  lines.stream(),
                  Stream.of(
                      "Result cache: %s; the plan above runs only after a miss".formatted(reuse)))
              .toList();
    }
    return createResult(lines);
  }

  /** Even the estimates and the shape of a plan follow from statistics of the hidden rows. */
  private Result formatHiddenPlan(@Nullable QueryStatistics statistics, QueryRecord record) {
    return createResult(
        Explain.summarizeHiddenPlan(statistics, record.getElapsedSeconds(), explain.json()));
  }

  private Result createResult(List<String> lines) {
    return Result.ofStrings("EXPLAIN", getColumns(), lines.stream().map(List::of).toList());
  }

  private List<ResultColumn> getColumns() {
    return List.of(
        new ResultColumn(
            "QUERY PLAN",
            DataType.TEXT,
            (explain.json() ? PgType.JSON : PgType.TEXT).getOid(),
            -1));
  }
}
