package dev.trivet.session.statement;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.LongVector;
import dev.trivet.coordinator.query.QueryProgress;
import dev.trivet.coordinator.query.QueryResult;
import dev.trivet.coordinator.transaction.DeletionQueries;
import dev.trivet.coordinator.transaction.Load;
import dev.trivet.optimizer.PlannerSettings;
import dev.trivet.session.SessionState;
import dev.trivet.session.StatementContext;
import dev.trivet.sql.binder.BoundQuery;
import dev.trivet.sql.parser.SqlParser;
import java.util.HashMap;
import java.util.Map;

/** Answers a transaction's questions about deletion loads with distributed queries. */
record SqlDeletionQueries(SessionState session) implements DeletionQueries {
  /** The cost model does not count the buffers of the concurrent scans that inlining adds. */
  private static final PlannerSettings TRANSLATION_SETTINGS =
      PlannerSettings.DEFAULT.withValue("trivet.disabled_optimizations", "cte_inlining");

  @Override
  public Map<Long, Long> countRows(CatalogState state, Table deletions) {
    Map<Long, Long> rowCounts = new HashMap<>();
    try (QueryResult result =
        runQuery(
            state,
            "SELECT load_id, sum(row_count)::bigint FROM deletions GROUP BY 1",
            Map.of("deletions", deletions))) {
      for (Batch batch; (batch = result.read()) != null; ) {
        long[] loadIds = ((LongVector) batch.getColumn(0)).values();
        long[] counts = ((LongVector) batch.getColumn(1)).values();
        for (int row = 0; row < batch.rowCount(); row++) {
          rowCounts.put(loadIds[row], counts[row]);
        }
      }
    }
    return rowCounts;
  }

  @Override
  public boolean hasCommonRow(CatalogState state, Table first, Table second) {
    String sql =
        """
        SELECT 1 FROM a JOIN b USING (section_key, load_id, word_index)
        WHERE a.row_bits & b.row_bits <> 0 LIMIT 1""";
    try (QueryResult result = runQuery(state, sql, Map.of("a", first, "b", second))) {
      return result.getRowCount() > 0;
    }
  }

  @Override
  public void translateAddresses(
      CatalogState state, Table deletions, Table oldRows, Table newRows, Load target) {
    StatementContext context = StatementContext.createInternal(session, state);
    BoundQuery words = context.createBinder().bindAddressTranslation(deletions, oldRows, newRows);
    RowChangeCommands.writeLoad(
        context,
        target,
        load ->
            QueryCommands.runRequest(
                context,
                QueryCommands.createRequest(context, words, load, new QueryProgress())
                    .withSettings(TRANSLATION_SETTINGS)));
  }

  private QueryResult runQuery(CatalogState state, String sql, Map<String, Table> tables) {
    StatementContext context = StatementContext.createInternal(session, state);
    return QueryCommands.runInternalQuery(
        context, context.createBinder().bindQuery(SqlParser.parseQuery(sql), tables), null);
  }
}
